package upkeep

import (
	"harbor/chain"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

// A cacheFitter keeps the cache of a state in pages as large as its load deserves. It goes by the blocks' times, so a
// calm ledger stays small while it catches up.
type cacheFitter struct {
	largestate.Cache
	// txs counts those of the blocks after since.
	since chain.Time
	txs   int
}

func (f *cacheFitter) afterBlock(folder largestate.Folder, tree *state.Tree, header *chain.Header) {
	span := chain.Duration(header.Time - f.since)
	if f.txs += int(header.TxCount); span < chain.Second/2 {
		return
	}
	used, limit := tree.CacheUse()
	tree.SetLimits(f.Fit(folder, f.txs*int(chain.Second)/int(span), used, limit))
	f.since, f.txs = header.Time, 0
}
