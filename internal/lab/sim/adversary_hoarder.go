package sim

import (
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// hoardCredit asks each leader for all the credit that there is, before any honest node does, and uses none.
func hoardCredit(w *world, v *validator) cheat {
	for _, n := range v.nodes {
		var askedAt uint64
		w.every(20*time.Millisecond, func() {
			if !n.isAwake() || n.process.engine.Head().Height == askedAt {
				return
			}
			head := n.process.engine.Head()
			askedAt = head.Height
			for _, e := range n.process.ends {
				if to := e.far.owner.validator; to != nil && to.name == leaderOf(head.Schedule(1), 0) {
					e.post(&wire.Message{Demand: &wire.Credit{Height: head.Height + 2, Bytes: chain.MaxBlockTxBytes}})
				}
			}
		})
	}
	return func(*end, *wire.Message) bool { return false }
}
