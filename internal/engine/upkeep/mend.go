package upkeep

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/state"
)

// mendFromLog makes again the damaged pages that hold recent transactions' ids. A peer seldom has those, since they
// expire sooner than it offers another checkpoint. It fails if some other page is one that no peer can give either.
func (k *Keeper) mendFromLog(tree *state.Tree, head *chain.Header) error {
	damage := tree.Damage()
	if damage == nil {
		return nil
	}
	block := func(height uint64) (*chain.Header, [][]byte) {
		header, errHeader := k.Blocks.Header(height)
		results, errResults := k.Blocks.Results(height)
		if errHeader != nil || errResults != nil {
			return nil, nil
		}
		return &header.Header, results
	}
	body := func(height uint64) []byte {
		record, err := k.Blocks.Record(height)
		if err != nil {
			return nil
		}
		return record.Body
	}
	// Which rules the ledger has may be on a damaged page too.
	for _, rules := range []uint32{chain.GuardedRules, chain.ProvenRules} {
		if damage.Left() > 0 {
			known := ledger.RecentIDs(head, rules, block, body).Pin()
			damage.Remake(known)
			known.Release()
		}
	}
	switch {
	case damage.Left() == 0:
		k.Log.Warn("the state's damaged pages are made again from the block log", "cause", damage.String())
		return damage.Mend()
	case damage.IsBeyondPeers():
		return fmt.Errorf("%w beyond what peers can give: %v", pagestore.ErrDamaged, damage)
	}
	return nil
}
