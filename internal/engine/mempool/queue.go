package mempool

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
)

// classes holds bytes of transactions, the fresh apart from the backlog.
type classes struct {
	fresh, backlog int
	// ofMembers is the part of both that was AdoptedFromMember.
	ofMembers int
}

func (c *classes) of(e *Entry) *int {
	if e.Backlog {
		return &c.backlog
	}
	return &c.fresh
}

func (c *classes) count(e *Entry, sign int) {
	*c.of(e) += sign * len(e.Raw)
	if e.Origin == AdoptedFromMember {
		c.ofMembers += sign * len(e.Raw)
	}
}

func (c *classes) total() int { return c.fresh + c.backlog }

// A Queue is ready entries that one reader of a pool has yet to use.
type Queue struct {
	Fresh, Backlog Line
	mark           uint64
}

// A Line is entries in their pool's order.
type Line struct {
	entries []*Entry
	bytes   int
}

// Fill adds the entries that have become ready since the last call.
func (q *Queue) Fill(pool *Pool) {
	var ready []*Entry
	ready, q.mark = pool.Since(q.mark)
	q.add(ready)
}

func (q *Queue) add(entries []*Entry) {
	for _, e := range entries {
		l := &q.Fresh
		if e.Backlog {
			l = &q.Backlog
		}
		l.entries, l.bytes = append(l.entries, e), l.bytes+len(e.Raw)
	}
}

// PutBack returns entries that were taken. It also drops all that have left the pool, and moves those that have aged.
func (q *Queue) PutBack(entries []*Entry) {
	entries = slices.DeleteFunc(slices.Concat(q.Backlog.entries, entries, q.Fresh.entries), (*Entry).Gone)
	slices.SortFunc(entries, func(a, b *Entry) int { return cmp.Compare(a.place, b.place) })
	q.Fresh, q.Backlog = Line{}, Line{}
	q.add(entries)
}

// Bytes returns the size of the queue's transactions.
func (q *Queue) Bytes() int { return q.Fresh.bytes + q.Backlog.bytes }

// HoldsFrom reports whether an entry that arrived by an uptime still waits.
func (q *Queue) HoldsFrom(at time.Duration) bool {
	return q.Fresh.holdsFrom(at) || q.Backlog.holdsFrom(at)
}

func (q *Line) holdsFrom(at time.Duration) bool {
	return len(q.entries) > 0 && q.entries[0].Arrived <= at
}

// Bytes returns the size of the line's transactions.
func (q *Line) Bytes() int { return q.bytes }

// BytesOf returns the size of some entries' transactions.
func BytesOf(entries []*Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Raw)
	}
	return bytes
}

// TxsOf returns some entries' transactions.
func TxsOf(entries []*Entry) []*chain.Tx {
	txs := make([]*chain.Tx, len(entries))
	for i, e := range entries {
		txs[i] = e.Tx
	}
	return txs
}

// NextBytes returns the size of the oldest transaction, or 0.
func (q *Line) NextBytes() int {
	if len(q.entries) == 0 {
		return 0
	}
	return len(q.entries[0].Raw)
}

// TakeOldest is TakeUrgent, but gives the first half of the room to the oldest entries. So however many owners come after
// an entry, its turn comes.
func (q *Line) TakeOldest(room int) []*Entry {
	if q.bytes <= room {
		return q.Take(room)
	}
	// A pass over a long line is made only for room that is worth it.
	if room < q.NextBytes() {
		return nil
	}
	var oldest []*Entry
	for half := room / 2; room > half && q.NextBytes() <= room; q.entries = q.entries[1:] {
		oldest, room, q.bytes = append(oldest, q.entries[0]), room-q.NextBytes(), q.bytes-q.NextBytes()
	}
	return append(oldest, q.TakeUrgent(room, RoundDown)...)
}

// OldestBetween gives every second place among taken entries to the oldest that has had none. So those keep their half of a
// block that runs out of work before it is full.
func OldestBetween(taken []*Entry) (ordered []*Entry) {
	oldest := slices.SortedFunc(slices.Values(taken), func(a, b *Entry) int { return cmp.Compare(a.place, b.place) })
	orders, isPlaced := [2][]*Entry{oldest, taken}, map[*Entry]bool{}
	for len(ordered) < len(taken) {
		order := &orders[len(ordered)%2]
		for isPlaced[(*order)[0]] {
			*order = (*order)[1:]
		}
		ordered, isPlaced[(*order)[0]] = append(ordered, (*order)[0]), true
	}
	return ordered
}
