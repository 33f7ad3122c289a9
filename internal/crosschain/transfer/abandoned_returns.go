package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// A line may send back what it took from a block that the provider has given up. The provider's books have no record of it.

// isEarlyReturn reports whether the provider has yet to take a consumer's transfer again, which is already on its way back.
// The return must wait: the books do not cover it yet, and the destination will not send it back a second time.
func isEarlyReturn(v *app.View, t *chain.Transfer) bool {
	if t.Refusal == "" || t.Origin == chain.ProviderID || v.Rules < chain.GuardedRules {
		return false
	}
	if origin, _ := links.Get(v, t.Origin); t.Number <= origin.Received {
		return false
	}
	heir, err := ledgers.Heir(v, t.Origin)
	return err == nil && heir.State == ledgers.Running
}

// isVoidReturn reports whether a line sends back a transfer of the provider's own that no kept block gave it.
// The sender has those funds already, and the number may be another transfer's by now.
func (h *hub) isVoidReturn(from *line, t *chain.Transfer, batch *Batch) bool {
	if t.Refusal == "" || t.Origin != chain.ProviderID || h.c.Rules < chain.GuardedRules {
		return false
	}
	last, _ := taken.Get(h.c, pair{from.currency, chain.ProviderID})
	return t.Number > last && !h.mayHaveTakenMore(from, batch)
}

// mayHaveTakenMore reports whether a line may have a transfer of a kept block that the provider has yet to confirm.
func (h *hub) mayHaveTakenMore(l *line, batch *Batch) bool {
	if l.Confirmed >= min(batch.Received, l.Sent) {
		return false
	}
	next, isWithheld := withheld.Get(h.c, queueKey{l.currency, l.Confirmed})
	return !isWithheld || batch.Dating == nil || next.At <= batch.Dating.From
}
