// Package hashtable finds things that lie elsewhere, by their hashes. Unlike a map, it can fetch many slots from memory at once.
package hashtable

import (
	"hash/maphash"
	"iter"
)

// A Table maps hashes other than 0 to places. It holds no pointer for the collector to follow, and never
// removes one entry: it is emptied whole. The zero value is empty.
type Table struct {
	// slots has linear probing, and is at most three quarters full. A slot is 0, or has a hash in its
	// upper half and a place in the lower. So looking for what is absent reads only slots.
	slots []uint64
	count int
}

// The seed is secret, so nobody can choose keys that crowd one slot.
var seed = maphash.MakeSeed()

// Hash returns that of a key.
func Hash(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) | 1 }

// Len counts the places.
func (t *Table) Len() int { return t.count }

// home returns the first slot to try for a hash.
func (t *Table) home(hash uint32) int { return int(uint64(hash) * uint64(len(t.slots)) >> 32) }

// Candidates yields the places of all entries that have a hash.
func (t *Table) Candidates(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := t.home(hash); t.count > 0 && t.slots[i] != 0; i = (i + 1) & (len(t.slots) - 1) {
			if uint32(t.slots[i]>>32) == hash && !yield(uint32(t.slots[i])) {
				return
			}
		}
	}
}

// Prefetch reads the slot at which a search for a hash starts. Its lower half is a place, unless it is 0.
func (t *Table) Prefetch(hash uint32) uint64 {
	if len(t.slots) == 0 {
		return 0
	}
	return t.slots[t.home(hash)]
}

// Add takes a place whatever others have its hash.
func (t *Table) Add(hash, place uint32) {
	if 4*t.count >= 3*len(t.slots) {
		t.grow()
	}
	t.count++
	t.put(uint64(hash)<<32 | uint64(place))
}

func (t *Table) put(slot uint64) {
	i := t.home(uint32(slot >> 32))
	for t.slots[i] != 0 {
		i = (i + 1) & (len(t.slots) - 1)
	}
	t.slots[i] = slot
}

func (t *Table) grow() {
	old := t.slots
	t.slots = make([]uint64, max(2*len(old), 8))
	for _, slot := range old {
		if slot != 0 {
			t.put(slot)
		}
	}
}

// Empty keeps the memory, unless it was mostly unused.
func (t *Table) Empty() {
	if t.count < len(t.slots)/8 {
		t.slots = nil
	}
	clear(t.slots)
	t.count = 0
}
