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
	// withheldSince has the lines whose counts the provider has not seen since its latest stall, which ended then.
	withheldSince = app.NewMap[chain.Asset, chain.Time]("withheld-since")
	// withheld continues their queues.
	withheld = app.NewMap[queueKey, app.Withheld]("withheld")
	// datings say from which of a line's blocks the provider has taken transfers.
	datings = app.NewMap[chain.Asset, app.Dating]("taken-from")
)

// BeginProvider comes first in each of the provider's blocks.
func BeginProvider(b *ledger.Block) {
	if !b.FollowsStall() {
		return
	}
	for _, r := range ledgers.Consumers(b) {
		withheldSince.Set(b.Context, ledgers.CurrencyOf(b, r.ID), b.Time)
	}
	skipOwnNumbers(b)
}

// numbersPerMs is more transfers than the provider can send.
const numbersPerMs = 32

// skipOwnNumbers passes over every number that lost blocks can have given to the provider's own transfers. It cannot ask
// which those are, since a transfer has its number at once. A longer stall skips more, and so covers a lost block that skipped too.
func skipOwnNumbers(b *ledger.Block) {
	// The last block may have left returns in the queue, which has no gaps.
	routeOwn(b)
	if own, _ := links.Get(b, chain.ProviderID); own.Received == b.Port().Sent {
		own.Received += uint64(b.SinceParent()/chain.Millisecond) * numbersPerMs
		links.Set(b.Context, chain.ProviderID, own)
		b.SkipTransfers(own.Received, 0)
	}
}

// mayBeRepeat reports whether a line may have had the origin's next transfer from a block that was given up. Either the origin
// has read such a block, or the line has, and the origin has not been heard since. Only the line can tell, even if it is retired.
func (h *hub) mayBeRepeat(from, to *line) bool {
	if h.c.Rules < chain.GuardedRules || to.state != ledgers.Retiring && to.state != ledgers.Retired {
		return false
	}
	own, _ := datings.Get(h.c, to.currency)
	return from.Received <= h.confirmed || h.unheardSince != 0 && own.PassedAt >= h.unheardSince
}

// unheardSince returns the end of the provider's latest stall, if it has not seen a line's counts since, or else 0.
func unheardSince(c *app.Context, currency chain.Asset) (since chain.Time) {
	if c.Rules >= chain.GuardedRules {
		since, _ = withheldSince.Get(c, currency)
	}
	return since
}

func withholdsFrom(v *app.View, reader chain.LedgerID) bool {
	if v.Ledger != chain.ProviderID {
		return app.WithheldSince(v) != 0
	}
	return v.Rules >= chain.GuardedRules && withheldSince.Has(v, ledgers.CurrencyOf(v, reader))
}

func (b *Batch) intake() app.Intake { return app.Intake{Count: b.Received, Dating: b.Dating} }

func (b *Batch) readDating(v *app.View, fromQueue bool) app.Dating {
	if !fromQueue {
		return app.DatingOf(v)
	}
	d, _ := datings.Get(v, b.Currency)
	return d
}

// lastTakenBy returns the time of the block from which the receiver, whose state it reads, last took a transfer.
func (b *Batch) lastTakenBy(v *app.View) chain.Time {
	if v.Rules < chain.GuardedRules {
		return 0
	}
	return b.readDating(v, v.Ledger == chain.ProviderID).From
}

// withheldBytes is how much more a withheld transfer takes in a proof, for its two times and its longer key.
const withheldBytes = 24

// readWithheld goes on past what a consumer offers, since it may never have another block in which to release the rest.
// It does not pass a transfer with a used number: the consumer could then no longer tell that from one which was taken.
func (b *Batch) readWithheld(v *app.View, after uint64, lastTakenFrom chain.Time, room limit) {
	b.readOn(after, &room, func(after uint64) (chain.Transfer, bool) {
		if after < b.Confirmed {
			return app.Retained(v, after)
		}
		if t, found := app.Offered(v, after); found {
			return t, true
		}
		w, found := app.WithheldAfter(v, after)
		room.bytes -= withheldBytes
		return w.Transfer, found && (len(b.Transfers) > 0 || w.Prior <= lastTakenFrom)
	})
}

