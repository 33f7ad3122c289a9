package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/storage/blockstore"
)

func (s *service) GetHeader(ctx context.Context, request *harborv1.GetHeaderRequest) (*harborv1.GetHeaderResponse, error) {
	wait, err := checkWait(request.WaitMs)
	if err != nil {
		return nil, err
	}
	if request.Height != 0 && request.SinceMs != 0 {
		return nil, invalid("since_ms", errors.New("give a height or a time, not both"))
	}
	height, err := s.finalHeight(ctx, request.Height, wait)
	if err == nil && request.SinceMs != 0 {
		err = s.workers.read(ctx, func() (err error) {
			height, err = s.firstSince(chain.Time(request.SinceMs), height)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	header, err := s.header(height)
	if err != nil {
		return nil, err
	}
	return &harborv1.GetHeaderResponse{Block: api.CertifiedHeader(header)}, nil
}

// firstSince finds the first block up to newest whose time is not before since.
func (s *service) firstSince(since chain.Time, newest uint64) (uint64, error) {
	first := max(s.node.Blocks().First(), 1)
	low, high := first, newest+1
	for low < high {
		middle := low + (high-low)/2
		header, err := s.header(middle)
		switch {
		case err != nil:
			return 0, err
		case header.Header.Time < since:
			low = middle + 1
		default:
			high = middle
		}
	}
	if low > newest {
		return 0, s.notYet("there is no block since %v yet", since)
	}
	if low == first && first > 1 {
		// An earlier block could be the one.
		if earlier, err := s.header(first - 1); err != nil || earlier.Header.Time >= since {
			return 0, s.storeError(first-1, blockstore.ErrAbsent)
		}
	}
	return low, nil
}

func (s *service) StreamHeaders(ctx context.Context, request *harborv1.StreamHeadersRequest, stream *connect.ServerStream[harborv1.StreamHeadersResponse]) error {
	height := request.FromHeight
	if height == 0 {
		height = max(s.awaitHeight(ctx, 1).Height, 1)
	}
	for ; s.awaitHeight(ctx, height).Height >= height; height++ {
		header, err := s.header(height)
		if err != nil {
			return err
		}
		if err := stream.Send(&harborv1.StreamHeadersResponse{Block: api.CertifiedHeader(header)}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *service) GetValidators(ctx context.Context, request *harborv1.GetValidatorsRequest) (*harborv1.GetValidatorsResponse, error) {
	head, _ := s.node.Head()
	height, set := head.Height+1, head.NextSigners
	if request.Height != 0 && request.Height != height {
		var err error
		if height, err = s.finalHeight(ctx, request.Height, 0); err != nil {
			return nil, err
		}
		defer s.briefly()()
		if set, err = s.node.Blocks().Signers(height); err != nil {
			return nil, s.storeError(height, err)
		}
	}
	return &harborv1.GetValidatorsResponse{Height: height, Validators: api.Validators(set.Members())}, nil
}
