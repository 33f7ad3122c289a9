package verify

import (
	"context"

	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/ledger"
)

// Module returns the hash of the module that a consumer runs, at a block that is as new as any seen.
func (l *Ledger) Module(ctx context.Context) (chain.Hash, error) {
	return nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (chain.Hash, error) {
		_, partial, err := l.askBasics(ctx, n, 0)
		if err != nil {
			return chain.Hash{}, err
		}
		module := ledger.ModuleOf(partial, app.RulesOf(partial))
		return module, partial.Err()
	})
}
