package pace

import (
	"time"

	"harbor/chain"
)

// A size keeps blocks to what the network has shown that it can finish in time, so that a backlog
// drains over several blocks and no round times out on it.
type size struct {
	// shown is 0 until a block has told anything.
	shown int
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

// observe takes a block that was late by so much more than distance explains.
func (s *size) observe(late time.Duration, bytes int, period time.Duration) {
	limit := s.limit(period)
	// A leader that ignored the limit proves no more than one that kept it.
	bytes = min(bytes, limit)
	switch {
	case late <= max(150*time.Millisecond, period/4):
		// What was shown long ago may no longer hold, so the limit drifts back to the first.
		s.shown = max(2*bytes, limit+(firstLimit(period)-limit)/16)
	case late <= max(400*time.Millisecond, period/2):
		s.shown = max(bytes+bytes/8, limit)
	case bytes > limit/2:
		s.shown = limit - limit/4
	}
}
