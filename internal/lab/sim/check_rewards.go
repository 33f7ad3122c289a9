package sim

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
)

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
