package sim

import (
	"fmt"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// startClaims has users and operators claim their rewards, and operators change their commission.
func (w *world) startClaims() {
	w.inStorm(3*time.Second, func() {
		v := pick(w.rng, w.validators...)
		sender, operation := pick(w.rng, pick(w.rng, users...), v.name), provider.Claim.With(provider.RewardClaim{})
		if w.chance(0.2) {
			rate := chain.Fraction(w.rng.Uint64N(uint64(20 * chain.Percent)))
			sender, operation = v.name, provider.SetCommission.With(provider.CommissionChange{Validator: v.name, Rate: rate})
		}
		w.submit(w.sign(w.provider(), sender, "", 20*chain.Second, operation))
	})
	// The first fees arrive late in a storm, and few claims come after them. So all claim once there is a payment to have.
	claimed := false
	w.every(time.Second, func() {
		if claimed || w.plan.storm == 0 || w.provider().newest().feePool[w.ledgers[1].genesis.Ledger] == 0 {
			return
		}
		claimed = true
		w.after(3*time.Second, func() {
			for _, v := range w.validators {
				w.submit(w.sign(w.provider(), v.name, "", 20*chain.Second, provider.Claim.With(provider.RewardClaim{})))
			}
		})
	})
}

// countFees reads what the fee pool holds of each asset.
func (b *block) countFees(view *app.View) {
	b.feePool = map[chain.Asset]uint64{chain.ProviderID: view.Balance(chain.FeePool)}
	for holding := range view.Holdings(chain.FeePool) {
		if holding.Account == chain.FeePool {
			b.feePool[holding.Asset] = holding.Amount
		}
	}
}

func (w *world) checkRewards(b *block) error {
	if err := w.stake.Share(b.next, b.events); err != nil {
		return err
	}
	for _, c := range w.ledgers {
		if held, owed := b.feePool[c.genesis.Ledger], w.stake.Unclaimed(c.genesis.Ledger); held != owed {
			return fmt.Errorf("the fee pool holds %d of %v, where %d has come and is not claimed", held, c, owed)
		}
	}
	return nil
}
