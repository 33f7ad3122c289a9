package ledger

import "iter"

// A hashTable finds the places of things that lie elsewhere, by hashes other than 0. It holds no pointer for the collector to follow, and never
// removes one entry: it is emptied whole.
type hashTable struct {
	// slots has linear probing, and is at most three quarters full. A slot is 0, or has a hash in its
	// upper half and a place in the lower. So looking for what is absent reads only slots.
	slots []uint64
	count int
}

// home returns the first slot to try for a hash.
func (t *hashTable) home(hash uint32) int { return int(uint64(hash) * uint64(len(t.slots)) >> 32) }

// candidates yields the places of all entries that have a hash.
func (t *hashTable) candidates(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := t.home(hash); t.count > 0 && t.slots[i] != 0; i = (i + 1) & (len(t.slots) - 1) {
			if uint32(t.slots[i]>>32) == hash && !yield(uint32(t.slots[i])) {
				return
			}
		}
	}
}

// prefetch reads the slot at which a search for a hash starts.
func (t *hashTable) prefetch(hash uint32) uint64 {
	if len(t.slots) == 0 {
		return 0
	}
	return t.slots[t.home(hash)]
}

func (t *hashTable) add(hash, place uint32) {
	if 4*t.count >= 3*len(t.slots) {
		t.grow()
	}
	t.count++
	t.put(uint64(hash)<<32 | uint64(place))
}

func (t *hashTable) put(slot uint64) {
	i := t.home(uint32(slot >> 32))
	for t.slots[i] != 0 {
		i = (i + 1) & (len(t.slots) - 1)
	}
	t.slots[i] = slot
}

func (t *hashTable) grow() {
	old := t.slots
	t.slots = make([]uint64, max(2*len(old), 8))
	for _, slot := range old {
		if slot != 0 {
			t.put(slot)
		}
	}
}

// empty keeps the memory, unless it was mostly unused.
func (t *hashTable) empty() {
	if t.count < len(t.slots)/8 {
		t.slots = nil
	}
	clear(t.slots)
	t.count = 0
}
