package mempool

import (
	"cmp"
	"slices"

	"harbor/chain"
)

// urgentLife is half of a client's usual lifetime. A transaction with less to live gives way to no other: an entry node
// does not hold it back as a backlog, and a leader takes it first. Far nodes' offers come last, and would otherwise miss every full block.
const urgentLife = chain.MaxTxLifetime / 4

// grade brings a ready entry's class up to the time of the newest block. Its predecessor must have been graded. No entry
// is more urgent than that one, nor in another class, which keeps a chain in order.
func (p *Pool) grade(e *Entry) {
	e.deadline = e.Guard.Expiry
	before := p.predecessorOf(e)
	if before != nil {
		e.deadline = max(e.deadline, before.deadline)
	}
	e.isUrgent = e.deadline < p.now.Add(urgentLife)
	if before != nil {
		e.Backlog = before.Backlog
	}
}

// regrade follows a block. A backlog stays one until then, so that it has passed the door as such.
func (p *Pool) regrade(e *Entry) {
	p.byClass.count(e, -1)
	if p.grade(e); e.isUrgent && p.isOfClients() && p.predecessorOf(e) == nil {
		e.Backlog = false
	}
	p.byClass.count(e, +1)
}

// A Lot is a number from 0 to 1, and says whether a share that is too small for an entry is rounded up to it.
//
// A thin link's blocks hold only one or two large entries. Always to round up would starve those outside the share, and
// always to round down those within it. Lots that are spread evenly over the blocks keep the share on average.
type Lot float64

// RoundDown is the lot that never rounds up.
const RoundDown Lot = 1

// Admits reports whether a share is rounded up to a lump. The chance of that is the share divided by the lump.
func (l Lot) Admits(lump, share int) bool { return float64(l)*float64(lump) <= float64(share) }

// TakeUrgent is Take, but if not all fit, it gives up to half of the room to the urgent entries that expire first.
// If the first alone is larger than that, it may leave room for no other, and so goes first with half of the lots.
func (q *Line) TakeUrgent(room int, lot Lot) []*Entry {
	if q.bytes <= room {
		return q.Take(room)
	}
	var urgent []*Entry
	for _, e := range q.entries {
		if e.isUrgent {
			urgent = append(urgent, e)
		}
	}
	if len(urgent) == 0 {
		return q.Take(room)
	}
	slices.SortStableFunc(urgent, func(a, b *Entry) int { return cmp.Compare(a.deadline, b.deadline) })
	first := map[*Entry]bool{}
	others := room / 2
	if len(urgent[0].Raw) > room-others && lot.Admits(room, others) {
		others = max(room-len(urgent[0].Raw), 0)
	}
	for len(first) < len(urgent) && len(urgent[len(first)].Raw) <= room-others {
		e := urgent[len(first)]
		first[e], room, q.bytes = true, room-len(e.Raw), q.bytes-len(e.Raw)
	}
	q.entries = slices.DeleteFunc(q.entries, func(e *Entry) bool { return first[e] })
	return append(urgent[:len(first)], q.Take(room)...)
}
