package mempool

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"harbor/chain"
)

// An Item is a pointer to something that has a transaction's id, and that is gone some day.
type Item interface {
	comparable
	Key() *chain.TxID
	Gone() bool
}

// A Table finds items by id, with linear probing, and is at most half full. A search for an absent id reads one line
// of the cache, and many searches can wait for memory together, which a map does not allow.
//
// Nothing is deleted. An item that is gone keeps its cell until Refill, which its owner calls after each block.
type Table[I Item] struct {
	cells []cell[I]
	used  int
}

// A cell's hash is 0 only while it is empty.
type cell[I Item] struct {
	hash uint64
	item I
}

// hashSeed is secret, since a sender can try salts until an id has any few bits that it likes, and a caller can make ids up.
var hashSeed = maphash.MakeSeed()

func hashOf(id *chain.TxID) uint64 { return maphash.Bytes(hashSeed, id[:]) | 1 }

func (t *Table[I]) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.cells)) >> 32) }

func (t *Table[I]) after(i int) int { return (i + 1) & (len(t.cells) - 1) }

// Get returns the item that has an id and is not gone, or nil.
func (t *Table[I]) Get(id *chain.TxID) (item I) {
	if t.used == 0 {
		return item
	}
	hash := hashOf(id)
	for i := t.home(hash); t.cells[i].hash != 0; i = t.after(i) {
		if c := t.cells[i]; c.hash == hash && !c.item.Gone() && *c.item.Key() == *id {
			return c.item
		}
	}
	return item
}

// Prefetch reads together what Get and Add will most likely read for up to AtOnce ids. The result means nothing.
//
//go:noinline
func (t *Table[I]) Prefetch(count int, id func(int) *chain.TxID) (sum uint64) {
	if len(t.cells) == 0 {
		return 0
	}
	var hashes [AtOnce]uint64
	var cells [AtOnce]cell[I]
	for i := range count {
		hashes[i] = hashOf(id(i))
	}
	for i, hash := range hashes[:count] {
		cells[i] = t.cells[t.home(hash)]
	}
	found := cells[:0]
	for i, c := range cells[:count] {
		if c.hash == hashes[i] {
			found = append(found, c)
		}
	}
	for _, c := range found {
		sum += uint64(c.item.Key()[0])
	}
	return sum
}

// Add takes an item whose id is not there.
func (t *Table[I]) Add(item I) {
	if 2*t.used >= len(t.cells) {
		t.grow()
	}
	t.put(cell[I]{hashOf(item.Key()), item})
}

func (t *Table[I]) put(c cell[I]) {
	i := t.home(c.hash)
	for t.cells[i].hash != 0 {
		i = t.after(i)
	}
	t.cells[i] = c
	t.used++
}

func (t *Table[I]) grow() {
	old := t.cells
	t.cells, t.used = make([]cell[I], max(2*len(old), 16)), 0
	for _, c := range old {
		if c.hash != 0 {
			t.put(c)
		}
	}
}

// Used returns the number of items, with those that are gone.
func (t *Table[I]) Used() int { return t.used }

// Refill replaces all items. It keeps the memory, unless that was mostly unused.
func (t *Table[I]) Refill(lists ...[]I) {
	if t.used < len(t.cells)/32 {
		t.cells = make([]cell[I], 8<<bits.Len(uint(t.used)))
	} else {
		clear(t.cells)
	}
	t.used = 0
	for _, items := range lists {
		for some := range slices.Chunk(items, AtOnce) {
			t.Prefetch(len(some), func(i int) *chain.TxID { return some[i].Key() })
			for _, item := range some {
				t.Add(item)
			}
		}
	}
}
