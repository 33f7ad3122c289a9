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
	head, _ := s.node.Head()
	wait = cmp.Or(wait, api.StandingWait+2*head.Settings.BlockInterval.Std())
	switch proof, err := s.node.ProveStanding(ctx, nonce, wait); {
	case err == nil:
		return api.StandingProof(proof), nil
	case errors.Is(err, prove.ErrOlderPeers):
		return nil, connect.NewError(connect.CodeUnimplemented, err)
	default:
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
}
