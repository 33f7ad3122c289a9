package client

import (
	"context"

	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/client/internal/verify"
)

// Currency returns the ledger's own asset. That is its id, unless it is a successor. Either the provider
// or the ledger can prove it.
func (l *Ledger) Currency(ctx context.Context) (chain.Asset, error) {
	if err := l.liftDoubt(ctx); err != nil {
		return 0, err
	}
	return l.currency(ctx)
}

func (l *Ledger) currency(ctx context.Context) (chain.Asset, error) {
	id := l.domain.Ledger
	if id == chain.ProviderID {
		return chain.ProviderID, nil
	}
	if known, isKnown := l.client.currencies.Load(id); isKnown {
		return known.(chain.Asset), nil
	}
	currency, err := nodes.Either(ctx, func(ctx context.Context) (chain.Asset, error) {
		own, err := verify.Query(ctx, l.verifier, app.Assets, app.AssetsRequest{Account: chain.Abroad})
		return own.Value.Currency, err
	}, func(ctx context.Context) (chain.Asset, error) {
		lineage, err := l.Lineage(ctx)
		return lineage.Currency, err
	})
	if err != nil {
		return 0, err
	}
	l.client.currencies.Store(id, currency)
	l.remember(Known{Currency: currency})
	return currency, nil
}

// Application returns the name of the ledger's application, which never changes. The profile remembers it.
func (l *Ledger) Application(ctx context.Context) (string, error) {
	if known := l.client.Profile().Ledgers[l.name]; known.ID == l.domain.Ledger && known.Application != "" {
		return known.Application, nil
	}
	genesis, err := l.Genesis(ctx)
	if err != nil {
		return "", err
	}
	l.remember(Known{Application: genesis.Terms.Application})
	return genesis.Terms.Application, nil
}

// remember adds facts about the ledger to the profile, unless its name has passed on.
func (l *Ledger) remember(facts Known) {
	facts.ID, facts.Slot = l.domain.Ledger, l.pool.Slot
	l.client.update(func(p *Profile) bool { return p.Ledgers[l.name].ID == facts.ID && p.learn(l.name, facts) })
}
