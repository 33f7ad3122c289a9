package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// A line may send back what it took from a block that the provider has given up. The provider's books have no record of it.

// An earlyReturn has come back before the provider has taken its transfer again. The books do not cover it, and its line will not
// send it a second time. So it is set aside until its origin is read, which may take a successor.
type earlyReturn struct {
	Transfer chain.Transfer
	// Supply is that of its line.
	Supply uint64
}

type earlyKey struct {
	Origin chain.Asset
	Number uint64
	Line   chain.Asset
}

// mostEarlyReturns is for each line, and is as many transfers as one packet passes on.
const mostEarlyReturns = 4096

var (
	earlyReturns = app.NewMap[earlyKey, earlyReturn]("early")
	earlyCounts  = app.NewMap[chain.Asset, uint64]("early-from")
)

// isEarlyReturn leaves out a line's own transfer, which it retains with a refusal once that has come back.
func isEarlyReturn(v *app.View, line chain.Asset, t *chain.Transfer) bool {
	if t.Refusal == "" || t.Origin == line || t.Origin == chain.ProviderID || v.Rules < chain.GuardedRules {
		return false
	}
	if origin, _ := links.Get(v, t.Origin); t.Number <= origin.Received {
		return false
	}
	_, err := ledgers.Heir(v, t.Origin)
	return err == nil
}

// mustWait reports whether the provider stops reading a line at an early return, for which it has no room.
func mustWait(v *app.View, line chain.Asset, t *chain.Transfer) bool {
	if !isEarlyReturn(v, line, t) {
		return false
	}
	count, _ := earlyCounts.Get(v, line)
	return count >= mostEarlyReturns
}

func (h *hub) setAside(from *line, early earlyReturn) {
	key := earlyKey{early.Transfer.Origin, early.Transfer.Number, from.currency}
	if !earlyReturns.Has(h.c, key) {
		count, _ := earlyCounts.Get(h.c, from.currency)
		earlyCounts.Set(h.c, from.currency, count+1)
	}
	earlyReturns.Set(h.c, key, early)
}

func (h *hub) dropEarly(key earlyKey) {
	earlyReturns.Delete(h.c, key)
	count, _ := earlyCounts.Get(h.c, key.Line)
	earlyCounts.Set(h.c, key.Line, count-1)
}

// takeRefusal returns why a line has sent this very transfer back already, if it has. The early return of another with
// its number is dropped: the origin has given that one up too, so its sender has the funds.
func (h *hub) takeRefusal(by *line, t chain.Transfer) string {
	if h.c.Rules < chain.GuardedRules {
		return ""
	}
	key := earlyKey{t.Origin, t.Number, by.currency}
	early, found := earlyReturns.Get(h.c, key)
	if !found {
		return ""
	}
	h.dropEarly(key)
	if t.Refusal = early.Transfer.Refusal; t != early.Transfer {
		return ""
	}
	return t.Refusal
}

// routeSkipped passes on the early returns of the transfers that an origin no longer holds, since it read several lost blocks.
func (h *hub) routeSkipped(origin *line) {
	var due []earlyKey
	for key := range earlyReturns.KeysFrom(h.c, earlyKey{Origin: origin.currency, Number: origin.stored.Received + 1}) {
		if key.Origin != origin.currency || key.Number > origin.Received {
			break
		}
		due = append(due, key)
	}
	for _, key := range due {
		early, _ := earlyReturns.Get(h.c, key)
		h.dropEarly(key)
		h.route(h.open(key.Line), early.Transfer, early.Supply)
	}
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
