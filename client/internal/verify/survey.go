package verify

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect"

	"harbor/api/harborv1"
	"harbor/chain"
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

// IsFollowed reports whether a node holds a later block that the header's next signers have certified. If they are
// no longer liable that block proves nothing, but the header must not pass for the ledger's last.
func (l *Ledger) IsFollowed(ctx context.Context, header *chain.Header) bool {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var followed atomic.Bool
	l.Pool.AskAll(ctx, func(ctx context.Context, n *nodes.Node) {
		later, err := l.fetchHeader(ctx, n, &harborv1.GetHeaderRequest{Height: header.Height + 1})
		if connect.CodeOf(err) == connect.CodeOutOfRange {
			later, err = l.fetchHeader(ctx, n, &harborv1.GetHeaderRequest{})
		}
		if err != nil || later.Header.Height <= header.Height {
			return
		}
		signers, err := l.network.fetchSet(ctx, n, header.NextSigners, later.Header.Height)
		if err == nil && later.Verify(l.Pool.Domain, signers) == nil {
			followed.Store(true)
			found()
		}
	})
	return followed.Load()
}
