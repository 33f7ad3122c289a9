package pagestore

import (
	"iter"
	"slices"
)

// Guesses is for a page that cannot be read. Given what it held at some checkpoint since it was last written
// whole, one of the guesses is what it holds now. Each applies one more of its newest deltas.
func (e *Edition) Guesses(number Number, earlier []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s, slot, _ := e.shelfOf(number)
		if s == nil {
			return
		}
		deltas := s.deltasOf(slot, nil)
		for since := range len(deltas) + 1 {
			guess := Buffer{page: slices.Clone(earlier)}
			if guess.apply(deltas[:since]) && !yield(guess.page) {
				return
			}
		}
	}
}

// Replace writes a page of the last edition whole, without reading it.
func (w *Writer) Replace(number Number, page []byte) {
	if shelf, slot := number.place(); w.err == nil {
		w.err = w.batch(shelf).put(slot, page)
	}
}
