package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// Operators may give up a block that another ledger has read. The reader's counts are then ahead of any that this end
// could have reached. From version 6 of the rules this end passes over the numbers between. Otherwise it would give
// them to new transfers, which the reader takes for old ones, and wait for entries that the reader has dropped.

// rejoinProvider does that on a consumer.
func rejoinProvider(b *ledger.Block, batch *Batch) {
	port := b.Port()
	// An older packet in this block may still have brought the entries.
	if b.Rules >= chain.GuardedRules && len(b.Arriving) == 0 && (batch.Received > port.Sent || batch.Confirmed > port.Received) {
		b.SkipTransfers(batch.Received, batch.Confirmed)
	}
}

// rejoinConsumer does it on the provider. A ledger that lies gives up only its own transfers, and the bound keeps its counts from overflowing.
func rejoinConsumer(c *app.Context, batch *Batch) {
	if c.Rules < chain.GuardedRules {
		return
	}
	if l, _ := links.Get(c, batch.Currency); batch.Received <= l.Sent && batch.Confirmed <= l.Received {
		return
	}
	h := hub{c: c}
	l := h.open(batch.Currency)
	if h.confirm(l, batch.Received); l.Confirmed == l.Sent && batch.Received > l.Sent {
		l.Sent = min(batch.Received, l.Sent+QueueRoom)
		l.Confirmed = l.Sent
	}
	if len(batch.Transfers) == 0 && batch.Confirmed > l.Received {
		l.Received = min(batch.Confirmed, l.Received+QueueRoom)
	}
	links.Set(c, l.currency, l.Link)
}
