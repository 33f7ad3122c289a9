package payouts

import (
	"context"
	"fmt"
	"sync"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// An origin says which payments of other ledgers the first state of a batch's currency may include. A copy of a
// ledger has its balances under a new currency and any name, and nothing records what it is a copy of.
// So any ledger that has ended counts, with what it paid before the launch.
type origin struct {
	currency chain.Asset
	genesis  func() (*chain.Genesis, error)
	record   func(chain.LedgerID) (provider.Ledger, error)
}

func newOrigin(ctx context.Context, c *client.Client, ledger *client.Ledger, currency chain.Asset) *origin {
	return &origin{
		currency: currency,
		genesis:  sync.OnceValues(func() (*chain.Genesis, error) { return ledger.Genesis(ctx) }),
		record:   remembering(func(id chain.LedgerID) (provider.Ledger, error) { return c.Record(ctx, id) }),
	}
}

// mayCopy reports whether an order could be for a copy of the ledger with a currency. A copy keeps no other asset.
func (o *Order) mayCopy(currency chain.Asset) bool {
	return o.Asset == o.Currency && currency != chain.ProviderID && currency < o.Currency
}

// mayInclude is about a payment in another ledger's own currency, which no block before validFrom can hold.
func (o *origin) mayInclude(source chain.LedgerID, validFrom chain.Time) (bool, error) {
	genesis, err := o.genesis()
	// This much needs no provider.
	if err == nil && (genesis.ProviderHeight == 0 || genesis.Time < validFrom) {
		return false, nil
	}
	var own, other provider.Ledger
	if own, err = o.record(o.currency); err == nil {
		other, err = o.record(source)
	}
	if err != nil {
		return false, fmt.Errorf("an earlier batch on ledger %d may have paid some of these rows, and the provider must say whether this ledger could be a copy of it: %w", source, err)
	}
	return other.State != provider.StateRunning && validFrom <= own.LaunchTime, nil
}

// remembering makes a look-up that asks about each ledger once.
func remembering[T any](lookUp func(chain.LedgerID) (T, error)) func(chain.LedgerID) (T, error) {
	known := map[chain.LedgerID]T{}
	return func(id chain.LedgerID) (answer T, err error) {
		answer, asked := known[id]
		if !asked {
			if answer, err = lookUp(id); err == nil {
				known[id] = answer
			}
		}
		return answer, err
	}
}
