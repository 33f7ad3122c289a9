package flow

import (
	"cmp"
)

// An Allowance is how many bytes of transactions an entry node may hold and send until the next block.
type Allowance struct {
	// Held bounds what it takes from its clients, and Backlog what it takes of those that have waited long.
	Held, Backlog int
	// Quota is what it may send each leader. Those of all validators add up to about one block.
	// Share is what it can count on of that. Those add up to three quarters of a block.
	Quota, Share int
	// BacklogQuota is what it may send of a backlog besides.
	BacklogQuota int
	// Spare is the room that blocks leave unused, and IsFull means that this is next to none.
	Spare  int
	IsFull bool
	// IsOverloaded means that several blocks have been full, and that no lost turn explains it.
	IsOverloaded bool
	// Sure is what a block would take from it even if every other entry node had a queue too.
	Sure int
	// IsShortOfWork means that the rules have lately let blocks hold less than their window.
	IsShortOfWork bool
}

// An Outcome is what a final block shows an entry node of the room that there is.
type Outcome struct {
	// Bytes is the size of the block's transactions, of which Saved came from this node.
	Bytes, Saved int
	// Left is the size of this node's fresh transactions that were in time for the block, and still wait.
	Left int
	// WasCut means that it lacks some of what this node had sent its leader.
	WasCut bool
	// Spare is the room for which its leader says that it had nothing fresh.
	Spare int
	// WasSkipped means that its first round was.
	WasSkipped bool
	// IsExhausted means that the rules left it no room, as when its work has run out, whatever its leader says of bytes.
	IsExhausted bool
}

// A share is what an entry node remembers of recent blocks. Each figure fades by a quarter with each block, so a leader
// that leaves the node out, or reports no room, cannot shut its door.
type share struct {
	// window is the largest that a leader has reported.
	window int
	// saved and bytes are running sums of the Outcomes, and so come to four blocks' worth.
	saved, bytes float64
	// excess counts the recent full blocks that no lost turn explains, and is negative after such a turn. Other blocks let it fade.
	excess int
	// shut counts the leaders in a row that have had no room at all.
	shut int
	// fitted is the size of the last block that was exhausted, or 0. It doubles with each block that is not.
	fitted int
}

// allow takes a final block, and returns the new allowance.
//
// The node holds what it can expect to have saved in the time that a transaction needs when nothing waits. More would
// only be a queue. It expects the part of a block that it has lately had, or an equal one. It also expects the room that
// was spare, unless its own transactions were left waiting beside that room.
func (w *Window) allow(last Outcome) Allowance {
	s, members, own := &w.share, w.Peers.Members().Len(), w.OwnBytes()
	reported := min(last.Spare, 2*own)
	s.window = max(last.Bytes+reported, min(s.window*3/4, own), leastBlockBytes)
	s.saved, s.bytes = s.saved*3/4+float64(last.Saved), s.bytes*3/4+float64(last.Bytes)

	window := min(s.window, max(own, last.Bytes))
	// The only sender on an idle ledger has not shown that it would keep the whole of a full block.
	usual := int(min(float64(window)*s.saved/max(s.bytes, 1), max(2*s.saved, 8*float64(last.Saved))))
	expected, share := max(usual, window/members), usual/2+window/4/members
	sure := expected
	if last.Left > share {
		sure = max(int(s.saved/4), share)
	}
	// What it has beyond an equal part lasts only until the others have queues too.
	sure -= max(sure-window/members, 0) * 2 / 3
	// An offer may rest on a link that was timed long ago. As TCP does after a pause, the door goes by what blocks have carried.
	sure = min(sure, max(provenGrowth*max(last.Saved, int(s.saved/4), max(last.Bytes, int(s.bytes/4))/members), w.unprovenBytes()/members, 1))
	spare := max(reported, s.window/4-last.Bytes, 0) * max(expected-last.Left, 0) / expected
	// Blocks differ, so a queue of nearly one more must not cost anyone a refusal.
	blocksUnderWay := min(1.75+2*w.Pace.Usual().Seconds()/w.Pace.Period().Seconds(), 4)
	// What a lost turn has held up will soon be saved, and a refusal would cost its client another second.
	if s.weigh(last.WasSkipped, reported < window/8); s.excess < 0 {
		blocksUnderWay *= 1.5
	}
	a := Allowance{
		Held: int(float64(min(expected+spare, s.window)) * blocksUnderWay), Share: share, Sure: sure,
		Spare: window - last.Bytes, IsFull: last.Bytes > window/2 && reported < window/8, IsOverloaded: s.excess >= overloadAt,
	}
	a.Quota = min(s.quota(last, window, spare, members), w.carriableBytes())
	a.BacklogQuota = a.Quota
	// One block that got through on a slow link must not open the door to a minute's worth of such blocks.
	a.Held = min(a.Held, max(unprovenHeld, 2*w.carriableBytes()))
	// Where one node has a backlog many do, so it counts on no spare room. Full blocks take little of it.
	if a.Backlog = int(float64(expected) * blocksUnderWay); a.IsFull {
		a.Backlog, a.BacklogQuota = a.Backlog/4, a.Quota/8
	}
	if s.shut++; last.Bytes+last.Spare > 0 {
		s.shut = 0
	}
	// The door shuts while there is still room for what it has let in.
	if w.disk.blockBytes() < leastBlockBytes || s.shut >= blocksToDrain {
		a.Held, a.Backlog = 0, 0
	}
	return s.withinRules(a, last, members)
}

