package server

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/state"
	"harbor/light"
)

func (s *service) GetMilestone(ctx context.Context, request *harborv1.GetMilestoneRequest) (*harborv1.GetMilestoneResponse, error) {
	response := new(harborv1.GetMilestoneResponse)
	return response, s.withState(ctx, 1, s.workers, func(head *ledger.Head, version *state.Version) error {
		if request.Height > head.Height {
			return refuse(connect.CodeNotFound, "there is no block %d; the newest is %d", request.Height, head.Height)
		}
		header, err := s.header(head.Height)
		if err != nil {
			return err
		}
		recorder := version.Record()
		ledger.MilestoneFrom(recorder, request.Height)
		response.Block, response.Proof = api.CertifiedHeader(header), recorder.Proof()
		return nil
	})
}

func (s *service) GetAncestors(ctx context.Context, request *harborv1.GetAncestorsRequest) (*harborv1.GetAncestorsResponse, error) {
	if request.Count > light.MaxAncestors {
		return nil, refuse(connect.CodeInvalidArgument, "count is %d, over the limit of %d", request.Count, light.MaxAncestors)
	}
	top, err := s.finalHeight(ctx, request.Height, 0)
	if err != nil {
		return nil, err
	}
	response := new(harborv1.GetAncestorsResponse)
	return response, s.workers.read(ctx, func() error {
		headers, err := s.node.Blocks().Ancestors(top, cmp.Or(int(request.Count), light.MaxAncestors))
		if errors.Is(err, blockstore.ErrAbsent) {
			return refuse(connect.CodeOutOfRange, "this node lacks header %d, and fetches it if a peer has it; ask another", top)
		} else if err != nil {
			return s.storeError(top, err)
		}
		response.Headers = light.EncodeAncestors(headers)
		return nil
	})
}
