package pace

import (
	"slices"
	"time"

	"harbor/chain"
)

// A size keeps blocks to what the network has shown that it can finish in time, so that a backlog
// drains over several blocks and no round times out on it.
type size struct {
	// shown is 0 until a block has told anything.
	shown int
	// newest holds the sizes of the last blocks.
	newest [7]int
	count  int
	// late is how much longer the last took than distance explains.
	late time.Duration
	load Load
}

// A Load is how many of a machine's cores are idle and how many busy. The zero Load is unknown.
type Load struct{ Idle, Busy float64 }

const (
	// A core gets through coreRate bytes of transactions a second, the kernel's work on packets included.
	coreRate = 3 << 20
	// usualLedgers may all want the idle cores at once, as when a region returns.
	usualLedgers = 13
	// keptFree is the part of a machine that is left for votes, which must never wait long for a core.
	keptFree = 0.15
)

func (l Load) spare() float64 { return l.Idle - keptFree*(l.Idle+l.Busy) }

// affordable is the size of block that would use this ledger's share of the machine's idle time: an
// equal one, or one in proportion to what it uses. Lateness would tell the same only after every ledger
// had overshot at once. The leader's machine stands for all.
func (s *size) affordable(period time.Duration) int {
	if s.load == (Load{}) {
		return chain.MaxBlockTxBytes
	}
	sorted := s.newest
	slices.Sort(sorted[:])
	// The load is that of the last block, unless that was unusually small.
	last := float64(max(s.newest[(s.count+len(sorted)-1)%len(sorted)], sorted[len(sorted)/2]))
	spare := s.load.spare()
	growth := max(spare/usualLedgers*coreRate*period.Seconds(), last*0.7*spare/max(s.load.Busy, 0.05))
	switch {
	case spare <= 0 && s.late <= period/10:
		// The cores are busy with something that gives way.
		growth = last / 2
	case s.late <= quickWithin(period):
		growth = max(growth, last/8)
	case spare <= 0:
		growth = -last / 8
	}
	return max(int(last+growth), firstBlock)
}

// Any network is taken to manage half of firstRate, in bytes a second: about 3,600 payments.
const (
	firstRate  = 1 << 20
	firstBlock = 256 << 10
)

func firstLimit(period time.Duration) int {
	return min(max(int(firstRate*period/time.Second), firstBlock), chain.MaxBlockTxBytes)
}

func (s *size) limit(period time.Duration) int {
	first := firstLimit(period)
	if s.shown == 0 {
		return first
	}
	return min(max(s.shown, first/2), chain.MaxBlockTxBytes)
}

func quickWithin(period time.Duration) time.Duration { return max(150*time.Millisecond, period/4) }

// observe takes a block that was late by so much more than distance explains.
func (s *size) observe(late time.Duration, bytes int, period time.Duration) {
	limit := s.limit(period)
	s.newest[s.count%len(s.newest)] = min(bytes, limit)
	s.count++
	// A leader that ignored the limit proves no more than one that kept it.
	bytes = min(bytes, limit)
	switch s.late = late; {
	case late <= quickWithin(period):
		// What was shown long ago may no longer hold, so the limit drifts back to the first.
		s.shown = max(3*bytes, limit+(firstLimit(period)-limit)/16)
	case late <= max(400*time.Millisecond, period/2):
		s.shown = max(bytes+bytes/8, limit)
	case bytes > limit/2:
		s.shown = limit - limit/4
	}
}
