package flow

import "time"

// An Allowance is how many bytes of transactions an entry node may hold and send until the next block.
type Allowance struct {
	// Held bounds what it takes from its clients.
	Held int
	// Unasked is what it may send a leader without credit. Those of all validators add up to less than a block.
	Unasked int
	// Denied is as much of that as it sends after asking in vain. It is 0 while blocks are full.
	Denied int
	// Spare is the room that blocks leave unused.
	Spare int
}

// An Outcome is what a final block shows an entry node of the room that there is.
type Outcome struct {
	// Bytes is the size of the block's transactions, of which Saved came from this node.
	Bytes, Saved int
	// Spare is the room for which its leader says that it had nothing fresh.
	Spare int
}

// A share is what an entry node remembers of recent blocks. Each figure fades by a quarter with each block, so a leader
// that leaves the node out, or reports no room, cannot shut its door.
type share struct {
	// window is the largest that a leader has reported, and mostSaved the most that a block has held of this node's.
	window, mostSaved int
	// saved and bytes are running sums of the Outcomes.
	saved, bytes float64
}

// LaterBytes is how much a block of this leader should hold at a later height. The offers for that have not come yet,
// so it goes by what other leaders have reported too.
func (w *Window) LaterBytes(now time.Duration) int {
	return min(w.BlockBytes(0, now), max(w.share.window, leastBlockBytes))
}

// allow takes a final block, and returns the new allowance.
//
// The node holds what it can expect to have saved in the time that a transaction needs when nothing waits. More would
// only be a queue. It expects what blocks have lately taken from it, or an equal share, and the room that was spare.
func (w *Window) allow(last Outcome) Allowance {
	s, members, own := &w.share, w.Peers.Members().Len(), w.OwnBytes()
	s.window = max(last.Bytes+min(last.Spare, 2*own), min(s.window*3/4, own), leastBlockBytes)
	s.mostSaved = max(last.Saved, s.mostSaved*3/4)
	s.saved, s.bytes = s.saved*3/4+float64(last.Saved), s.bytes*3/4+float64(last.Bytes)

	// Blocks differ, so a queue of nearly one more must not cost anyone a refusal.
	blocksUnderWay := min(1.75+2*w.Pace.Usual().Seconds()/w.Pace.Period().Seconds(), 4)
	expected, spare := max(s.mostSaved, last.Bytes/members, 1), max(min(last.Spare, 2*own), s.window/4-last.Bytes, 0)
	// A leader that understates its window costs the next block's forwards only the round trip of a demand.
	window := min(last.Bytes+last.Spare, max(own, last.Bytes))
	unused := window - last.Bytes
	unasked := min(int(float64(window/2)*s.saved/max(s.bytes, 1)), 4*s.mostSaved) + window/4/members
	return Allowance{
		Held: int(float64(expected+spare) * blocksUnderWay), Spare: unused,
		Unasked: unasked, Denied: unasked * min(2*unused, window) / max(window, 1),
	}
}
