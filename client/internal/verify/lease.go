package verify

import (
	"context"

	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/crosschain/consumer"
	"harbor/light"
)

// mostStalled is how many blocks can be made and not yet final, as on a quick ledger.
const mostStalled = 2

// HoldsLease reports whether a consumer that has just proven Running is within its lease. Without an answer it is false.
//
// A block of the lease can stall, and become final after a takeover. So if the clock says that the lease is over,
// only a block that was made after the nonce will do. A fast clock thus costs time, and no answer.
func (l *Ledger) HoldsLease(ctx context.Context, newest *Newest) bool {
	header, now := &newest.Header.Header, l.network.Now()
	isNew := newest.holdsNonce || now.Sub(header.Time.Std()) < l.network.KeptFor()
	// A late packet can make even a retired ledger add a block, but only one within a lease holds transactions.
	if isNew && header.TxCount > 0 {
		return true
	}
	end := l.leaseEnd(ctx)
	if end == 0 || isNew || chain.TimeOf(now) <= end {
		return end != 0
	}
	return l.makesBlocksAfter(ctx, newest) && l.leaseEnd(ctx) != 0
}

// leaseEnd returns that of a block that is as new as any seen. It is 0 unless the block is proven to be within its lease.
func (l *Ledger) leaseEnd(ctx context.Context) chain.Time {
	end, err := nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (chain.Time, error) {
		header, partial, err := l.askBasics(ctx, n, 0)
		if err != nil {
			return 0, err
		}
		if end := consumer.LeaseEndOf(partial, app.RulesOf(partial)); header.Header.Time <= end {
			return end, partial.Err()
		}
		return 0, partial.Err()
	})
	if err != nil {
		return 0
	}
	return end
}

// makesBlocksAfter reports whether the ledger shows a block that was made after the nonce of a first proof.
func (l *Ledger) makesBlocksAfter(ctx context.Context, first *Newest) bool {
	for height := first.Header.Header.Height; height < first.Header.Header.Height+mostStalled; {
		next, err := l.ProveNewest(ctx)
		if err != nil || next.State != light.Running || next.Header.Header.Height <= height {
			return false
		}
		if next.holdsNonce {
			break
		}
		height = next.Header.Header.Height
	}
	return true
}
