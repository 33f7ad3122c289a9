package cli

import (
	"time"

	"harbor/chain"
	"harbor/client"
)

const (
	// progressKind marks a line of `events` that has only a place.
	progressKind = "reader:progress"
	// progressEvery is well under the four minutes of blocks that every node keeps.
	progressEvery = chain.Minute
)

// A quietSpell is the blocks that a reader has verified since it last printed a cursor. A script can only
// resume from a printed one, and nodes prune the blocks at an old one.
type quietSpell struct {
	since  chain.Time
	newest client.EventPage
}

func (q *quietSpell) pass(page client.EventPage) {
	if page.Time == 0 {
		return
	}
	if q.newest = page; q.since == 0 || len(page.Events) > 0 {
		q.since = page.Time
	}
}

// isCaughtUp keeps a reader of a long past from printing a line for each minute of it.
func (q *quietSpell) isCaughtUp() bool { return time.Since(q.newest.Time.Std()) < progressEvery.Std() }

// end returns a line with the newest cursor, unless the last that was printed is still young.
func (q *quietSpell) end() []client.Event {
	page := q.newest
	if page.Time.Since(q.since) < progressEvery {
		return nil
	}
	q.since = page.Time
	return []client.Event{{Cursor: page.Cursor, Ledger: page.Cursor.Ledger, Height: page.Cursor.Height - 1, Time: page.Time, Event: chain.Event{Kind: progressKind}}}
}
