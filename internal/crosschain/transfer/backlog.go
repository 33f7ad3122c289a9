package transfer

import (
	"math"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// An issuer's freezes wait in a retired ledger's queue. So a successor that holds another's currency takes
// no transaction until it has taken what was queued for it, from version 6 of the rules.

// backlog is in the consumer's namespace. Until it has been taken, it has the end of the queue in the first proof that came.
var backlog = app.NewMap[struct{}, uint64]("backlog")

// BeginBacklog is for a consumer's first state.
func BeginBacklog(c *app.Context) {
	if c.Rules >= chain.GuardedRules && app.HoldsForeign(&c.View) {
		backlog.Set(c, struct{}{}, math.MaxUint64)
	}
}

// HasBacklog reports whether a consumer must take no transaction yet.
func HasBacklog(v *app.View) bool {
	return v.Rules >= chain.GuardedRules && v.Ledger != chain.ProviderID && backlog.Has(v, struct{}{})
}

func noteBacklog(b *ledger.Block, batch *Batch) {
	if HasBacklog(&b.View) {
		end, _ := backlog.Get(b, struct{}{})
		backlog.Set(b.Context, struct{}{}, min(end, batch.Sent))
	}
}

func endBacklog(b *ledger.Block) {
	if !HasBacklog(&b.View) {
		return
	}
	if end, _ := backlog.Get(b, struct{}{}); b.Port().Received >= end {
		backlog.Delete(b.Context, struct{}{})
	}
}
