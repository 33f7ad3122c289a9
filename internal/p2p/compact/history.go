package compact

import "slices"

// A history reaches back so many blocks, as far as they fit in so many bytes: 29 seconds at 2,000 payments.
// It holds the newest block whatever its size.
const (
	historyBlocks = 64
	historyBytes  = 8 << 20
)

// A History is the bodies of the newest final blocks, end to end. It numbers each byte by its distance
// from the end, so nodes at one height agree on every number, however far back each of them reaches.
// It never changes, and may be used on any goroutine.
type History struct {
	height uint64
	// end counts the bytes that this node has added to its histories. It means nothing to another.
	end uint32
	// bodies has the newest first, and reaches the distance of each one's first byte.
	bodies  [][]byte
	reaches []int
	// full means that the block before these does not fit.
	full bool
}

// HistoryAt returns the history of a node that holds no body at or below a height.
func HistoryAt(height uint64) *History { return &History{height: height} }

// Height returns that of the newest block.
func (h *History) Height() uint64 { return h.height }

// With returns the history after the next block, whose body it keeps.
func (h *History) With(body []byte) *History {
	next := &History{height: h.height + 1, end: h.end + uint32(len(body)), bodies: make([][]byte, 0, historyBlocks), reaches: make([]int, 0, historyBlocks)}
	next.addOlder(body)
	for _, older := range h.bodies {
		next.addOlder(older)
	}
	return next
}

// OrLonger returns other if that ends at the same block and reaches further back, and else h.
func (h *History) OrLonger(other *History) *History {
	if other.height == h.height && (len(other.bodies) > len(h.bodies) || other.full) {
		return other
	}
	return h
}

func (h *History) addOlder(body []byte) {
	reach := h.reach() + len(body)
	h.full = h.full || len(h.bodies) == historyBlocks || len(h.bodies) > 0 && reach > historyBytes
	if !h.full {
		h.bodies, h.reaches = append(h.bodies, body), append(h.reaches, reach)
	}
}

func (h *History) reach() int {
	if len(h.reaches) == 0 {
		return 0
	}
	return h.reaches[len(h.reaches)-1]
}

// At returns the bytes that start at a distance from the end, or nil unless one body holds them all.
func (h *History) At(distance, size int) []byte {
	age, _ := slices.BinarySearch(h.reaches, distance)
	if age == len(h.bodies) {
		return nil
	}
	rest := h.bodies[age][h.reaches[age]-distance:]
	if len(rest) < size {
		return nil
	}
	return rest[:size]
}

// A Recall is a history that reads older bodies when they are asked for, as a node must after a restart.
// It is for one goroutine, and leaves the longer history in History.
type Recall struct {
	History *History
	// Read returns a final block's body, or nil.
	Read func(height uint64) []byte
}

// At is History.At, for which it first reads as far back as it must and can.
func (r *Recall) At(distance, size int) []byte {
	for h := r.History; distance > h.reach() && !h.full && uint64(len(h.bodies)) < h.height; h = r.History {
		body := r.Read(h.height - uint64(len(h.bodies)))
		if body == nil {
			return nil
		}
		r.History = &History{height: h.height, end: h.end, bodies: slices.Clip(h.bodies), reaches: slices.Clip(h.reaches)}
		r.History.addOlder(body)
	}
	return r.History.At(distance, size)
}
