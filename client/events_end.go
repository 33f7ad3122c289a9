package client

import (
	"context"
	"errors"
	"fmt"

	"harbor/client/internal/nodes"
	"harbor/client/internal/standing"
)

// findEnd makes sure that a reader who does not follow has either a final block to read, or its end.
func (r *eventReader) findEnd(ctx context.Context) error {
	if r.fate == nil {
		if err := r.checkFate(ctx); err != nil {
			return err
		}
	}
	switch {
	case r.isEnd:
		return nil
	case r.filter.Follow && r.fate.Successor == nil:
		return r.placeFollower(ctx)
	case r.last == 0:
		// This only gives the reader something to do while the proof is on its way.
		// It gets the full patience, since a reader on a slow link would otherwise get no events from a halted ledger.
		_, _ = r.ledger.verifier.Header(ctx, 0)
		r.last = r.highestGiven()
	}
	switch {
	case r.filter.After.Height <= r.last:
		return nil
	case r.fate.Successor != nil:
		return r.findUnnamedHandover(ctx)
	}
	return r.awaitEnd(ctx)
}

// glimpseNewest is highestGiven, once the nodes have had a moment to show their newest block.
func (r *eventReader) glimpseNewest(ctx context.Context) uint64 {
	_, _ = nodes.Briefly(ctx, func(ctx context.Context) (*Header, error) { return r.ledger.verifier.Header(ctx, 0) })
	return r.highestGiven()
}

// highestGiven returns the highest block that a node has given in this run, also if it has been undone.
func (r *eventReader) highestGiven() uint64 {
	if header := r.ledger.verifier.LastSeen(); header != nil {
		return header.Header.Height
	}
	return 0
}

// awaitEnd takes the reader's end from the inquiry that began when it came.
func (r *eventReader) awaitEnd(ctx context.Context) error {
	if !r.isOnItsOneLedger() {
		if err := r.take(r.inquiry.Fate(ctx)); err != nil {
			return err
		}
	}
	if r.isEnd || r.fate.Successor != nil {
		return r.findEnd(ctx)
	}
	last, err := r.checkReached(ctx, r.inquiry)
	if err == nil {
		r.last, r.isEnd = last, true
	}
	return err
}

// checkReached returns the newest block that an inquiry proves, unless the cursor is past it.
func (r *eventReader) checkReached(ctx context.Context, inquiry *standing.Inquiry) (uint64, error) {
	end, err := inquiry.Reach(ctx)
	switch {
	case err != nil:
		return 0, fmt.Errorf("there may be more events after %v, since %w", r.filter.After, err)
	case r.filter.After.isPast(max(end.Height, r.highestGiven())):
		// Saying nothing would let an exchange with another network's cursor miss every deposit.
		return 0, fmt.Errorf("cursor %v is past the newest block of %s, %d; check that it is this ledger's", r.filter.After, r.ledger.name, end.Height)
	}
	return end.Height, nil
}

// findUnnamedHandover finds the last block before a takeover under version 2 of the rules, which names none. No
// cursor leads back from a successor, so nothing but a proof will do.
func (r *eventReader) findUnnamedHandover(ctx context.Context) error {
	end, err := r.ledger.tracker.Inquire().Standing(ctx)
	if err != nil {
		return r.unreadable(err)
	}
	return r.endAt(end.Height)
}

// checkFate learns whether the ledger has been taken over. Silence is an error: a takeover may have undone the
// ledger's last blocks, and more events may be on its successor.
func (r *eventReader) checkFate(ctx context.Context) error {
	switch {
	case r.isOnItsOneLedger():
		r.fate = new(standing.Fate)
		return nil
	case r.fate == nil:
		return r.take(r.ledger.tracker.Fate(ctx))
	}
	return r.take(r.ledger.tracker.Recheck(ctx))
}

// take goes by a fate from now on, unless the reader has a later one.
func (r *eventReader) take(fate standing.Fate, unknown error) error {
	if unknown != nil {
		return unknown
	}
	if r.fate != nil && !fate.IsLaterThan(r.fate) {
		return nil
	}
	r.fate = &fate
	if last, hasEnded := fate.Last(); hasEnded {
		return r.endAt(last)
	}
	// An end as of the reader's start is no place to cross to a successor.
	r.isEnd = r.isEnd && fate.Successor == nil
	return nil
}

// ErrCursorUndone means that a cursor is past the last block that counts, or past one that has been replaced.
var ErrCursorUndone = errors.New("what followed was undone")

// endAt takes the last block that counts.
func (r *eventReader) endAt(last uint64) error {
	if r.last, r.isEnd = last, true; !r.filter.After.isPast(last) {
		return nil
	}
	if s := r.fate.Successor; s != nil {
		return fmt.Errorf("cursor %v is past block %d, from which ledger %d took over %v, so %w; settle that, and go on from 0:0@%[3]d",
			r.filter.After, last, s.ID, r.ledger, ErrCursorUndone)
	}
	return fmt.Errorf("cursor %v is past block %d, at which %v has ended, so %w; settle that, and go on from %v",
		r.filter.After, last, r.ledger, ErrCursorUndone, cursorOn(r.ledger.domain.Ledger, last+1, 0))
}
