package server

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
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
	proof, err := s.node.ProveStanding(ctx, nonce, wait)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return api.StandingProof(proof), nil
}
