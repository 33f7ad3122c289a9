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
	return readBasics(ctx, l, ledger.ModuleOf)
}

// Tenure is Module for the blocks that the module is known to have run.
func (l *Ledger) Tenure(ctx context.Context) (ledger.Tenure, error) {
	return readBasics(ctx, l, ledger.TenureOf)
}

func readBasics[T any](ctx context.Context, l *Ledger, read func(state app.Reader, rules uint32) T) (T, error) {
	return nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (none T, _ error) {
		_, partial, err := l.askBasics(ctx, n, 0)
		if err != nil {
			return none, err
		}
		value := read(partial, app.RulesOf(partial))
		return value, partial.Err()
	})
}
