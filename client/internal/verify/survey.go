package verify

import (
	"context"

	"harbor/api/harborv1"
	"harbor/client/internal/nodes"
)

// Highest asks every node for its newest block, and returns the highest. A silent node may hold a later one.
func (l *Ledger) Highest(ctx context.Context) (*Header, error) {
	// Each header that verifies raises Seen, which Header does not go below.
	l.Pool.AskAll(ctx, func(ctx context.Context, n *nodes.Node) { _, _ = l.askHeader(ctx, n, &harborv1.GetHeaderRequest{}) })
	if highest := l.LastSeen(); highest != nil && highest.Header.Height == l.Seen() {
		return highest, nil
	}
	return l.Header(ctx, 0)
}

// Furthest is Highest, where a block past the ledger's end counts too.
func (l *Ledger) Furthest(ctx context.Context) (*Header, error) {
	highest, err := l.Highest(ctx)
	if seen := l.LastSeen(); err == nil && seen != nil && seen.Header.Height > highest.Header.Height {
		return seen, nil
	}
	return highest, err
}
