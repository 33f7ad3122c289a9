package client

import (
	"context"
	"sync"

	"harbor/client/internal/nodes"
)

// Survey asks every node at which the ledger may be served, whatever Options.Node says. It returns what
// they say of themselves, and how many were asked.
func (l *Ledger) Survey(ctx context.Context) (answers []*Status, asked int) {
	var mu sync.Mutex
	all := l.everywhere()
	all.pool.AskAll(ctx, func(ctx context.Context, n *nodes.Node) {
		if status, err := all.askStatus(ctx, n); err == nil {
			mu.Lock()
			defer mu.Unlock()
			answers = append(answers, status)
		}
	})
	return answers, len(all.pool.All())
}

// Newest asks every node for its newest block, and returns the highest. It is for saving what is left of a ledger whose
// validators are gone. A silent node may hold a later block, which only Standing rules out.
func (l *Ledger) Newest(ctx context.Context) (*Header, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	return l.verifier.Highest(ctx)
}
