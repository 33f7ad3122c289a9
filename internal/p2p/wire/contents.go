package wire

import (
	"errors"
	"sync/atomic"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/p2p/compact"
)

// Contents are what one part of a block holds. The block is what the ledger makes of its opening and
// of all its parts' transactions in order, leaving out whatever is not valid.
type Contents struct {
	// Opening is in one part of each block. It need not be the first.
	Opening *Opening
	Txs     [][]byte
}

// An Opening is all that must be known before a block's first transaction can run.
type Opening struct {
	Time       chain.Time
	Rules      uint32
	Attendance *chain.Certificate
	Deliveries []chain.Delivery `max:"64"`
}

// sentContents are Contents with their transactions in the compact form.
type sentContents struct {
	Opening *Opening
	Txs     []byte
}

// Encode returns a part's bytes, which may refer to what finder knows unless that is nil.
func (c *Contents) Encode(finder compact.Finder) []byte {
	return codec.Encode(&sentContents{c.Opening, compact.Encode(c.Txs, finder)})
}

// A Tab counts the bytes that one block's parts stand for. It may be used on any goroutine.
type Tab struct{ bytes atomic.Int64 }

// DecodeContents reads a part, which keeps raw. A part that would take its block past the limit is
// refused before it is expanded.
func DecodeContents(raw []byte, past compact.Past, tab *Tab) (*Contents, error) {
	var sent sentContents
	if err := codec.DecodeInto(raw, &sent); err != nil {
		return nil, err
	}
	if tab.bytes.Add(int64(len(raw)-len(sent.Txs)+compact.Size(sent.Txs))) > chain.MaxBodyBytes {
		return nil, errors.New("the block's parts expand past its limit")
	}
	txs, err := compact.Decode(sent.Txs, past)
	if err != nil {
		return nil, err
	}
	return &Contents{sent.Opening, txs}, nil
}
