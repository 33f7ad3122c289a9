package ledger

import (
	"iter"
	"slices"

	"harbor/app"
	"harbor/chain"
)

// lookAheadTxs is enough to keep memory busy, and few enough that what they touch stays in the cache.
const lookAheadTxs = 32

// lookAhead yields txs in order. It decodes a few at a time, and fetches together the entries that
// they will touch. The steps of each are valid until the next is yielded.
func (x *execution) lookAhead(txs []*chain.Tx) iter.Seq[decodedTx] {
	return func(yield func(decodedTx) bool) {
		hints := app.NewHints(x.draft, x.app.Moment)
		var window [lookAheadTxs]decodedTx
		for next := range slices.Chunk(txs, len(window)) {
			for i, tx := range next {
				window[i] = x.decode(&x.head.Terms, tx, window[i].steps)
				call := x.rules.Watch.begin(partHints, nil)
				if len(tx.Operations) == 1 {
					call.moveTo(&tx.Operations[0].Kind)
				}
				hints.Collect(tx.Sender, window[i].steps)
				call.end(nil)
			}
			x.draft.Prefetch(hints.Take())
			for _, tx := range window[:len(next)] {
				if !yield(tx) {
					return
				}
			}
		}
	}
}
