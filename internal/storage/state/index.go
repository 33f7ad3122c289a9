package state

import (
	"hash/maphash"
	"iter"
	"slices"
)

// An index is a hash table from keys to numbers other than 0. It holds only a tag of each key, so
// the caller tells apart the keys that share one. The zero value is empty.
//
// An entry lies in the first free slot from its home on. Homes are in the order of the tags, so
// growing is one pass through memory that needs no key.
type index struct {
	slots      []slot
	entries    int
	prefetched uint32
}

type slot struct{ tag, number uint32 }

// The seed is secret, so nobody can choose keys that crowd one home.
var tagSeed = maphash.MakeSeed()

func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(tagSeed, key)) }

// indexOf returns an index that is half full of the slots that are in use.
func indexOf(slots []slot) index {
	const leastSlots = 64
	entries := 0
	for _, s := range slots {
		entries += count(s.number != 0)
	}
	x := index{slots: make([]slot, 2*entries+leastSlots), entries: entries}
	onHugePages(x.slots)
	for batch := range slices.Chunk(slots, batchWidth) {
		for _, s := range batch {
			x.prefetch(s.tag)
		}
		for _, s := range batch {
			if s.number != 0 {
				x.slots[x.find(s.tag, 0)] = s
			}
		}
	}
	return x
}

func (x *index) home(tag uint32) int { return int(uint64(tag) * uint64(len(x.slots)) >> 32) }

func (x *index) after(at int) int {
	if at+1 == len(x.slots) {
		return 0
	}
	return at + 1
}

// candidates yields the number of every entry that has a tag.
func (x *index) candidates(tag uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for at := x.home(tag); at < len(x.slots) && x.slots[at].number != 0; at = x.after(at) {
			if x.slots[at].tag == tag && !yield(x.slots[at].number) {
				return
			}
		}
	}
}

// first returns the first of the candidates, or 0.
func (x *index) first(tag uint32) uint32 {
	for number := range x.candidates(tag) {
		return number
	}
	return 0
}

func (x *index) prefetch(tag uint32) {
	if at := x.home(tag); at < len(x.slots) {
		x.prefetched += x.slots[at].tag
	}
}

// find returns the slot of an entry that is there, or for the number 0 the first free one.
func (x *index) find(tag, number uint32) int {
	at := x.home(tag)
	for x.slots[at].number != number {
		at = x.after(at)
	}
	return at
}

// replace changes the number of an entry. From 0 it adds the entry, and to 0 it removes it.
func (x *index) replace(tag, from, to uint32) {
	switch {
	case from == to:
	case from == 0:
		if 4*x.entries >= 3*len(x.slots) {
			*x = indexOf(x.slots)
		}
		x.slots[x.find(tag, 0)] = slot{tag, to}
		x.entries++
	case to == 0:
		x.vacate(x.find(tag, from))
		x.entries--
	default:
		x.slots[x.find(tag, from)].number = to
	}
}

// vacate frees a slot, and moves back the entries that the gap would cut off from their homes.
func (x *index) vacate(gap int) {
	distance := func(from, to int) int { return to - from + count(to < from)*len(x.slots) }
	for at := x.after(gap); x.slots[at].number != 0; at = x.after(at) {
		if distance(x.home(x.slots[at].tag), at) >= distance(gap, at) {
			x.slots[gap], gap = x.slots[at], at
		}
	}
	x.slots[gap] = slot{}
}

// reset empties the index. It keeps its room, unless one burst has left it with far too much.
func (x *index) reset() {
	const alwaysKept = 1 << 16
	if len(x.slots) > max(alwaysKept, 16*x.entries) {
		x.slots = nil
	}
	clear(x.slots)
	x.entries = 0
}
