package client

import (
	"context"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/codec"
)

// Deliver hands a packet or evidence to a node, which brings it to the leaders. Redundant is the
// node's word that the ledger has applied it already. A query shows what it did.
func (l *Ledger) Deliver(ctx context.Context, delivery *chain.Delivery) (redundant bool, err error) {
	request := &harborv1.DeliverRequest{Delivery: codec.Encode(delivery)}
	return ask(ctx, l, func(ctx context.Context, n *nodes.Node) (bool, error) {
		// A node of another ledger would give a refusal that misleads.
		if _, err := l.pool.Status(ctx, n); err != nil {
			return false, err
		}
		response, err := n.Service().Deliver(ctx, request)
		return response.GetRedundant(), err
	})
}
