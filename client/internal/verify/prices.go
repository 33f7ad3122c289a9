package verify

import (
	"context"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
)

// Prices are what a ledger charges.
type Prices struct {
	Fee uint64
	// State is nil on a consumer whose nodes may be of release 0.4.0, which do not prove it.
	State *uint64
}

// Prices proves the ledger's prices, at a block that is as new as any seen.
func (l *Ledger) Prices(ctx context.Context) (Prices, error) {
	if l.IsProvider() {
		own, err := Query(ctx, l, provider.LedgerDetailQuery, provider.LedgerRequest{ID: chain.ProviderID})
		return Prices{own.Value.Terms.Fee, &own.Value.StateTerms.Price}, err
	}
	return readBasics(ctx, l, func(state app.Reader, rules uint32) Prices {
		prices := Prices{Fee: consumer.TermsOf(state, rules).Fee}
		if rules >= chain.GuardedRules {
			prices.State = new(consumer.StatePriceOf(state, rules))
		}
		return prices
	})
}
