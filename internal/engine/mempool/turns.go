package mempool

import (
	"cmp"
	"slices"
)

// fewEntries is room of which the last quarter, which long lanes share, holds no entry.
const fewEntries = 4

// Take removes up to room bytes from the line. The owners take turns in what it returns, since a
// block may also run out of work.
//
// If not all fit, the shortest lanes go whole, within three quarters of the room, and the others share
// the rest evenly. So one owner's burst drains without holding up the others.
func (q *Line) Take(room int) []*Entry {
	if room <= 0 || q.bytes == 0 {
		return nil
	}
	t := turns{line: q.entries, room: room, taken: make([]*Entry, 0, min(len(q.entries), room/q.NextBytes()+1))}
	lanes := t.lanes()
	whole := len(lanes)
	if q.bytes > room {
		whole = sortWholeFirst(lanes, room, room < fewEntries*q.NextBytes())
	}
	t.take(lanes[:whole])
	t.take(lanes[whole:])
	q.entries, q.bytes = slices.DeleteFunc(q.entries, func(e *Entry) bool { return e == nil }), q.bytes-(room-t.room)
	return t.taken
}

// sortWholeFirst puts the shortest lanes first, and returns how many of them go whole.
func sortWholeFirst(lanes []lane, room int, isForFew bool) (whole int) {
	slices.SortFunc(lanes, func(a, b lane) int {
		// Not every lane gets a turn, so by bytes an entry that is a little larger than the others would never have one.
		if isForFew {
			return cmp.Or(cmp.Compare(a.count, b.count), cmp.Compare(a.first, b.first))
		}
		return cmp.Or(cmp.Compare(a.bytes, b.bytes), cmp.Compare(a.first, b.first))
	})
	for reserved := 0; whole < len(lanes) && reserved+lanes[whole].bytes <= room/4*3; whole++ {
		reserved += lanes[whole].bytes
	}
	return whole
}

// A lane is one owner's entries in a line. first and last are places there.
type lane struct {
	first, last, count int32
	bytes              int
	// served is the weight that has been taken.
	served int
}

// turns is one Take.
type turns struct {
	// line has nil in place of an entry that is taken. next has, for each place, the next one of its lane.
	line  []*Entry
	next  []int32
	room  int
	taken []*Entry
}

// lanes numbers each lane on its share for a moment, which spares looking an owner up for each entry.
func (t *turns) lanes() (lanes []lane) {
	t.next = make([]int32, len(t.line))
	for i, e := range t.line {
		place := int32(i)
		if e.lane.lane == 0 {
			lanes = append(lanes, lane{first: place, last: place})
			e.lane.lane = int32(len(lanes))
		}
		l := &lanes[e.lane.lane-1]
		t.next[l.last] = place
		l.last, l.count, l.bytes = place, l.count+1, l.bytes+int(e.size)
	}
	for _, l := range lanes {
		t.line[l.first].lane.lane = 0
	}
	return lanes
}

// take gives each lane a turn, until the lanes are empty or their next do not fit.
// A turn is worth minWeight bytes, so large transactions get fewer.
func (t *turns) take(lanes []lane) {
	for allowed := minWeight; len(lanes) > 0; allowed += minWeight {
		open := lanes[:0]
		for _, l := range lanes {
			e := t.line[l.first]
			size := int(e.size)
			if size > t.room {
				continue
			}
			if served := l.served + max(size, minWeight); served <= allowed {
				t.taken, t.line[l.first], t.room = append(t.taken, e), nil, t.room-size
				l.first, l.count, l.served = t.next[l.first], l.count-1, served
			}
			if l.count > 0 {
				open = append(open, l)
			}
		}
		lanes = open
	}
}