// busiestEntries is among how many entry nodes a new load is taken to be spread, however many there are.
const busiestEntries = 32

// quota scales the node's part of recent blocks up to a whole window, or gives it an equal part. So idle room goes to
// whoever has work, and no message is needed for that.
func (s *share) quota(last Outcome, window, spare, members int) int {
	quota := max(int(float64(window)*s.saved/max(s.bytes, 1)), window/members, spare/busiestEntries)
	// A leader takes least from those who send most. So nodes that send more while all is taken soon have even parts.
	if last.Spare == 0 && !last.WasCut {
		return quota * 5 / 4
	}
	return quota
}

const (
	// provenGrowth makes up for the half of Sure that a door does not count on.
	provenGrowth = 2
	// unprovenRate, in bytes a second, is what a ledger is taken to carry before its blocks have shown more.
	unprovenRate = 256 << 10
	// unprovenHeld, about 14,000 payments, is what a node of a quiet ledger takes at once.
	unprovenHeld = 2 << 20
)

func (w *Window) unprovenBytes() int { return int(unprovenRate * w.Pace.Period().Seconds()) }

// carriableBytes is what a node may send for one block on the word of recent blocks alone.
func (w *Window) carriableBytes() int {
	return max(w.unprovenBytes(), 2*provenGrowth*w.carried, leastBlockBytes)
}

// exhaustedBlocksHeld is a queue that is saved well within a minute.
const exhaustedBlocksHeld = 12

// withinRules lowers an allowance to the node's part of what blocks have lately held, if the rules let them hold no more.
func (s *share) withinRules(a Allowance, last Outcome, members int) Allowance {
	if s.fitted *= 2; last.IsExhausted {
		s.fitted = last.Bytes
	} else if s.fitted > s.window {
		s.fitted = 0
	}
	if s.fitted > 0 {
		part := max(int(float64(s.fitted)*s.saved/max(s.bytes, 1)), s.fitted/members, 1)
		a.Sure, a.Held = min(a.Sure, part), min(a.Held, part*exhaustedBlocksHeld)
		a.Backlog, a.IsShortOfWork = min(a.Backlog, a.Held), true
	}
	return a
}

// blocksToDrain is how many full blocks a lost turn explains. It costs about two blocks, and a load of three quarters leaves a quarter of each.
const blocksToDrain = 6

func (s *share) weigh(wasSkipped, isFull bool) {
	switch {
	case wasSkipped:
		s.excess = max(s.excess-blocksToDrain, -blocksToDrain)
	case isFull:
		s.excess = min(s.excess+1, 2*blocksToDrain)
	default:
		s.excess -= cmp.Compare(s.excess, 0)
	}
}
