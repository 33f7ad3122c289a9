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
// A ledger can be exported while it runs, so every older one counts, with what it paid before the launch.
type origin struct {
	genesis func() (*chain.Genesis, error)
	record  func() (provider.Ledger, error)
	// savedAt returns the time of another ledger's block.
	savedAt func(block) (chain.Time, error)
}

type block struct {
	ledger chain.LedgerID
	height uint64
}

func newOrigin(ctx context.Context, c *client.Client, ledger *client.Ledger, currency chain.Asset) *origin {
	return &origin{
		genesis: sync.OnceValues(func() (*chain.Genesis, error) { return ledger.Genesis(ctx) }),
		record:  sync.OnceValues(func() (provider.Ledger, error) { return c.Record(ctx, currency) }),
		savedAt: remembering(func(b block) (chain.Time, error) {
			source, err := c.LedgerByID(ctx, b.ledger)
			if err != nil {
				return 0, err
			}
			header, err := source.Header(ctx, b.height)
			if err != nil {
				return 0, err
			}
			return header.Header.Time, nil
		}),
	}
}

// mayCopy reports whether an order could be for a copy of the ledger with a currency. A copy keeps no other asset.
func (o *Order) mayCopy(currency chain.Asset) bool {
	return o.Asset == o.Currency && currency != chain.ProviderID && currency < o.Currency
}

// mayInclude is about a payment in another ledger's own currency.
func (o *origin) mayInclude(payment sentTx) (bool, error) {
	if may, err := o.launchedAfter(client.ValidFrom(payment.ID)); !may || payment.height == 0 {
		return may, err
	}
	if surely, err := o.launchedAfter(payment.ID.Expiry()); surely || err != nil {
		return surely, err
	}
	// The launch fell within the transaction's life, so only its block can tell. Unless that is proven, it counts.
	savedAt, err := o.savedAt(block{payment.Ledger, payment.height})
	if err != nil {
		// Each further block would cost another wait.
		o.savedAt = func(block) (chain.Time, error) { return 0, err }
	}
	return o.launchedAfter(savedAt)
}

// launchedAfter reports whether the currency's first state may be from a time or later.
func (o *origin) launchedAfter(at chain.Time) (bool, error) {
	genesis, err := o.genesis()
	// This much needs no provider.
	if err == nil && (genesis.ProviderHeight == 0 || genesis.Time < at) {
		return false, nil
	}
	own, err := o.record()
	if err != nil {
		return false, fmt.Errorf("an earlier batch on another ledger may have paid some of these rows, and the provider must say whether this ledger could be a copy of it: %w", err)
	}
	return at <= own.LaunchTime, nil
}

// remembering makes a look-up that asks each question once.
func remembering[K comparable, T any](lookUp func(K) (T, error)) func(K) (T, error) {
	known := map[K]T{}
	return func(key K) (answer T, err error) {
		answer, asked := known[key]
		if !asked {
			if answer, err = lookUp(key); err == nil {
				known[key] = answer
			}
		}
		return answer, err
	}
}
