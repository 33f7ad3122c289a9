package verdict

import (
	"cmp"
	"slices"

	"harbor/chain"
	"harbor/internal/lab/witness/record"
)

// statusesAreTrue holds each final status against the history, so no two of them can differ either.
func (e *Evidence) statusesAreTrue(f *finding) {
	for _, c := range e.claims {
		if !record.IsFinal(c.status) {
			continue
		}
		f.saw(c.status)
		truth := record.Expired
		if result := c.ledger.outcome(c.id); result != nil {
			truth = statusOf(result.Failure)
		}
		f.require(c.status == truth, "%v called %v %s, but the blocks say %s", c.source, c.id, c.status, truth)
		if c.status == record.Expired {
			// Only a final block past the expiry makes it so, and no block is from the future.
			latest := min(wallTime(c.end).Add(c.ledger.genesis.Settings.ClockAllowance), c.ledger.timeAt(c.ledger.height()))
			f.require(c.id.Expiry() < latest, "%v called %v expired before any block could be past its expiry", c.source, c.id)
		}
	}
}

// mayHaveForgotten reports whether the node could have lost data between two of its answers.
func (e *Evidence) mayHaveForgotten(earlier, later source) bool {
	return e.setup.MayLoseData || slices.ContainsFunc(e.notesOf(record.NoteDataLost), func(n note) bool {
		return n.Validator == later.Validator && n.end >= earlier.start && n.start <= later.end
	})
}

// showsCaughtUp reports whether the answer is one that only a node that has caught up may give. One that
// is behind accepts just the transactions that it finds in its blocks.
func (h heightClaim) showsCaughtUp() bool {
	return h.caughtUp || slices.ContainsFunc(h.accepted, func(id chain.TxID) bool {
		place, saved := h.ledger.places[id]
		return !saved || place.height > h.height
	})
}

// noGoingBack requires that a node which kept its disk keeps its final statuses however it crashes, and
// has its height back when it shows that it has caught up.
// Only an answer that had arrived before a question left can be gone back on.
func (e *Evidence) noGoingBack(f *finding) {
	goesBack := func(earlier, later source, what string) {
		if e.mayHaveForgotten(earlier, later) {
			f.saw("steps back that a lost disk may explain")
		} else {
			f.require(false, "%v went back on %s, which it gave at %v", later, what, wallTime(earlier.end))
		}
	}
	type question struct {
		record.Node
		id chain.TxID
	}
	finals := map[question]claim{}
	for _, c := range e.claims {
		if final, ok := finals[question{c.Node, c.id}]; ok && final.end < c.start {
			f.saw("statuses asked again")
			if c.status != final.status {
				goesBack(final.source, c.source, final.status+" for "+c.id.String()+", to "+c.status)
			}
		}
		if record.IsFinal(c.status) {
			finals[question{c.Node, c.id}] = c
		}
	}
	// Each node's claims that were higher than all before, in order.
	peaks := map[record.Node][]heightClaim{}
	for _, h := range e.heights {
		f.saw("heights")
		own := peaks[h.Node]
		if len(own) == 0 || h.height > own[len(own)-1].height {
			peaks[h.Node] = append(own, h)
		}
		for _, peak := range slices.Backward(own) {
			if peak.end >= h.start {
				continue
			}
			if h.height < peak.height && h.showsCaughtUp() {
				goesBack(peak.source, h.source, "its height")
			} else if h.height < peak.height {
				f.saw("lower heights while catching up")
			}
			break
		}
	}
}

func (e *Evidence) freshReads(f *finding) {
	for _, r := range e.reads {
		f.saw("reads")
		f.require(r.height >= r.minHeight, "%v answered from height %d, below %d", r.source, r.height, r.minHeight)
		f.require(r.height <= r.ledger.height() && r.time == r.ledger.timeAt(r.height),
			"%v answered from a block %d at %v, which is not in the history", r.source, r.height, r.time)
	}
}

func compareCursors(a, b record.Cursor) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Index, b.Index))
}

// eventsOnce requires that each message holds just the account's events from the last cursor to its own.
func (e *Evidence) eventsOnce(f *finding) {
	type feed struct {
		ledger  *ledger
		account string
	}
	feeds := map[feed][]placedEvent{}
	for _, s := range e.streams {
		key, after := feed{s.ledger, s.account}, s.after
		if _, ok := feeds[key]; !ok {
			account, err := chain.ParseAddress(s.account)
			f.require(err == nil, "the record asks for the events of %q", s.account)
			feeds[key] = s.ledger.eventsOf(account)
		}
		for _, page := range s.pages {
			f.saw("messages")
			var got, want []chain.Event
			for _, placed := range page.Events {
				f.saw("events")
				got = append(got, chain.Event(placed.Event))
			}
			for _, placed := range feeds[key] {
				if compareCursors(placed.cursor, after) > 0 && compareCursors(placed.cursor, page.Cursor) <= 0 {
					want = append(want, placed.Event)
				}
			}
			f.require(compareCursors(page.Cursor, after) >= 0, "%v moved the cursor back from %v to %v", s.source, after, page.Cursor)
			f.require(slices.Equal(got, want), "%v gave other events from %v to %v than the blocks hold", s.source, after, page.Cursor)
			after = page.Cursor
		}
	}
}

type placedEvent struct {
	chain.Event
	// cursor is the one that follows the event.
	cursor record.Cursor
}

func (l *ledger) eventsOf(account chain.Address) (placed []placedEvent) {
	for _, b := range l.blocks {
		for index, event := range b.events() {
			if event.From == account || event.To == account {
				placed = append(placed, placedEvent{event, record.Cursor{Height: b.Height, Index: uint32(index + 1)}})
			}
		}
	}
	return placed
}
