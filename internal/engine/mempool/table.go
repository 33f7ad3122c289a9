package mempool

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"harbor/chain"
)

// A table finds entries by id, with linear probing, and is at most half full. A search for an absent id reads one line
// of the cache, and many searches can wait for memory together, which a map does not allow.
//
// Nothing is deleted. An entry that is gone keeps its cell until the table is filled afresh, as each sweep does.
type table struct {
	cells []cell
	// used counts the cells that have an entry, and live those whose entry is not gone.
	used, live int
}

type cell struct {
	hash  uint64
	entry *Entry
}

// hashFactor is secret, since a sender can try salts until an id has any few bits that it likes.
var hashFactor = rand.Uint64() | 1

func hashOf(id *chain.TxID) uint64 { return binary.LittleEndian.Uint64(id[8:]) * hashFactor }

func (t *table) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.cells)) >> 32) }

func (t *table) after(i int) int { return (i + 1) & (len(t.cells) - 1) }

func (t *table) get(id *chain.TxID) *Entry {
	if t.live == 0 {
		return nil
	}
	hash := hashOf(id)
	for i := t.home(hash); t.cells[i].entry != nil; i = t.after(i) {
		if c := t.cells[i]; c.hash == hash && !c.entry.gone && c.entry.ID == *id {
			return c.entry
		}
	}
	return nil
}

// prefetch reads together the cells at which the searches for some transactions start. The result means nothing.
//
//go:noinline
func (t *table) prefetch(txs []*chain.Tx) (sum uint64) { //nolint:unparam // It keeps the compiler from leaving the reads out.
	if len(t.cells) == 0 {
		return 0
	}
	for _, tx := range txs {
		sum += t.cells[t.home(hashOf(&tx.ID))].hash
	}
	return sum
}

// add takes an entry whose id is not there.
func (t *table) add(e *Entry) {
	if 2*t.used >= len(t.cells) {
		t.grow()
	}
	t.live++
	t.put(cell{hashOf(&e.ID), e})
}

func (t *table) put(c cell) {
	i := t.home(c.hash)
	for t.cells[i].entry != nil {
		i = t.after(i)
	}
	t.cells[i] = c
	t.used++
}

func cellsFor(entries int) []cell { return make([]cell, 2<<bits.Len(uint(max(entries, 4)))) }

// grow reads the entries only if some are gone, since each is a miss of the cache.
func (t *table) grow() {
	old, areAllLive := t.cells, t.live == t.used
	t.cells, t.used = cellsFor(t.live+t.live/2), 0
	for _, c := range old {
		if c.entry != nil && (areAllLive || !c.entry.gone) {
			t.put(c)
		}
	}
}

// empty keeps the memory, unless it was mostly unused.
func (t *table) empty() {
	if t.used < len(t.cells)/32 {
		t.cells = make([]cell, len(t.cells)/2)
	} else {
		clear(t.cells)
	}
	t.used, t.live = 0, 0
}
