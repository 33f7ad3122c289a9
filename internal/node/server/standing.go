package server

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/engine/prove"
)

func (s *service) GetStanding(ctx context.Context, request *harborv1.GetStandingRequest) (*harborv1.GetStandingResponse, error) {
	nonce, err := api.ParseHash(request.Nonce)
	if err != nil {
		return nil, invalid("nonce", err)
	}
	wait, err := checkWait(request.WaitMs)
	if err != nil {
		return nil, err
	}
	wait = cmp.Or(wait, api.StandingWait)
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	switch proof, err := s.node.ProveStanding(ctx, nonce); {
	case err == nil:
		return api.StandingProof(proof), nil
	case errors.Is(err, prove.ErrOlderPeers):
		return nil, connect.NewError(connect.CodeUnimplemented, err)
	case ctx.Err() == nil:
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return nil, refuse(connect.CodeUnavailable,
		"this node got no proof within %v: it is behind or cut off, or a third of the validators are down; ask another, or try again", wait)
}
