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
		_, _ = b.Send(chain.FeePool, app.Remittance{Ledger: chain.ProviderID, To: chain.FeePool, Asset: b.Currency(), Amount: fees, Memo: b.Time.String()})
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
