package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"harbor/chain"
	"harbor/internal/sleep"
)

// followWait is how long one node is given to bring the next block, before another is asked.
const followWait = 2 * time.Second

// ErrPruned means that the nodes that were asked do not hold the blocks at a cursor.
var ErrPruned = errors.New("the events at that cursor are gone from the nodes that were asked")

// A Cursor is a place in a ledger's events: after every earlier block, and after the first Index
// events of the block at Height. The zero Cursor is before all. Its text form is like "12:3".
type Cursor struct {
	Height uint64
	Index  uint32
}

func (c Cursor) String() string { return fmt.Sprintf("%d:%d", c.Height, c.Index) }

// MarshalText writes the cursor as "height:index".
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads "height:index".
func (c *Cursor) UnmarshalText(text []byte) error {
	left, right, _ := strings.Cut(string(text), ":")
	height, heightErr := strconv.ParseUint(left, 10, 64)
	index, indexErr := strconv.ParseUint(right, 10, 32)
	if heightErr != nil || indexErr != nil {
		return fmt.Errorf("%.40q is not a cursor such as 12:3; copy one from an event", text)
	}
	*c = Cursor{height, uint32(index)}
	return nil
}

// An Event is a proven event and its place.
type Event struct {
	// Cursor resumes after this event.
	Cursor Cursor     `json:"cursor"`
	Height uint64     `json:"height"`
	Time   chain.Time `json:"time"`
	// Tx is zero if no transaction caused the event, as with a payout.
	Tx chain.TxID `json:"id,omitzero"`
	chain.Event
}

// An EventPage is the next events, and how far the reader has got even if there were none.
type EventPage struct {
	Events []Event
	// Cursor resumes after the page. Store it together with the events' effects, and each event
	// takes effect exactly once.
	Cursor Cursor
}

// An EventFilter chooses events.
type EventFilter struct {
	After Cursor
	// Account, unless zero, keeps only events from or to it.
	Account chain.Address
	// Follow goes on with new blocks, through any outage, until the context ends.
	Follow bool
}

// Events yields a page for each block, in order, and ends after any error. It reads all of each
// block's results and filters them here, since only that proves that none was left out.
func (l *Ledger) Events(ctx context.Context, filter EventFilter) iter.Seq2[EventPage, error] {
	return func(yield func(EventPage, error) bool) {
		newest, err := l.Header(ctx, 0)
		if err != nil {
			yield(EventPage{}, err)
			return
		}
		for height := max(filter.After.Height, 1); filter.Follow || height <= newest.Header.Height; {
			blocks, err := l.eventBlocks(ctx, height, filter.Follow)
			if err != nil {
				yield(EventPage{}, err)
				return
			}
			for _, block := range blocks {
				page, err := filter.apply(block)
				if !yield(page, err) || err != nil {
					return
				}
				height++
			}
		}
	}
}

// eventBlocks returns the next blocks. For a follower, an outage is only an empty page.
func (l *Ledger) eventBlocks(ctx context.Context, height uint64, follow bool) (blocks []*Block, err error) {
	span := BlockRange{From: height, Results: true, Wait: followWait}
	if follow && height > l.Seen() {
		blocks, err = l.Blocks(ctx, span)
	} else {
		blocks, err = l.finalBlocks(ctx, span)
	}
	switch {
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return nil, fmt.Errorf("%w: %w", ErrPruned, err)
	case !follow || len(blocks) > 0 || errors.Is(err, ErrCheckpointTooOld):
		return blocks, err
	case !sleep.For(ctx, retryAfter):
		return nil, context.Cause(ctx)
	}
	return nil, nil
}

func (f *EventFilter) apply(block *Block) (EventPage, error) {
	header := &block.Header
	page, place := EventPage{Cursor: Cursor{Height: header.Height + 1}}, Cursor{Height: header.Height}
	// Most blocks do not mention the account, and need no decoding.
	mentions := func(result []byte) bool { return bytes.Contains(result, f.Account[:]) }
	if !f.Account.IsZero() && !slices.ContainsFunc(block.Results, mentions) {
		return page, nil
	}
	for index := range block.Results {
		result, err := block.Result(index)
		if err != nil {
			return EventPage{}, err
		}
		for _, event := range result.Events {
			place.Index++
			isNew := place.Height > f.After.Height || place.Index > f.After.Index
			if isNew && (f.Account.IsZero() || event.From == f.Account || event.To == f.Account) {
				page.Events = append(page.Events, Event{place, header.Height, header.Time, result.Tx, event})
			}
		}
	}
	return page, nil
}
