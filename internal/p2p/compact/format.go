// Package compact writes a list of transactions in fewer bytes, from which the receiver rebuilds exactly
// what was signed. A payment of 143 bytes takes about 87, of which 68 are its signature and salt.
//
// Three things are left out. A key or an address that the list or a recent block already holds becomes a
// reference. An expiry becomes a difference. What lies between them, such as the fee and the kind of
// operation, becomes the number of a pattern. docs/peer-protocol.md gives the format, and
// journal/compact-wire.md the designs that lost.
package compact

import (
	"harbor/chain"
	"harbor/internal/fields"
)

const (
	keyBytes       = len(chain.PublicKey{})
	addressBytes   = len(chain.Address{})
	signatureBytes = len(chain.Signature{})
)

// mostExpansion bounds what a list stands for, in times its own size. No valid transaction packs as well.
const mostExpansion = 16

// A transaction starts with one of these numbers, and an address is always a reference.
const (
	// verbatim is followed by the whole transaction.
	verbatim = iota
	// newKey is followed by the sender's key.
	newKey
	// From firstReference on come the references that the list has made so far, and then distances.
	firstReference
)

// A pattern is one stretch of a transaction, after its replay guard: a text, so many bytes that are sent
// as they are, perhaps an address, and so many more such bytes.
type pattern[Text string | []byte] struct {
	text Text
	shape
}

type shape struct {
	before, after int
	// last means that the signature follows.
	address, last bool
}

const (
	// newPattern is followed by a pattern, which takes the next number unless mostPatterns have one.
	newPattern   = 0
	mostPatterns = 1024
	// A transaction has a stretch for each operation, and one for the transaction that must come first.
	mostStretches = chain.MaxOperations + 1
)

const (
	flagAddress = 1 << iota
	flagLast
	flagsEnd
)

func appendPattern(out, text []byte, s shape) []byte {
	var flags byte
	if s.address {
		flags |= flagAddress
	}
	if s.last {
		flags |= flagLast
	}
	return fields.AppendNumber(fields.AppendNumber(append(fields.AppendBytes(out, text), flags), s.before), s.after)
}

func readPattern(in *fields.Cursor) pattern[[]byte] {
	text, flags := in.Take(in.Below(chain.MaxTxBytes)), in.Below(flagsEnd)
	before, after := in.Below(chain.MaxTxBytes), in.Below(chain.MaxTxBytes)
	return pattern[[]byte]{text, shape{before, after, flags&flagAddress != 0, flags&flagLast != 0}}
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
