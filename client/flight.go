package client

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
)

// A flight is a transaction that awaits its outcome. The Sender's lock guards its fields.
type flight struct {
	tx   *chain.Tx
	done func(*Receipt, error)
	// order is its place among the calls of Send, and entry the node that its caller chose.
	order    uint64
	entry    *lane
	started  time.Time
	hasEnded bool

	// lane is the node that it relies on. Without one it waits for a node, or behind its predecessor.
	lane *lane
	// seat is its index among that lane's flights.
	seat int
	// ticket changes when it leaves a lane, which voids its place in that lane's queue.
	ticket uint32
	// holds are the streams that carried it and have not refused or dropped it.
	holds     []hold
	firstHold [1]hold
	// alarm is when its last node failed. Only a node that has spoken since is known not to have failed too.
	alarm time.Time
	// due is the end of its pause, or on a lane when it becomes late. tries lengthens both.
	due   time.Time
	tries int
	// since is when its lane took it, at the height that the node claimed and the one that was proven.
	since           time.Time
	claimed, proven uint64

	// written counts the nodes that may have got it and have not refused it. accepted means that one
	// said that it has it.
	written  int
	accepted bool
	refuser  *lane
	// halted are the nodes that have refused it as halted. Any other may hold it from an earlier send.
	halted []*lane
	// trouble is the last refusal.
	trouble error
	// lapsed is a node's refusal of it as expired. A node says that of one that was saved long ago too, so
	// from then on no refusal ends it, whatever this machine's clock says.
	lapsed *Refusal
	// inquired means that the fate of its predecessor has been looked up.
	inquired bool
}

// A hold lasts as long as its stream: a node that has restarted has lost its pool.
type hold struct {
	lane   *lane
	stream uint32
}

func (f *flight) isHeldBy(l *lane) bool { return slices.Contains(f.holds, hold{l, l.streams}) }

// passesOver reports whether a node need not be asked again in the search for one that holds the flight.
func (f *flight) passesOver(l *lane) bool { return !f.accepted && slices.Contains(f.halted, l) }

func (f *flight) forgetHold(l *lane) {
	f.holds = slices.DeleteFunc(f.holds, func(h hold) bool { return h.lane == l })
}

// A cabin holds a lane's flights in no order. A map would cost each of them two more misses of the cache.
type cabin []*flight

func (c *cabin) add(f *flight) { f.seat, *c = len(*c), append(*c, f) }

func (c *cabin) remove(f *flight) {
	all := *c
	last := all[len(all)-1]
	all[f.seat], last.seat = last, f.seat
	all[len(all)-1], *c = nil, all[:len(all)-1]
}

type flightSet map[*flight]struct{}

func byOrder(a, b *flight) int { return cmp.Compare(a.order, b.order) }
