package node

import (
	"context"

	"harbor/chain"
	"harbor/internal/engine/prove"
	"harbor/light"
)

func (s service) ProveStanding(context.Context, chain.Hash) (*light.Proof, error) {
	return nil, prove.ErrOlderPeers
}
