package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/client/internal/standing"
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
// cursor may be that of any ledger of the line. Without one, a name starts with the predecessors that had it.
//
// Without Follow, it ends without an error only once it has given all that was saved before the call began. If
// nothing proves that, the last error matches ErrUnknownStanding.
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
	// name is what the caller asked for, unless that was an id.
	name string
	// askedID is that of the ledger on which Events was called.
	askedID chain.LedgerID
	// oneLedger is where a reader with OneLedger stops, if it may begin on an earlier one.
	oneLedger chain.LedgerID
	stay
}

// A stay is what a reader has learned of the ledger that it is on.
type stay struct {
	ledger *Ledger
	// inquiry began when the reader came. A follower's began when no node had the block at silentAt.
	inquiry  *standing.Inquiry
	silentAt uint64
	// fate is nil until one is proven. A reader of one ledger leaves it empty.
	fate *standing.Fate
	// last is a block that is known to be final. With isEnd, the reader needs none after it.
	last  uint64
	isEnd bool
	// isMarkChecked means that the block which the first cursor had read is known to stand.
	isMarkChecked bool
	// hasSought means that the reader has passed over the blocks before its period.
	hasSought bool
	// isPlaced means that the ledger is known to have reached a follower's first cursor.
	isPlaced bool
	// seemsBehind means that a follower's last read ended at a block that seems old.
	seemsBehind bool
}

func (r *eventReader) start(ctx context.Context, asked *Ledger) error {
	if r.filter.TrustIndex && r.filter.Account.IsZero() {
		return errors.New("an index finds the events of one account, so name one")
	}
	if r.askedID = asked.domain.Ledger; asked.byName {
		r.name = asked.name
	}
	for {
		l, err := asked.ledgerOf(ctx, r.filter.After)
		if err == nil && !r.filter.After.hasID() {
			r.oneLedger = l.domain.Ledger
			l, err = l.holderAt(ctx, r.filter.Since)
		}
		if err == nil {
			r.enter(l, r.filter.After)
			return nil
		}
		// Nothing has been read yet, so the name means its holder, as if the nodes had answered at first.
		if passed, ok := errors.AsType[*namePassed](err); ok {
			asked = passed.to
		} else if err := r.waitOut(ctx, err); err != nil {
			return err
		}
	}
}

// isOnItsOneLedger is false while a reader of one ledger is still on a predecessor that had the name.
func (r *eventReader) isOnItsOneLedger() bool {
	return r.filter.OneLedger && r.ledger.domain.Ledger >= r.oneLedger
}

// waitOut returns err, unless that is an outage and the reader a follower.
func (r *eventReader) waitOut(ctx context.Context, err error) error {
	if !r.filter.Follow || !IsOutage(err) {
		return err
	}
	return r.pause(ctx, err)
}

// pause spaces a follower's tries. cause is nil if there is only no new block.
func (r *eventReader) pause(ctx context.Context, cause error) error {
	if cause != nil && r.filter.Waiting != nil {
		r.filter.Waiting(cause)
	}
	if !sleep.For(ctx, nodes.RetryAfter) {
		return context.Cause(ctx)
	}
	return nil
}

// ledgerOf returns the ledger that a cursor is on.
func (l *Ledger) ledgerOf(ctx context.Context, cursor Cursor) (*Ledger, error) {
	switch {
	case !cursor.hasID() && !cursor.isStart():
		return nil, fmt.Errorf("cursor %v has no ledger's id, so it may be another ledger's; if it is from %v, go on from %[1]v@%[3]d", cursor, l, l.domain.Ledger)
	case !cursor.hasID():
		return l, l.ready(ctx)
	case cursor.Ledger != l.domain.Ledger:
		return l.relative(ctx, cursor)
	}
	return l, l.checkUsable()
}

