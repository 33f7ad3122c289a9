package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/sleep"
)

// followWait is how long one node is given to bring the next block, before another is asked.
const followWait = 2 * time.Second

// ErrPruned means that the nodes that were asked do not hold the blocks at a cursor.
var ErrPruned = errors.New("the events at that cursor are gone from the nodes that were asked")

// Events yields a page for each block, in order, and ends after any error. It reads all of each
// block's results and filters them here, since only that proves that none was left out.
//
// After the last block of a ledger that has been taken over, it goes on with the successor's first. So the
// cursor may be that of any ledger of the line.
func (l *Ledger) Events(ctx context.Context, filter EventFilter) iter.Seq2[EventPage, error] {
	return func(yield func(EventPage, error) bool) {
		r := eventReader{filter: filter}
		err := r.start(ctx, l)
		for more := true; err == nil && more; {
			var pages []EventPage
			pages, more, err = r.next(ctx)
			for _, page := range pages {
				if !yield(page, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(EventPage{}, err)
		}
	}
}

// An eventReader stands at filter.After on one ledger of a line.
type eventReader struct {
	filter EventFilter
	ledger *Ledger
	// name is what the caller asked for, unless that was an id.
	name string
	// last is the ledger's newest block, or once it has a successor the last that counts.
	last      uint64
	successor *provider.Handover
	// hasAskedAll means that every node has been asked for its newest block, and that one showed a new one.
	hasAskedAll bool
}

func (r *eventReader) start(ctx context.Context, asked *Ledger) error {
	if asked.byName {
		r.name = asked.name
	}
	for {
		l, err := asked.ledgerOf(ctx, r.filter.After)
		if err == nil {
			return r.enter(ctx, l, r.filter.After)
		}
		// Nothing has been read yet, so the name means its holder, as if the nodes had answered at first.
		if passed, ok := errors.AsType[*namePassed](err); ok {
			asked = passed.to
		} else if err := r.waitOut(ctx, err); err != nil {
			return err
		}
	}
}

func (r *eventReader) waitsOut(err error) bool { return r.filter.Follow && IsOutage(err) }

// waitOut returns err, unless that is an outage and the reader a follower.
func (r *eventReader) waitOut(ctx context.Context, err error) error {
	if !r.waitsOut(err) {
		return err
	}
	return r.pause(ctx, err)
}

// pause spaces a follower's tries. cause is nil if there is only no new block.
func (r *eventReader) pause(ctx context.Context, cause error) error {
	if cause != nil && r.filter.Waiting != nil {
		r.filter.Waiting(cause)
	}
	if !sleep.For(ctx, retryAfter) {
		return context.Cause(ctx)
	}
	return nil
}

// ledgerOf returns the ledger that a cursor is on.
func (l *Ledger) ledgerOf(ctx context.Context, cursor Cursor) (*Ledger, error) {
	switch {
	case !cursor.hasID() && !cursor.isStart() && l.domain.Ledger != chain.ProviderID:
		// Release 0.2.0 wrote the provider's cursors without an id, and nothing else tells them from a consumer's.
		return nil, fmt.Errorf("cursor %v has no ledger's id, so it may be the provider's; add the id of the ledger that it is from, as in %[1]v@%d", cursor, l.domain.Ledger)
	case !cursor.hasID():
		return l, l.liftDoubt(ctx)
	case cursor.Ledger != l.domain.Ledger:
		return l.withoutDoubt().relative(ctx, cursor)
	}
	return l.withoutDoubt(), nil
}

// relative returns the ledger of a cursor, if it is of the same line.
func (l *Ledger) relative(ctx context.Context, cursor Cursor) (*Ledger, error) {
	other, err := l.client.LedgerByID(ctx, cursor.Ledger)
	if err != nil {
		return nil, err
	}
	own, ownErr := l.Currency(ctx)
	others, otherErr := other.Currency(ctx)
	switch {
	case ownErr != nil || otherErr != nil:
		return nil, cmp.Or(ownErr, otherErr)
	case own != others:
		return nil, fmt.Errorf("cursor %v is from %v, and %v has another currency; ask for ledger %d, or start afresh from 0:0", cursor, other, l, cursor.Ledger)
	}
	return other, l.client.checkUnpinned(other)
}

func (c *Client) checkUnpinned(next *Ledger) error {
	if c.options.Node == "" {
		return nil
	}
	return fmt.Errorf("the next events are on %v, which the node at %s does not serve; ask without naming a node", next, c.options.Node)
}

// enter moves to a place on a ledger. A follower does so even if the ledger's nodes are down, or still starting.
func (r *eventReader) enter(ctx context.Context, l *Ledger, after Cursor) error {
	r.ledger, r.successor, r.last, r.hasAskedAll = l, nil, 0, false
	r.filter.After = cursorOn(l.domain.Ledger, max(after.Height, 1), after.Index)
	newest, silence := l.Header(ctx, 0)
	if silence == nil {
		r.last = newest.Header.Height
	}
	switch err := r.askForSuccessor(ctx); {
	case IsOutage(err):
		return r.waitOut(ctx, errors.Join(silence, err))
	case err != nil:
		return err
	case r.successor != nil:
		return nil
	case silence != nil && !r.waitsOut(silence):
		return silence
	case !r.filter.Follow && after.Height > r.last+1:
		// Saying nothing would let an exchange with another ledger's cursor miss every deposit.
		return fmt.Errorf("cursor %v is past the newest block of %s, %d; check that it is this ledger's", after, l.name, r.last)
	}
	return nil
}

// askForSuccessor asks the provider about a ledger that has no recent block. Silence is an error: a takeover
// may have undone the ledger's last blocks, and more events may be on its successor.
func (r *eventReader) askForSuccessor(ctx context.Context) error {
	l := r.ledger
	if r.successor != nil || r.filter.OneLedger || l.domain.Ledger == chain.ProviderID {
		return nil
	}
	if l.lookForSuccessor(ctx); !l.mayBeTakenOver(ctx) {
		return nil
	}
	lineage, err := askUnlessItRuns(ctx, l, Lineage{}, l.Lineage)
	if err != nil {
		return fmt.Errorf("%v shows no recent block, and only the provider can say whether it has been taken over: %w", l, err)
	}
	successor := lineage.Successor
	if successor == nil {
		if others := lineage.Namesakes; r.name == l.name && r.filter.Follow && len(others) > 0 && others[0].ID > lineage.ID {
			return fmt.Errorf("%v is retired, and its name has passed to ledger %d, which has another currency; to read that one, start afresh from 0:0", l, others[0].ID)
		}
		return nil
	}
	last := successor.Height
	if last == 0 && !successor.NoBlocks {
		newest, err := l.Newest(ctx)
		if err != nil {
			return r.unreadable(successor, err)
		}
		if last = newest.Header.Height; l.IsFollowed(ctx, &newest.Header) {
			return r.unreadable(successor, fmt.Errorf("it has a block after %d that does not verify", last))
		}
	}
	if r.filter.After.Height > last+1 || r.filter.After.Height > last && r.filter.After.Index > 0 {
		return fmt.Errorf("cursor %v is past block %d, from which ledger %d took over %v, so what followed was undone; settle that, and go on from 0:0@%[3]d",
			r.filter.After, last, successor.ID, l)
	}
	r.successor, r.last = successor, last
	return nil
}

func (r *eventReader) unreadable(successor *provider.Handover, cause error) error {
	return fmt.Errorf("%v has been taken over, and its last events, from %v, cannot be read: %w; its successor's start at 0:0@%d",
		r.ledger, r.filter.After, cause, successor.ID)
}

// next returns the next pages, which may be none, and whether any can follow.
func (r *eventReader) next(ctx context.Context) (pages []EventPage, more bool, err error) {
	isFinal := r.filter.After.Height <= r.last
	switch {
	case !isFinal && r.successor != nil:
		next := r.ledger.client.Open(r.successor.Name, r.successor.ID, r.successor.Slot)
		if err := next.client.checkUnpinned(next); err != nil {
			return nil, false, err
		}
		// This page lets the caller store that the predecessor is done with, whose nodes will not run for ever.
		start := cursorOn(r.successor.ID, 1, 0)
		return []EventPage{{Cursor: start}}, true, r.enter(ctx, next, start)
	case !isFinal && !r.filter.Follow:
		more, err := r.findsLaterBlock(ctx)
		return nil, more, err
	}
	pages, err = r.read(ctx, isFinal)
	if ctx.Err() != nil {
		return nil, false, context.Cause(ctx)
	}
	// This comes between reading and yielding, since a slow caller may have let a takeover pass.
	if r.successor == nil && (len(pages) > 0 || r.filter.Follow) {
		if err := r.askForSuccessor(ctx); err != nil || r.successor != nil {
			return nil, true, r.waitOut(ctx, err)
		}
	}
	if len(pages) > 0 {
		r.filter.After = pages[len(pages)-1].Cursor
		return pages, true, nil
	}
	return nil, true, r.endure(ctx, err)
}

// findsLaterBlock keeps a node that lacks a stopped consumer's last blocks from ending the pages early. If those
// blocks cannot be verified, reading them then fails.
func (r *eventReader) findsLaterBlock(ctx context.Context) (bool, error) {
	l := r.ledger
	if l.domain.Ledger == chain.ProviderID || l.isLive() {
		return false, nil
	}
	hadAskedAll := r.hasAskedAll
	if !hadAskedAll {
		seen := l.Seen()
		_, _ = l.Newest(ctx) // It raises what has been seen, if it can.
		r.hasAskedAll = l.Seen() > seen
	}
	newest := l.seen.newest.Load()
	if newest == nil || newest.Header.Height <= r.last && !l.IsFollowed(ctx, &newest.Header) {
		return false, nil
	}
	if hadAskedAll {
		// To a wrong clock a running ledger seems stopped, and always has a later block.
		lineage, err := askUnlessItRuns(ctx, l, Lineage{}, l.Lineage)
		if err != nil {
			return false, fmt.Errorf("%v has blocks after %d but no recent one, and only the provider can say whether it still runs: %w", l, r.last, err)
		}
		if lineage.State != provider.StateRetired {
			return false, nil
		}
	}
	r.last = max(r.last+1, newest.Header.Height)
	return true, nil
}

// endure returns the error that ends the reader, after a read that brought nothing. For a follower, an outage is only a wait.
func (r *eventReader) endure(ctx context.Context, err error) error {
	failure, unserved := errors.AsType[*NodeError](err)
	switch {
	case connect.CodeOf(err) == connect.CodeOutOfRange && (!r.filter.Follow || !unserved || !failure.mayBeKept()):
		return fmt.Errorf("%w: %w", ErrPruned, err)
	case r.successor != nil:
		err = r.unreadable(r.successor, err)
	}
	if !r.filter.Follow || errors.Is(err, ErrCheckpointTooOld) {
		return err
	}
	return r.pause(ctx, err)
}

func (r *eventReader) read(ctx context.Context, isFinal bool) ([]EventPage, error) {
	// Without an account every transaction matches, so every memo is needed.
	span := BlockRange{From: r.filter.After.Height, Results: true, Body: r.filter.Account.IsZero(), Wait: followWait}
	if r.successor != nil {
		span.Count = int(r.last - span.From + 1)
	}
	fetch := r.ledger.Blocks
	if isFinal || span.From <= r.ledger.Seen() {
		fetch = r.ledger.finalBlocks
	}
	blocks, err := fetch(ctx, span)
	if err != nil {
		return nil, err
	}
	return r.ledger.pagesOf(ctx, blocks, &r.filter)
}
