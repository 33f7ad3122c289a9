package compact

import (
	"bytes"
	"sync/atomic"

	"harbor/chain"
	"harbor/internal/fields"
)

// indexSlots take 2 MiB. A block of 150,000 payments fills a fifth of them.
const indexSlots = 1 << 19

// An Index finds keys and addresses in the histories of one node. Only a leader needs one, so a node reads the blocks
// that it has not yet seen when its turn comes. One goroutine may Read while others search.
type Index struct {
	// height is that of the newest block that has been read.
	height uint64
	// slots has the place of the newest value that fell in each, counted as a History's end is.
	// Places wrap around and go stale, which is harmless, since a search compares the bytes.
	slots []atomic.Uint32
}

// NewIndex returns an index that has read nothing.
func NewIndex() *Index { return &Index{slots: make([]atomic.Uint32, indexSlots)} }

// Read takes in those blocks of a history that are new to the index, and returns the index.
func (x *Index) Read(h *History) *Index {
	for age := int(min(h.height-x.height, uint64(len(h.bodies)))) - 1; age >= 0; age-- {
		x.read(h.bodies[age], h.end-uint32(h.reaches[age]))
	}
	x.height = h.height
	return x
}

func (x *Index) read(raw []byte, place uint32) {
	body, err := chain.DecodeBody(raw)
	if err != nil {
		return
	}
	var l layout
	in := fields.Cursor{Data: raw, At: chain.TxsOffset(raw, body.Txs)}
	for range body.Txs {
		tx := in.Bytes()
		if !l.read(tx) {
			continue
		}
		start := place + uint32(in.At-len(tx))
		x.slots[slotOf(tx[l.Key.Start:], indexSlots)].Store(start + uint32(l.Key.Start))
		for _, s := range l.stretches[:l.count] {
			for at := range s.places {
				x.slots[slotOf(tx[at:], indexSlots)].Store(start + uint32(at))
			}
		}
	}
}

// In returns a finder for a history, which may be older or newer than the last that was read.
func (x *Index) In(h *History) Finder { return search{x.slots, h} }

type search struct {
	slots   []atomic.Uint32
	history *History
}

// Find returns the distance of a key or an address from the history's end, or 0.
func (s search) Find(value []byte) int {
	distance := int(s.history.end - s.slots[slotOf(value, indexSlots)].Load())
	if !bytes.Equal(s.history.At(distance, len(value)), value) {
		return 0
	}
	return distance
}