// relative returns the ledger of a cursor, if it is of the same line.
func (l *Ledger) relative(ctx context.Context, cursor Cursor) (*Ledger, error) {
	other, err := l.client.LedgerByID(ctx, cursor.Ledger)
	if err != nil {
		return nil, err
	}
	own, ownErr := l.currency(ctx)
	others, otherErr := other.currency(ctx)
	switch {
	case ownErr != nil || otherErr != nil:
		return nil, cmp.Or(ownErr, otherErr)
	case own != others:
		return nil, fmt.Errorf("cursor %v is from %v, and %v has another currency; ask for ledger %d, or start afresh from 0:0", cursor, other, l, cursor.Ledger)
	}
	return other, l.client.checkUnpinned(other, l.domain.Ledger)
}

// checkUnpinned keeps a reader that names a node from going past that node's ledger.
func (c *Client) checkUnpinned(next *Ledger, served chain.LedgerID) error {
	if c.options.Node == "" || next.domain.Ledger <= served {
		return nil
	}
	return fmt.Errorf("the next events are on %v, which the node at %s does not serve; ask without naming a node", next, api.ShowURL(c.options.Node))
}

// precedesPinned reports whether a ledger is a predecessor of the one that a named node serves. Only other nodes have
// its blocks, and the caller's trust in an index does not extend to them.
func (r *eventReader) precedesPinned(l *Ledger) bool {
	return l.client.options.Node != "" && l.domain.Ledger < r.askedID
}

// enter moves to a place on a ledger.
func (r *eventReader) enter(l *Ledger, after Cursor) {
	if r.precedesPinned(l) {
		l = l.everywhere()
	}
	r.filter.After = cursorOn(l.domain.Ledger, max(after.Height, 1), after.Index)
	if !after.isStart() {
		r.filter.After.Mark = after.Mark
	}
	if r.stay = (stay{ledger: l}); !r.filter.Follow {
		r.inquiry = l.tracker.Inquire()
	}
}

// next returns the next pages, which may be none, and whether any can follow.
func (r *eventReader) next(ctx context.Context) (_ []EventPage, more bool, _ error) {
	if err := cmp.Or(r.ledger.checkUsable(), r.findEnd(ctx)); err != nil {
		return nil, true, r.waitOut(ctx, err)
	}
	if r.isEnd && r.filter.After.Height > r.last {
		if err := r.checkMark(ctx); err != nil {
			return nil, true, r.waitOut(ctx, err)
		}
		return r.leave(ctx)
	}
	if err := r.seek(ctx); err != nil {
		return nil, true, r.waitOut(ctx, err)
	}
	pages, unread := r.read(ctx)
	if ctx.Err() != nil {
		return nil, false, context.Cause(ctx)
	}
	// This comes between reading and yielding, since a slow caller may have let a takeover pass.
	if err := r.checkFate(ctx); err != nil {
		return nil, true, r.waitOut(ctx, err)
	}
	if len(pages) == 0 {
		return nil, true, r.endure(ctx, unread)
	}
	if last, hasEnded := r.fate.Last(); hasEnded {
		pages = slices.DeleteFunc(pages, func(page EventPage) bool { return page.Cursor.isPast(last) })
	}
	if err := r.checkChain(pages); err != nil {
		return nil, false, err
	}
	if over := slices.IndexFunc(pages, func(page EventPage) bool { return r.filter.isOverAt(page.Time) }); over >= 0 {
		return pages[:over], false, r.checkStillNamed(ctx)
	}
	if len(pages) > 0 {
		r.filter.After = pages[len(pages)-1].Cursor
	}
	return pages, true, nil
}

