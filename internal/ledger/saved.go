package ledger

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"

	"harbor/chain"
)

type savedTx struct {
	ID        chain.TxID
	Succeeded bool
}

// An idTable finds the places of ids that lie elsewhere. It holds no pointer for the collector to follow, and never
// removes one id: it is emptied whole.
type idTable struct {
	// slots has linear probing, and is at most three quarters full. A slot is 0, or has an id's hash in its
	// upper half and its place in the lower. So looking for an absent id reads only slots.
	slots []uint64
	count int
}

// hashFactor is secret, since a sender can try salts until an id has any few bits that it likes.
var hashFactor = rand.Uint64() | 1

// hashOf is never 0.
func hashOf(id *chain.TxID) uint64 { return binary.LittleEndian.Uint64(id[8:])*hashFactor>>32 | 1 }

// home returns the first slot to try for a hash.
func (t *idTable) home(hash uint64) int { return int(hash * uint64(len(t.slots)) >> 32) }

// candidates yields the places of all ids that have the hash of one.
func (t *idTable) candidates(id *chain.TxID) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		hash := hashOf(id)
		for i := t.home(hash); t.count > 0 && t.slots[i] != 0; i = (i + 1) & (len(t.slots) - 1) {
			if t.slots[i]>>32 == hash && !yield(uint32(t.slots[i])) {
				return
			}
		}
	}
}

// prefetch reads the slot at which a search for id starts.
func (t *idTable) prefetch(id *chain.TxID) uint64 {
	if len(t.slots) == 0 {
		return 0
	}
	return t.slots[t.home(hashOf(id))]
}

func (t *idTable) add(id *chain.TxID, place uint32) {
	if 4*t.count >= 3*len(t.slots) {
		t.grow()
	}
	t.count++
	t.put(hashOf(id)<<32 | uint64(place))
}

func (t *idTable) put(slot uint64) {
	i := t.home(slot >> 32)
	for t.slots[i] != 0 {
		i = (i + 1) & (len(t.slots) - 1)
	}
	t.slots[i] = slot
}

func (t *idTable) grow() {
	old := t.slots
	t.slots = make([]uint64, max(2*len(old), 8))
	for _, slot := range old {
		if slot != 0 {
			t.put(slot)
		}
	}
}

// empty keeps the memory, unless it was mostly unused.
func (t *idTable) empty() {
	if t.count < len(t.slots)/8 {
		t.slots = nil
	}
	clear(t.slots)
	t.count = 0
}

// blockIDs are the ids that one block saves.
type blockIDs struct {
	table idTable
	// stored are the parts that have gone to the state, and open is the next.
	stored []savedPart
	open   []savedTx
}

func (b *blockIDs) outcomeOf(id *chain.TxID) (succeeded, saved bool) {
	for place := range b.table.candidates(id) {
		var found *chain.TxID
		if part, at := int(place/savedPerPart), int(place%savedPerPart); part < len(b.stored) {
			found, succeeded = b.stored[part].at(at)
		} else {
			found, succeeded = &b.open[at].ID, b.open[at].Succeeded
		}
		if *found == *id {
			return succeeded, true
		}
	}
	return false, false
}

// add takes a transaction that is not there, and reports whether the open part is now full.
func (b *blockIDs) add(tx savedTx) (isFull bool) {
	b.table.add(&tx.ID, uint32(b.table.count))
	b.open = append(b.open, tx)
	return len(b.open) == savedPerPart
}

func (b *blockIDs) empty() {
	b.table.empty()
	clear(b.stored)
	b.stored, b.open = b.stored[:0], b.open[:0]
}
