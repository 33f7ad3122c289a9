package verify

import (
	"context"
	"errors"
	"sync/atomic"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// Genesis returns what the ledger started from. The network's id proves the provider's, and the
// first header a consumer's.
func (l *Ledger) Genesis(ctx context.Context) (*chain.Genesis, error) {
	// A search through headers may outlast the call, which would then miss why the node lacks the first block.
	var lacks atomic.Pointer[nodes.Error]
	genesis, err := nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (*chain.Genesis, error) {
		genesis, err := AskGenesis(ctx, n)
		if err != nil {
			return nil, err
		}
		if genesis.Domain != l.Pool.Domain {
			return nil, nodes.ErrOtherLedger
		}
		proven := genesis.NetworkID() == l.Pool.Domain.Network
		if !l.IsProvider() {
			hash, err := l.genesisHash(ctx, n, &lacks)
			if err != nil {
				return nil, err
			}
			proven = hash == genesis.Hash()
		}
		if !proven {
			return nil, errors.New("it sent a false genesis")
		}
		return genesis, nil
	})
	if failure, unserved := errors.AsType[*nodes.Error](err); unserved && lacks.Load() != nil &&
		(errors.Is(err, nodes.ErrSilent) || connect.CodeOf(err) == connect.CodeUnavailable) {
		said := lacks.Load()
		failure.URL, failure.Err = said.URL, said.Err
	}
	return genesis, err
}

func (l *Ledger) genesisHash(ctx context.Context, n *nodes.Node, lacks *atomic.Pointer[nodes.Error]) (chain.Hash, error) {
	first, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{Height: 1})
	switch {
	case err == nil:
		return first.Header.Parent, nil
	case connect.CodeOf(err) == connect.CodeNotFound:
		return chain.Hash{}, nodes.NotYet(errors.New("the ledger has no block yet"))
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return l.linkedHash(ctx, 0)
	case connect.CodeOf(err) == connect.CodeUnavailable:
		// A node that began from a snapshot may wait for a block that all its peers have pruned, and hold its header.
		lacks.Store(l.Pool.Unserved(1, n, err))
		if hash, linkErr := l.linkedHash(ctx, 0); linkErr == nil {
			return hash, nil
		}
	}
	return chain.Hash{}, err
}

// AskGenesis returns the genesis that a node claims, unverified.
func AskGenesis(ctx context.Context, n *nodes.Node) (*chain.Genesis, error) {
	response, err := n.Service().GetGenesis(ctx, &harborv1.GetGenesisRequest{})
	if err != nil {
		return nil, err
	}
	return api.ParseGenesis(response.Genesis)
}
