package client

import (
	"context"
	"slices"

	"connectrpc.com/connect"
)

// seek passes over the blocks before the filter's period, once on each ledger.
func (r *eventReader) seek(ctx context.Context) error {
	if r.hasSought || r.filter.Since == 0 && !r.filter.TrustIndex {
		return nil
	}
	if r.last == 0 && !r.isEnd {
		newest, err := r.ledger.verifier.Header(ctx, 0)
		if err != nil {
			return err
		}
		r.last = newest.Header.Height
	}
	// A block that has been pruned is either before the period, or ends the reader when it comes to read.
	if err := r.checkMark(ctx); err != nil && connect.CodeOf(err) != connect.CodeOutOfRange {
		return err
	}
	// The last block is always read, so the cursor never passes the ledger's end.
	if from := r.filter.After.Height; r.filter.Since != 0 && from < r.last {
		first, err := firstAt(ctx, r.ledger, r.filter.Since, from, r.last-1)
		if err != nil {
			return err
		}
		if first > from {
			r.filter.After = cursorOn(r.ledger.domain.Ledger, first, 0)
		}
	}
	r.hasSought = true
	return nil
}

// readIndexed reads the next blocks that a node's index names. It adds the last one searched, whose page moves the cursor on.
func (r *eventReader) readIndexed(ctx context.Context) ([]EventPage, error) {
	found, err := askHistory(ctx, r.ledger, r.filter.Account, r.filter.After.Height, r.last)
	if err != nil {
		return nil, err
	}
	var heights []uint64
	for _, entry := range found.entries {
		heights = append(heights, entry.Height)
	}
	var pages []EventPage
	for _, height := range slices.Compact(append(heights, found.last)) {
		blocks, err := r.ledger.verifier.FinalBlocks(ctx, BlockRange{From: height, Count: 1, Results: true})
		if err != nil {
			return nil, err
		}
		page, err := r.ledger.pagesOf(ctx, blocks, &r.filter)
		if err != nil {
			return nil, err
		}
		if pages = append(pages, page...); r.filter.isOverAt(blocks[0].Header.Time) {
			break
		}
	}
	return pages, nil
}
