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

// TakeUrgent is Take, but if not all fit, it gives up to half of the room to the urgent entries that expire first.
// That half is rounded down. A thin link's parts hold only an entry or two, and the others would have none.
func (q *Line) TakeUrgent(room int) []*Entry {
	if q.bytes <= room {
		return q.Take(room)
	}
	var urgent []*Entry
	for _, e := range q.entries {
		if e.isUrgent {
			urgent = append(urgent, e)
		}
	}
	slices.SortStableFunc(urgent, func(a, b *Entry) int { return cmp.Compare(a.deadline, b.deadline) })
	first := map[*Entry]bool{}
	for half := room / 2; len(first) < len(urgent) && len(urgent[len(first)].Raw) <= room-half; {
		e := urgent[len(first)]
		first[e], room, q.bytes = true, room-len(e.Raw), q.bytes-len(e.Raw)
	}
	q.entries = slices.DeleteFunc(q.entries, func(e *Entry) bool { return first[e] })
	return append(urgent[:len(first)], q.Take(room)...)
}
