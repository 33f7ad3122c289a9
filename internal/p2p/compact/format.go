// Package compact writes a list of transactions in fewer bytes, from which the receiver rebuilds exactly
// what was signed. A payment of 143 bytes takes about 87, of which 68 are its signature and salt.
//
// Three things are left out. A key or an address that the list or a recent block already holds becomes a
// reference. An expiry becomes a difference. What lies between them, such as the fee and the kind of
// operation, becomes the number of a pattern. docs/peer-protocol.md gives the format, and
// journal/compact-wire.md the designs that lost.
package compact

import (
	"slices"

	"harbor/chain"
	"harbor/internal/fields"
)

const (
	keyBytes       = len(chain.PublicKey{})
	p256KeyBytes   = 65
	addressBytes   = len(chain.Address{})
	signatureBytes = len(chain.Signature{})
)

// padding follows the sender's address in a sealed transaction, where a plain one has the rest of its key.
var padding [keyBytes - addressBytes]byte

// mostExpansion bounds what a list stands for, in times its own size. No valid transaction packs as well.
const mostExpansion = 16

// A transaction starts with one of these numbers, and an address is always a reference.
const (
	// verbatim is followed by the whole transaction. An empty one announces that a sealed transaction follows, which
	// starts with one of these numbers again.
	verbatim = iota
	// newKey is followed by the sender's key, or by its address if the transaction is sealed.
	newKey
	// From firstReference on come the references that the list has made so far, and then distances.
	firstReference
)

// A pattern is one stretch of a transaction, after its replay guard: a text, so many bytes that are sent
// as they are, perhaps a reference, and so many more such bytes.
type pattern[Text string | []byte] struct {
	text Text
	shape
}

type shape struct {
	// named is the size of what the reference stands for, or 0 if there is none.
	before, named, after int
	// last means that the transaction ends, but for a plain one's signature.
	last bool
}

const (
	// newPattern is followed by a pattern, which takes the next number unless mostPatterns have one.
	newPattern   = 0
	mostPatterns = 1024
	// A transaction has a stretch for each operation, and one for the transaction that must come first.
	mostStretches = chain.MaxOperations + 1
	// A sealed one also has one for its payer, up to three for each seal, and one for its end.
	mostSealedStretches = mostStretches + 1 + 3*fields.MostSeals + 1
)

// forms numbers what a pattern may name, and whether it is the last.
var forms = [...]shape{
	{}, {named: addressBytes}, {last: true}, {named: addressBytes, last: true}, {named: keyBytes}, {named: p256KeyBytes},
}

func appendPattern(out, text []byte, s shape) []byte {
	out = fields.AppendNumber(fields.AppendBytes(out, text), slices.Index(forms[:], shape{named: s.named, last: s.last}))
	return fields.AppendNumber(fields.AppendNumber(out, s.before), s.after)
}

func readPattern(in *fields.Cursor) pattern[[]byte] {
	text, s := in.Take(in.Below(chain.MaxTxBytes)), forms[in.Below(len(forms))]
	s.before, s.after = in.Below(chain.MaxTxBytes), in.Below(chain.MaxTxBytes)
	return pattern[[]byte]{text, s}
}

// A Past is what the sender and the receiver of a list both hold.
type Past interface {
	// At returns the bytes that a positive number stands for, or nil.
	At(number, size int) []byte
}

// A Finder gives the number of a key or an address in a Past, or 0.
type Finder interface {
	Find(value []byte) int
}