// leave goes on to the ledger's successor, or ends the pages.
func (r *eventReader) leave(ctx context.Context) (_ []EventPage, more bool, _ error) {
	successor := r.fate.Successor
	switch {
	case r.isOnItsOneLedger() && r.ledger.byName:
		return nil, false, r.checkStillNamed(ctx)
	case successor == nil:
		if err := r.checkName(); err != nil || !r.filter.Follow {
			return nil, false, err
		}
		// A successor may yet launch.
		return nil, true, cmp.Or(r.pause(ctx, nil), r.waitOut(ctx, r.checkFate(ctx)))
	}
	next := r.ledger.client.Open(successor.Name, successor.ID, successor.Slot)
	if err := next.client.checkUnpinned(next, r.askedID); err != nil {
		return nil, false, err
	}
	if successor.ID == r.oneLedger && r.filter.OneLedger {
		next.named()
	}
	r.enter(next, Cursor{})
	// This page lets the caller store that the predecessor is done with, whose nodes will not run for ever.
	return []EventPage{{Cursor: r.filter.After}}, true, nil
}

// checkStillNamed is for a reader of one ledger, which has not asked the provider before its end.
func (r *eventReader) checkStillNamed(ctx context.Context) error {
	if !r.isOnItsOneLedger() || !r.ledger.byName || r.filter.Follow {
		return nil
	}
	fate, err := r.inquiry.Fate(ctx)
	return cmp.Or(err, r.ledger.checkNameBy(&fate))
}

// checkName fails if the name that the caller asked for has passed to a ledger that is no successor.
func (r *eventReader) checkName() error {
	if holder, hasPassed := r.fate.NameHolder(); hasPassed && r.fate.Successor == nil && r.name == r.ledger.name {
		return fmt.Errorf("%v is retired, and its name has passed to ledger %d, which has another currency; to read that one, start afresh from 0:0", r.ledger, holder.ID)
	}
	return nil
}

// endure returns the error that ends the reader, after a read that brought nothing. For a follower, an outage is only a wait.
func (r *eventReader) endure(ctx context.Context, err error) error {
	switch {
	case r.isEnd && r.filter.After.Height > r.last:
		// The ledger has turned out to end before the block that was missed.
		return nil
	case connect.CodeOf(err) == connect.CodeOutOfRange && (!r.filter.Follow || !nodes.MayBeKept(err)):
		return fmt.Errorf("%w: %w", ErrPruned, err)
	case r.fate.Successor != nil && err != nil:
		err = r.unreadable(err)
	}
	if passed := r.checkName(); passed != nil || !r.filter.Follow {
		return cmp.Or(passed, err)
	}
	if err == nil {
		err = r.checkSilence(ctx)
	}
	return r.pause(ctx, err)
}

func (r *eventReader) unreadable(cause error) error {
	return fmt.Errorf("%v has been taken over, and its last events, from %v, cannot be read: %w; its successor's start at 0:0@%d",
		r.ledger, r.filter.After, cause, r.fate.Successor.ID)
}

func (r *eventReader) read(ctx context.Context) ([]EventPage, error) {
	if r.filter.TrustIndex && r.filter.After.Height < r.last && !r.precedesPinned(r.ledger) {
		return r.readIndexed(ctx)
	}
	// Without an account every transaction matches, so every memo is needed.
	span := BlockRange{From: r.filter.After.Height, Results: true, Body: r.filter.Account.IsZero() || r.filter.Sent, Wait: followWait}
	if r.isEnd {
		span.Count = int(min(r.last-span.From+1, api.MaxPageBlocks))
	}
	if r.seemsBehind && !r.isEnd && span.From >= r.ledger.Seen() {
		// Only a later header shows that a short page leaves blocks out.
		r.glimpseNewest(ctx)
	}
	fetch := r.ledger.verifier.Blocks
	if span.From <= max(r.last, r.ledger.Seen()) {
		fetch = r.ledger.verifier.FinalBlocks
	}
	blocks, err := fetch(ctx, span)
	r.seemsBehind = r.filter.Follow && len(blocks) > 0 && !r.ledger.client.verifier.SeemsRecent(blocks[len(blocks)-1].Header.Time)
	if err != nil {
		return nil, err
	}
	return r.ledger.pagesOf(ctx, blocks, &r.filter)
}
