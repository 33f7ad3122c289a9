package sim

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// The promises, as a Violation names them.
const (
	promiseOneBlock = "one block at each height"
	promiseOneVote  = "no honest key signs two conflicting votes"
	promiseGrounds  = "a vote's block survives a crash"
	promiseReceipts = "every receipt stands"
	promiseFresh    = "a node catches up before it answers"
	promiseStanding = "a proven standing hides no block"
	promiseOnce     = "a transaction applies at most once, and only if it was sent"
	promiseTime     = "no block is from the future"
	promiseUpdates  = "updates apply in order"
	promiseLease    = "no transaction past the lease"
	promiseRelease  = "no early release"
	promisePenalty  = "one exact penalty, and only for the guilty"
	promiseSupply   = "supply is conserved"
	promiseAssets   = "a transfer ends exactly once, and each asset is conserved"
	promiseTurns    = "fair turns"
	promiseNoDrop   = "no honest peer is dropped"
	promiseNoStop   = "no node stops without cause"
	promiseProgress = "the network recovers"
)

// A checker judges each final block by one promise, with arithmetic of its own.
type checker struct {
	promise string
	check   func(*block) error
}

func newCheckers(w *world) []checker {
	return []checker{
		{promiseOneBlock, checkCertified},
		{promiseOnce, checkOnce},
		{promiseTime, w.checkTime},
		{promiseTurns, w.checkQuick},
		{promiseTurns, w.checkTurns},
		// These take the model of stake through a provider block, so their order matters.
		{promisePenalty, onProvider((&evidenceCheck{world: w, read: make([]uint64, len(w.ledgers))}).check)},
		{promiseSupply, onProvider(w.checkTransactions)},
		{promisePenalty, onProvider(func(b *block) error { return w.stake.Settle(b.events) })},
		{promiseRelease, (&releaseCheck{world: w, acknowledged: make([]uint64, len(w.ledgers))}).check},
		{promiseUpdates, (&updateCheck{world: w, read: make([]uint64, len(w.ledgers))}).check},
		{promiseSupply, onProvider(w.checkRewards)},
		{promiseLease, w.checkLease},
		{promiseSupply, w.checkSupply},
		{promiseAssets, w.checkAssets},
	}
}

func onProvider(check func(*block) error) func(*block) error {
	return func(b *block) error {
		if !b.ledger.isProvider() {
			return nil
		}
		return check(b)
	}
}

func checkOnce(b *block) error {
	for _, tx := range b.txs {
		if !b.ledger.sent[tx.ID] {
			return fmt.Errorf("no user has signed transaction %v", tx.ID)
		}
		if earlier := b.ledger.savedAt[tx.ID]; earlier != 0 {
			return fmt.Errorf("transaction %v is also in block %d", tx.ID, earlier)
		}
		if tx.Guard.Expiry < b.Header.Time {
			return fmt.Errorf("transaction %v had expired, so its sender may have sent another in its place", tx.ID)
		}
		b.ledger.savedAt[tx.ID] = b.Header.Height
	}
	return nil
}

// checkTime matters because every period is measured in block time.
func (w *world) checkTime(b *block) error {
	if b.Header.Time <= b.parent().Header.Time || b.Header.Time > w.latestClock.Add(w.plan.settings.ClockAllowance) {
		return fmt.Errorf("its time is %v, its parent's %v, and no honest clock has read more than %v",
			b.Header.Time, b.parent().Header.Time, w.latestClock)
	}
	return nil
}

func (b *block) count(view *app.View) {
	b.supply, b.staked = view.Supply(), view.Balance(provider.StakePool)
	for _, balance := range view.Balances(chain.Address{}) {
		b.balances += balance
	}
}

func (b *block) sum(kind string) (amount uint64) {
	for _, event := range b.events {
		if event.Kind == kind {
			amount += event.Amount
		}
	}
	return amount
}

func (w *world) checkSupply(b *block) error {
	if slashed := b.sum(provider.EventCharge); b.balances != b.supply || b.supply+slashed != b.parent().supply {
		return fmt.Errorf("the supply went from %d to %d with %d slashed, and the balances add up to %d",
			b.parent().supply, b.supply, slashed, b.balances)
	}
	if b.ledger.isProvider() && b.staked != w.stake.Held() {
		return fmt.Errorf("the pool holds %d, but %d is bonded or unbonding", b.staked, w.stake.Held())
	}
	return nil
}
