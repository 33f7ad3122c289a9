package client

import (
	"cmp"
	"context"
	"errors"
)

// placeFollower refuses a cursor that the ledger has not reached. A follower would skip every deposit until it does.
func (r *eventReader) placeFollower(ctx context.Context) error {
	after := r.filter.After
	if r.isPlaced = r.isPlaced || !after.isPast(r.highestGiven()) || !after.isPast(r.glimpseNewest(ctx)); r.isPlaced {
		return nil
	}
	_, err := r.checkReached(ctx, r.ledger.tracker.Inquire())
	if r.isPlaced = err == nil; errors.Is(err, ErrUnknownStanding) {
		// The nodes may be gone for good.
		return cmp.Or(r.checkFate(ctx), r.checkName(), err)
	}
	return err
}

// checkSilence tells a ledger with no news from nodes that are cut off, or hold blocks back. Both give a follower
// empty pages. It returns what an earlier call set out to learn, so that no block waits for a proof. A success needs
// nothing more, since nodes must give every block up to the one that was proven.
func (r *eventReader) checkSilence(ctx context.Context) (doubt error) {
	switch height := r.filter.After.Height; {
	case r.inquiry == nil:
		r.inquiry, r.silentAt = r.ledger.tracker.Inquire(), height
	case r.inquiry.IsOver():
		if height == r.silentAt {
			_, doubt = r.inquiry.Reach(ctx)
		}
		r.inquiry = nil
	}
	return doubt
}
