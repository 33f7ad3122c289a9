package consumer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// sendFees sends what the fee pool holds to the provider's stakers. The memo dates it, so that the provider
// can tell a backlog. Fees that cannot go now, or that come back, go with the next.
func (p *progress) sendFees(b *ledger.Block) {
	if b.Rules < app.AssetRules || b.Time > b.Previous.LeaseEnd || !p.feesAreDue(b) {
		return
	}
	if fees := b.Balance(chain.FeePool); fees > 0 {
		sendFee(b, b.Currency(), fees)
	}
	if b.Rules >= chain.FairRules {
		sendForeignFees(b)
	}
}

func sendFee(b *ledger.Block, asset chain.Asset, amount uint64) {
	_, _ = b.Send(chain.FeePool, app.Remittance{Ledger: chain.ProviderID, To: chain.FeePool, Asset: asset, Amount: amount, Memo: b.Time.String()})
}

// foreignFeesAtOnce bounds the other ledgers' currencies that go with one sending.
const foreignFeesAtOnce = 32

// nextForeignFee is the asset at which the next sending starts, so that dust in some keeps no other back.
var nextForeignFee = app.NewCell[chain.Asset]("next-foreign-fee")

// sendForeignFees passes on what was paid into the pool in other ledgers' currencies.
func sendForeignFees(b *ledger.Block) {
	first, next := nextForeignFee.Get(b), chain.Asset(0)
	// The query fails only for the zero account.
	page, _ := app.Assets.Answer(&b.View, app.AssetsRequest{Account: chain.FeePool, From: first})
	for i, holding := range page.Holdings {
		if i == foreignFeesAtOnce {
			next = holding.Asset
			break
		}
		sendFee(b, holding.Asset, holding.Amount)
	}
	if next != first {
		nextForeignFee.Set(b.Context, next)
	}
}

func (p *progress) feesAreDue(b *ledger.Block) bool {
	if p.Retiring && b.Time.Add(chain.FeeInterval) >= p.RetireAt {
		// Any block may now be the last.
		return true
	}
	// Ledgers take turns, so that their packets do not meet in one provider block.
	round := func(t chain.Time) chain.Duration {
		return (chain.Duration(t) + chain.Duration(b.Ledger)*chain.Second) / chain.FeeInterval
	}
	return b.Attendance != nil && round(b.Time) > round(b.Attendance.Time)
}
