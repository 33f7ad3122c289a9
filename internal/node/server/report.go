package server

import (
	"cmp"
	"context"
	"slices"

	"harbor/api"
	"harbor/api/harborv1"
)

// report adds outcomes to a message, with each block's header and certificate once. It returns
// the memory that it has paid for them.
func (s *service) report(ctx context.Context, progress *harborv1.Progress, news []outcome) (paid int, _ error) {
	head, _ := s.node.Head()
	now := s.watchers.condition()
	progress.Height, progress.TimeMs, progress.CatchingUp, progress.Stranded = head.Height, uint64(head.Time), now.behind, now.stranded
	slices.SortStableFunc(news, func(a, b outcome) int { return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.index, b.index)) })
	var indexes []uint32
	for i, o := range news {
		switch o.status {
		case api.StatusExpired:
			progress.Expired = append(progress.Expired, o.id.String())
		case api.StatusUnknown:
			progress.Unknown = append(progress.Unknown, o.id.String())
		case statusDropped:
			if o.lacksBlocks {
				progress.Unknown = append(progress.Unknown, o.id.String())
			} else {
				progress.Dropped = append(progress.Dropped, o.id.String())
			}
		default:
			if indexes = append(indexes, o.index); i+1 < len(news) && news[i+1].height == o.height {
				continue
			}
			block, err := s.blockToProve(ctx, o.height, head.Height)
			if err != nil {
				return paid, err
			}
			cost := block.costOf(indexes)
			if err := callOf(ctx).hold(cost); err != nil {
				return paid, err
			}
			paid += cost
			group, err := block.receipts(indexes, callOf(ctx).compact.Load())
			if err != nil {
				return paid, err
			}
			progress.Receipts, indexes = append(progress.Receipts, group), nil
		}
	}
	return paid, nil
}

// blockToProve makes an old block wait its turn, since its tree has to be built afresh.
func (s *service) blockToProve(ctx context.Context, height, newest uint64) (block *provenBlock, err error) {
	read := func() (err error) {
		if block, err = s.proofs.block(height); err != nil {
			return s.storeError(height, err)
		}
		return nil
	}
	if height+provenBlocks > newest {
		err = read()
	} else {
		err = s.watchers.lookups.doTimed(ctx, read)
	}
	return block, err
}
