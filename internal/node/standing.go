package node

import (
	"context"

	"harbor/chain"
	"harbor/internal/engine/attest"
	"harbor/light"
)

func (s service) ProveStanding(context.Context, chain.Hash) (*light.Proof, error) {
	return nil, attest.ErrOlderPeers
}
