package compact

import (
	"harbor/chain"
	"harbor/internal/fields"
)

// A layout says where a transaction's fields lie, which its bytes give away without the application.
type layout struct {
	fields.Layout
	// stretches are the first count of these. They end where the signature starts.
	stretches [mostStretches]stretch
	count     int
}

// A stretch is a text that is likely to recur, and then from start to end a value that is not.
type stretch struct {
	start, end  int
	isOperation bool
}

// read reports false unless the bytes are a transaction with one signature after its operations.
func (l *layout) read(tx []byte) bool {
	if len(tx) > chain.MaxTxBytes || !l.Read(tx) || len(tx)-l.End != signatureBytes {
		return false
	}
	if l.count = 0; l.After.End > l.After.Start {
		l.add(l.After, false)
	}
	for _, operation := range l.Operations() {
		l.add(operation.Body, true)
	}
	return true
}

func (l *layout) add(span fields.Span, isOperation bool) {
	l.stretches[l.count] = stretch{span.Start, span.End, isOperation}
	l.count++
}

// addressPlaces yields where an address may start. Only the application knows an operation's fields, so
// this is a guess: the first field or the last. The receiver does not depend on it.
func (s stretch) addressPlaces(yield func(int) bool) {
	if last := s.end - addressBytes; s.isOperation && last >= s.start && yield(s.start) && last > s.start {
		yield(last)
	}
}
