package blockstore

import "math/rand/v2"

// places finds accounts in a list by their first eight bytes. Where those mislead, an account is listed
// again. It is a table with linear probing, at most half full, and a fifth the size of a map: every block
// finds it cold.
type places struct {
	// slots holds 0, or a place in the list plus one.
	slots []uint32
	// starts has the first bytes of each account in the list.
	starts []uint64
}

// slotFactor is secret, so that nobody can choose addresses that crowd one slot.
var slotFactor = rand.Uint64() | 1

// reset keeps the room, unless a larger block than the last has left far too much.
func (p *places) reset() {
	if len(p.slots) > 16*len(p.starts) {
		*p = places{}
	}
	clear(p.slots)
	p.starts = p.starts[:0]
}

// slotOf returns the slot that has a start, or is free for it.
func (p *places) slotOf(start uint64) *uint32 {
	for i := int(start * slotFactor >> 32 * uint64(len(p.slots)) >> 32); ; i = (i + 1) & (len(p.slots) - 1) {
		if slot := &p.slots[i]; *slot == 0 || p.starts[*slot-1] == start {
			return slot
		}
	}
}

func (p *places) grow() {
	p.slots = make([]uint32, max(2*len(p.slots), 16))
	for place, start := range p.starts {
		*p.slotOf(start) = uint32(place + 1)
	}
}

// placeOf returns the place of an account in a list, at whose end it goes if it is new.
func placeOf[T comparable](p *places, list *[]T, account T, start uint64) int {
	if 2*len(p.starts) >= len(p.slots) {
		p.grow()
	}
	slot := p.slotOf(start)
	if *slot == 0 || (*list)[*slot-1] != account {
		*list, p.starts = append(*list, account), append(p.starts, start)
		*slot = uint32(len(*list))
	}
	return int(*slot - 1)
}
