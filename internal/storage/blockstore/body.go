package blockstore

import (
	"bytes"
	"io"

	"harbor/chain"
	"harbor/codec"
)

// A body starts with the commit signatures of its parent, most of which the same file already holds
// in the parent's certificate. They are most of an idle block, so the body is stored without them.

// A lender is a header in the file that is being written. The zero value lends nothing.
type lender struct {
	height     uint64
	at         extent
	signatures []chain.Signature
}

// A storedBody is a body without the signatures that it borrows.
type storedBody struct {
	// Lender is the header's part, if there are loans.
	Lender extent
	Loans  []loan `max:"256"`
	Rest   []byte
}

// A loan says that after Skip more bytes of Rest comes the lender's signature of that number.
type loan struct{ Skip, Signature uint32 }

const signatureBytes = len(chain.Signature{})

// attendanceBytes is how far into a body its attendance can reach.
const attendanceBytes = (chain.MaxValidators + 2) * signatureBytes

// appendBody finds the loans by searching, since both lists are in the order of the set. The tail
// follows the body, and is not searched.
func (l lender) appendBody(out, body, tail []byte) []byte {
	var stored storedBody
	var kept []byte
	for number, signature := range l.signatures {
		skip := bytes.Index(body[:min(len(body), attendanceBytes)], signature[:])
		if skip >= 0 {
			stored.Loans = append(stored.Loans, loan{uint32(skip), uint32(number)})
			kept, body = append(kept, body[:skip]...), body[skip+signatureBytes:]
		}
	}
	if len(stored.Loans) > 0 {
		stored.Lender = l.at
	}
	// Rest is kept, body and tail together. It is encoded by hand, since joining them would copy the block.
	out = codec.Append(codec.Append(out, &stored.Lender), &stored.Loans)
	out = codec.Append(out, new(uint64(len(kept)+len(body)+len(tail))))
	return append(append(append(out, kept...), body...), tail...)
}

// restore puts the borrowed signatures back.
func (b *storedBody) restore(file io.ReaderAt) ([]byte, error) {
	if len(b.Loans) == 0 {
		return b.Rest, nil
	}
	parent, err := readValue[chain.CertifiedHeader](file, b.Lender)
	if err != nil {
		return nil, err
	}
	signatures, rest := parent.Certificate.Signatures, b.Rest
	body := make([]byte, 0, len(rest)+len(b.Loans)*signatureBytes)
	for _, loan := range b.Loans {
		if int(loan.Skip) > len(rest) || int(loan.Signature) >= len(signatures) {
			return nil, errDamaged
		}
		body = append(append(body, rest[:loan.Skip]...), signatures[loan.Signature][:]...)
		rest = rest[loan.Skip:]
	}
	return append(body, rest...), nil
}
