package ledger

import (
	"encoding/binary"
	"math/rand/v2"

	"harbor/chain"
)

type savedTx struct {
	ID        chain.TxID
	Succeeded bool
}

// savedTxs is a list of transactions with an index by id. It holds no pointer for the collector to
// follow, and never removes one transaction: it is emptied whole.
type savedTxs struct {
	txs []savedTx
	// blocks says from which place in txs on they were saved at which time.
	blocks []savedAt
	// slots is a table with linear probing, at most half full. A slot is 0, or has an id's hash in its
	// upper half and its place plus one in the lower. So looking for an absent id reads only slots.
	slots []uint64
}

type savedAt struct {
	first int
	time  chain.Time
}

// hashFactor is secret, since a sender can try salts until an id has any few bits that it likes.
var hashFactor = rand.Uint64() | 1

func hashOf(id *chain.TxID) uint64 { return binary.LittleEndian.Uint64(id[8:]) * hashFactor >> 32 }

// home returns the first slot to try for a hash.
func (s *savedTxs) home(hash uint64) int { return int(hash * uint64(len(s.slots)) >> 32) }

// outcomeOf looks for a transaction that was saved at since or later.
func (s *savedTxs) outcomeOf(id *chain.TxID, since chain.Time) (succeeded, saved bool) {
	if len(s.txs) == 0 {
		return false, false
	}
	hash := hashOf(id)
	for i := s.home(hash); s.slots[i] != 0; i = (i + 1) & (len(s.slots) - 1) {
		if place := int(uint32(s.slots[i])) - 1; s.slots[i]>>32 == hash && s.txs[place].ID == *id {
			saved = place >= s.firstSince(since)
			return saved && s.txs[place].Succeeded, saved
		}
	}
	return false, false
}

// prefetch reads the slot at which a search for id starts.
func (s *savedTxs) prefetch(id *chain.TxID) uint64 {
	if s == nil || len(s.slots) == 0 {
		return 0
	}
	return s.slots[s.home(hashOf(id))]
}

// firstSince returns the place of the first transaction that was saved at since or later.
func (s *savedTxs) firstSince(since chain.Time) int {
	for _, block := range s.blocks {
		if block.time >= since {
			return block.first
		}
	}
	return len(s.txs)
}

// add takes a transaction that is not there, and was saved no earlier than the last.
func (s *savedTxs) add(tx savedTx, time chain.Time) {
	if 2*len(s.txs) >= len(s.slots) {
		s.grow()
	}
	if last := len(s.blocks) - 1; last < 0 || s.blocks[last].time != time {
		s.blocks = append(s.blocks, savedAt{len(s.txs), time})
	}
	s.txs = append(s.txs, tx)
	s.put(hashOf(&tx.ID)<<32 | uint64(len(s.txs)))
}

func (s *savedTxs) put(slot uint64) {
	i := s.home(slot >> 32)
	for s.slots[i] != 0 {
		i = (i + 1) & (len(s.slots) - 1)
	}
	s.slots[i] = slot
}

func (s *savedTxs) grow() {
	old := s.slots
	s.slots = make([]uint64, max(2*len(old), 8))
	for _, slot := range old {
		if slot != 0 {
			s.put(slot)
		}
	}
}

// empty keeps the memory, unless it was mostly unused.
func (s *savedTxs) empty() {
	if len(s.txs) < len(s.slots)/8 {
		*s = savedTxs{}
	}
	clear(s.slots)
	s.txs, s.blocks = s.txs[:0], s.blocks[:0]
}
