package payouts

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/sleep"
)

// Two homes may pay one batch at once, and neither can see what the other has in a pool. So the ledger's time is cut into
// windows, within which every home makes the same transaction for a row. It expires with its window, and a run signs for
// a window only once it has searched every block of the earlier ones. Of transactions that differ only in their fee, its
// payer or their try, a ledger lets one succeed, since a window ends at a whole minute. See journal/bugs/two-homes-pay-batch-twice.md.
const (
	window = chain.Time(client.DefaultLifetime / time.Millisecond)
	// leastLeft is the part of a window in which a transaction would hardly be saved.
	leastLeft = 5 * time.Second
	// longestStill is how long a run waits for a block: the slowest ledger's interval, and what a sender would wait beyond that.
	longestStill = time.Duration(chain.MaxBlockInterval)*time.Millisecond + client.DefaultPatience
)

// UseWindows returns the guard that a signer must give a payment's next transaction. Call it after CheckLedger.
// With a lifetime that is shorter than a window, the run signs only in that last part of each.
func (b *Batch) UseWindows(lifetime time.Duration) func(*Payment) chain.Guard {
	b.usesWindows, b.lifetime = true, lifetime
	return func(p *Payment) chain.Guard {
		guard, _ := b.nextGuard(p)
		return guard
	}
}

// nextGuard also reports whether the row's salts for this window have come round to its first again.
func (b *Batch) nextGuard(p *Payment) (_ chain.Guard, isUsed bool) {
	// With the name, another file's row is another payment.
	first := crc32.ChecksumIEEE([]byte(b.Name)) + uint32(p.place)
	guard := chain.Guard{Expiry: b.windowEnd(), Salt: first}
	// It has failed in this window, and a ledger takes no id twice.
	if p.ID.Expiry() == guard.Expiry && p.ledger == b.searched.reader.ledger.Domain().Ledger {
		guard.Salt = p.newest.Guard.Salt + chain.SaltsPerTry
		isUsed = guard.Salt == first
	}
	return guard, isUsed
}

func (b *Batch) lacksTry(p *Payment) bool {
	if p.MayBePaid() {
		return false
	}
	_, isUsed := b.nextGuard(p)
	return isUsed
}

// windowEnd is that of the window which the search has reached.
func (b *Batch) windowEnd() chain.Time { return (b.searched.Time + window - 1) / window * window }

// enterWindow searches on until enough of a window is left. Only the ledger's time counts, since homes' clocks differ.
func (b *Batch) enterWindow(ctx context.Context, hasExpired bool) error {
	if !b.usesWindows {
		return nil
	}
	if hasExpired {
		if err := b.searchOn(ctx); err != nil {
			return err
		}
	}
	if left := b.timeLeft(); left < leastLeft || slices.ContainsFunc(b.Payments, b.lacksTry) {
		if err := b.awaitNextWindow(ctx, left); err != nil {
			return err
		}
	}
	if early := b.timeLeft() - b.lifetime; early > 0 && !sleep.For(ctx, early) {
		return context.Cause(ctx)
	}
	return nil
}

func (b *Batch) timeLeft() time.Duration {
	return b.windowEnd().Std().Sub(b.searched.Time.Std()) - time.Since(b.searched.at)
}

func (b *Batch) awaitNextWindow(ctx context.Context, left time.Duration) error {
	for ending := b.windowEnd(); b.windowEnd() == ending; left = 0 {
		if !sleep.For(ctx, max(left, lockPoll)) {
			return context.Cause(ctx)
		}
		before, began := b.searched, time.Now()
		if err := b.searchOn(ctx); err != nil {
			return err
		}
		// A ledger that has stopped proves that too, so its search succeeds.
		if b.searched.Time == before.Time && began.Sub(before.grewAt) > longestStill {
			return fmt.Errorf("%v has made no block since %v, so it has halted, stalled or been retired; see `harbor status`", before.reader.ledger, before.Time)
		}
	}
	return nil
}
