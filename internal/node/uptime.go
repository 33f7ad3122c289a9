package node

import (
	"sync"
	"time"
)

// leastSleep is more than a time service steps a clock that is nearly right.
const leastSleep = time.Second

// sleeps adds to the monotonic clock, which stands still while a machine is suspended, the leaps that the wall
// clock has made. A clock that is set forward looks the same, and then costs what a short freeze does.
type sleeps struct {
	mutex sync.Mutex
	// lead is how far the wall clock was last ahead of the monotonic one.
	lead, slept time.Duration
}

// add takes the time since the start by both clocks, and returns the uptime.
func (s *sleeps) add(monotonic, wall time.Duration) time.Duration {
	lead := wall - monotonic
	if leap := lead - s.lead; leap > leastSleep {
		s.slept += leap
	}
	s.lead = lead
	return monotonic + s.slept
}

func (n *Node) uptime() time.Duration {
	n.sleeps.mutex.Lock()
	defer n.sleeps.mutex.Unlock()
	now := time.Now()
	return n.sleeps.add(now.Sub(n.started), now.Round(0).Sub(n.started))
}
