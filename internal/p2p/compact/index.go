package compact

import (
	"bytes"

	"harbor/chain"
	"harbor/internal/fields"
)

// indexSlots take 2 MiB, and a full history of payments fills a seventh of them.
const indexSlots = 1 << 19

// An Index finds keys and addresses in a history. Only a leader needs one, so a node reads the blocks
// that it has not yet seen when its turn comes. The zero value is ready.
type Index struct {
	history *History
	// height is that of the newest block that has been read.
	height uint64
	// slots has the place of the newest value that fell in each, counted so that the history ends at end.
	// Places wrap around and go stale, which is harmless, since Find compares the bytes.
	slots []uint32
	end   uint32
}

// Of moves the index to a history, and returns it.
func (x *Index) Of(h *History) *Index {
	x.history = h
	return x
}

func (x *Index) unread() int {
	return int(min(x.history.height-x.height, uint64(len(x.history.bodies))))
}

// lagBytes take a few milliseconds to read.
const lagBytes = 1 << 20

// Lags reports whether CatchUp has much to do.
func (x *Index) Lags() bool { return x.unread() > 0 && x.history.reaches[x.unread()-1] > lagBytes }

// CatchUp reads the blocks that are new to the index. It is otherwise left to the first search, so the
// leader of an idle ledger pays nothing.
func (x *Index) CatchUp() {
	if x.slots == nil {
		x.slots = make([]uint32, indexSlots)
	}
	h, unread := x.history, x.unread()
	x.height = h.height
	for age := unread - 1; age >= 0; age-- {
		x.read(h.bodies[age])
		x.end += uint32(len(h.bodies[age]))
	}
}

func (x *Index) read(raw []byte) {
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
		start := x.end + uint32(in.At-len(tx))
		x.slots[slotOf(tx[l.Key.Start:], indexSlots)] = start + uint32(l.Key.Start)
		for _, s := range l.stretches[:l.count] {
			for at := range s.places {
				x.slots[slotOf(tx[at:], indexSlots)] = start + uint32(at)
			}
		}
	}
}

// Find returns the distance of a key or an address from the history's end, or 0.
func (x *Index) Find(value []byte) int {
	if x.slots == nil || x.height != x.history.height {
		x.CatchUp()
	}
	distance := x.end - x.slots[slotOf(value, indexSlots)]
	if distance > historyBytes || !bytes.Equal(x.history.At(int(distance), len(value)), value) {
		return 0
	}
	return int(distance)
}
