package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/ledger"
)

// Operators may give up a block that another ledger has read. The reader's counts are then ahead of any that this end
// could have reached. From version 6 of the rules this end passes over the numbers between. Otherwise it would give
// them to new transfers, which the reader takes for old ones, and wait for entries that the reader has dropped.
//
// This end may send more before it sees those counts. So after any stall it withholds what it sends, until a header
// from after the stall has shown them. Package app does that for a consumer, and this file for the provider's queues.

var (
	// withheldSince has the lines whose counts the provider has not seen since the stall that ended then.
	withheldSince = app.NewMap[chain.Asset, chain.Time]("withheld-since")
	// withheld continues their queues.
	withheld = app.NewMap[queueKey, chain.Transfer]("withheld")
)

// BeginProvider comes first in each of the provider's blocks.
func BeginProvider(b *ledger.Block) {
	if !b.FollowsStall() {
		return
	}
	for _, r := range ledgers.Consumers(b) {
		if line := ledgers.CurrencyOf(b, r.ID); !withheldSince.Has(b, line) {
			withheldSince.Set(b.Context, line, b.Time)
		}
	}
}

func withholdsFrom(v *app.View, reader chain.LedgerID) bool {
	if v.Ledger != chain.ProviderID {
		return app.WithheldSince(v) != 0
	}
	return v.Rules >= chain.GuardedRules && withheldSince.Has(v, ledgers.CurrencyOf(v, reader))
}

// rejoinProvider takes the provider's counts on a consumer.
func rejoinProvider(b *ledger.Block, batch *Batch) {
	port, taken := b.Port(), batch.Received
	if since := app.WithheldSince(&b.View); since != 0 {
		// A block's packets are in order, so the last has the highest count.
		if taken = 0; batch.Time > since {
			b.Taken = new(batch.Received)
		}
	}
	// An older packet in this block may still have brought the entries.
	if b.Rules >= chain.GuardedRules && len(b.Arriving) == 0 && (taken > port.Sent || batch.Confirmed > port.Received) {
		b.SkipTransfers(taken, batch.Confirmed)
	}
}

// rejoinConsumer takes a consumer's on the provider. A ledger that lies gives up only its own transfers, and the bound keeps its counts from overflowing.
func rejoinConsumer(c *app.Context, batch *Batch) {
	if c.Rules < chain.GuardedRules {
		return
	}
	since, isWithheld := withheldSince.Get(c, batch.Currency)
	if l, _ := links.Get(c, batch.Currency); !isWithheld && batch.Received <= l.Sent && batch.Confirmed <= l.Received {
		return
	}
	h := hub{c: c}
	l := h.open(batch.Currency)
	if h.confirm(l, batch.Received); batch.Time > since {
		h.release(l, batch.Received)
	}
	if len(batch.Transfers) == 0 && batch.Confirmed > l.Received {
		l.Received = min(batch.Confirmed, l.Received+QueueRoom)
	}
	links.Set(c, l.currency, l.Link)
}

// release puts what is withheld in a line's queue, after the places that the line has already taken.
func (h *hub) release(l *line, taken uint64) {
	offered := l.Sent
	for offered > l.Confirmed && withheld.Has(h.c, queueKey{l.currency, offered - 1}) {
		offered--
	}
	skipped := min(taken-min(taken, offered), 2*QueueRoom)
	if skipped > 0 && l.Confirmed < offered {
		// A queue has no gaps, so the next packet must confirm the rest first.
		return
	}
	for place := offered; place < l.Sent; place++ {
		t, _ := withheld.Get(h.c, queueKey{l.currency, place})
		withheld.Delete(h.c, queueKey{l.currency, place})
		queues.Set(h.c, queueKey{l.currency, place + skipped}, t)
	}
	l.Sent, l.Confirmed = l.Sent+skipped, l.Confirmed+skipped
	withheldSince.Delete(h.c, l.currency)
}
