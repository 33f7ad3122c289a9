package client

import (
	"context"
	"fmt"

	"harbor/chain"
	"harbor/client/internal/nodes"
)

// checkChain fails if the pages do not go on from the block that the reader's cursor has read.
func (r *eventReader) checkChain(pages []EventPage) error {
	after := r.filter.After
	switch {
	case len(pages) == 0 || pages[0].Cursor.Height != after.Height+1:
		return nil
	case after.Index == 0:
		return r.compareMark(pages[0].parent.Mark())
	}
	return r.compareMark(pages[0].Cursor.Mark)
}

// checkMark is for a reader that will not read its cursor's block, and so cannot leave it to checkChain.
func (r *eventReader) checkMark(ctx context.Context) error {
	after := r.filter.After
	// A ledger's last block has no child to check it by, so this is also for a reader that has just read it.
	if end := r.fate.End; end != nil && end.Height == after.markedHeight() && end.Hash != (chain.Hash{}) {
		return r.compareMark(end.Hash.Mark())
	}
	if r.isMarkChecked || after.Mark == 0 || after.markedHeight() > r.last {
		return nil
	}
	// The block before a cursor may have been pruned, and its child names it.
	height := min(after.Height, r.last)
	fetch := func(ctx context.Context) (*Header, error) { return r.ledger.verifier.Header(ctx, height) }
	var header *Header
	var err error
	if r.fate.Successor == nil || after.Height <= r.last {
		header, err = fetch(ctx)
	} else if header, _ = nodes.Briefly(ctx, fetch); header == nil {
		// A predecessor's nodes do not run for ever, and a reader that has all of its blocks must get on without them.
		return nil
	}
	switch {
	case err != nil:
		return err
	case height > after.markedHeight():
		return r.compareMark(header.Header.Parent.Mark())
	}
	return r.compareMark(header.Header.Hash().Mark())
}

func (r *eventReader) compareMark(standing uint32) error {
	after := r.filter.After
	if r.isMarkChecked = after.Mark == 0 || after.Mark == standing; r.isMarkChecked {
		return nil
	}
	return fmt.Errorf("block %d of %v was replaced after it was read, so %w; settle that, and go on from %v, or from the first block that was given up",
		after.markedHeight(), r.ledger, ErrCursorUndone, cursorOn(r.ledger.domain.Ledger, after.markedHeight(), 0))
}