// rejoinProvider takes the provider's counts on a consumer.
func rejoinProvider(b *ledger.Block, batch *Batch) {
	port, taken := b.Port(), batch.Received
	if app.WithheldSince(&b.View) != 0 {
		// A block's packets are in order, so the last has the highest count.
		b.Taken, b.TakenAsOf, taken = new(batch.intake()), batch.Time, 0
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
	h.release(l, batch, since)
	if len(batch.Transfers) == 0 && !batch.IsCutShort && batch.Confirmed > l.Received {
		l.Received = min(batch.Confirmed, l.Received+QueueRoom)
		h.routeSkipped(l)
	}
	h.save()
}

// release puts what is withheld in a line's queue, after the places that the line has taken from blocks that were given up.
// Counts from before the latest stall say nothing about what came after it.
func (h *hub) release(l *line, batch *Batch, since chain.Time) {
	offered, taken := l.Sent, batch.intake()
	for offered > l.Confirmed && withheld.Has(h.c, queueKey{l.currency, offered - 1}) {
		offered--
	}
	offered = h.confirmCovered(l, offered, taken)
	if batch.Time > since && taken.Dating != nil {
		// A block that was given up had moved the queue along, and the line has read on from there.
		for _, b := range taken.Dating.Breaks {
			if offered == l.Confirmed && offered < b.Count && b.Count-offered <= 2*QueueRoom {
				h.moveAlong(l, b.Count-offered)
				offered = h.confirmCovered(l, b.Count, taken)
			}
		}
	}
	skipped := min(taken.Count-min(taken.Count, offered), 2*QueueRoom)
	next, isWaiting := withheld.Get(h.c, queueKey{l.currency, offered})
	switch {
	case batch.Time <= since:
		if skipped == 0 {
			// Otherwise a provider whose every block is late would send nothing.
			h.offerWhile(l, offered, l.Sent, func(_ uint64, w *app.Withheld) bool { return w.At < batch.Time })
		}
	case skipped > 0 && l.Confirmed < offered:
		// A queue has no gaps, so the next packet must confirm the rest first.
	case skipped > 0 && isWaiting && next.At < since && taken.Dating == nil:
		// The line may have it already, and this proof does not say.
	default:
		h.moveAlong(l, skipped)
		h.offerWhile(l, offered+skipped, l.Sent, func(uint64, *app.Withheld) bool { return true })
		withheldSince.Delete(h.c, l.currency)
		l.isWithheld = false
	}
}

// confirmCovered drops the withheld transfers that a line has already, from a block that released them and was given up.
// It returns the place of the first that is left.
func (h *hub) confirmCovered(l *line, place uint64, taken app.Intake) uint64 {
	place = h.offerWhile(l, place, min(taken.Count, l.Sent), taken.Covers)
	h.confirm(l, taken.Count)
	return place
}

// moveAlong passes over some places of a queue in which all is withheld.
func (h *hub) moveAlong(l *line, skipped uint64) {
	if skipped == 0 {
		return
	}
	for after := l.Sent; after > l.Confirmed; after-- {
		w, _ := withheld.Get(h.c, queueKey{l.currency, after - 1})
		withheld.Delete(h.c, queueKey{l.currency, after - 1})
		withheld.Set(h.c, queueKey{l.currency, after - 1 + skipped}, w)
	}
	l.Sent, l.Confirmed = l.Sent+skipped, l.Confirmed+skipped
	own, _ := datings.Get(h.c, l.currency)
	own.PassedAt = h.c.Time
	datings.Set(h.c, l.currency, own)
}

// offerWhile moves withheld transfers to the queue, and returns the place at which it stopped.
func (h *hub) offerWhile(l *line, place, end uint64, isDue func(place uint64, w *app.Withheld) bool) uint64 {
	for ; place < end; place++ {
		w, _ := withheld.Get(h.c, queueKey{l.currency, place})
		if !isDue(place, &w) {
			break
		}
		withheld.Delete(h.c, queueKey{l.currency, place})
		queues.Set(h.c, queueKey{l.currency, place}, w.Transfer)
	}
	return place
}
