package compact

import (
	"harbor/chain"
	"harbor/internal/fields"
)

// A layout says where a transaction's fields lie, which its bytes give away without the application.
type layout struct {
	// key is where the sender's key starts, and terms where the replay guard ends.
	key, terms int
	guard      chain.Guard
	// stretches are the first count of these. They end where the signature starts.
	stretches [mostStretches]stretch
	count     int
}

// A stretch is a text that is likely to recur, and then from start to end a value that is not.
type stretch struct {
	start, end  int
	isOperation bool
}

// read reports false for bytes that are not a transaction of today's format.
func (l *layout) read(tx []byte) bool {
	if len(tx) < signatureBytes || len(tx) > chain.MaxTxBytes {
		return false
	}
	in := fields.Cursor{Data: tx[:len(tx)-signatureBytes]}
	// The version, the ledger and the kind of key.
	in.Number()
	in.Number()
	in.Number()
	l.key = in.At
	in.Take(keyBytes)
	l.guard = in.Guard()
	l.terms, l.count = in.At, 0
	// The fee, the transaction that must come first, and the memo.
	in.Number()
	if in.Below(2) == 1 {
		l.add(&in, len(chain.TxID{}), false)
	}
	in.Bytes()
	operations := in.Below(chain.MaxOperations + 1)
	for range operations {
		in.Bytes()
		l.add(&in, in.Count(), true)
	}
	return operations > 0 && in.Done()
}

func (l *layout) add(in *fields.Cursor, size int, isOperation bool) {
	start := in.At
	in.Take(size)
	l.stretches[l.count] = stretch{start, in.At, isOperation}
	l.count++
}

// addressPlaces yields where an address may start. Only the application knows an operation's fields, so
// this is a guess: the first field or the last. The receiver does not depend on it.
func (s stretch) addressPlaces(yield func(int) bool) {
	if last := s.end - addressBytes; s.isOperation && last >= s.start && yield(s.start) && last > s.start {
		yield(last)
	}
}
