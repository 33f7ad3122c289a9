package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWaitGrowsByHalfInEachRoundUpToItsLimit(t *testing.T) {
	r := &Rules{Height: Height{Patience: 2 * time.Second}}
	for round, want := range map[uint32]string{0: "2s", 1: "3s", 2: "4.5s", 3: "6.75s", 4: "10s", 1<<32 - 1: "10s"} {
		r.round = round
		require.Equal(t, want, r.wait().String())
	}
}

func TestWithinATurnALeadersBeatRunsFromItsLastWord(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name                             string
		round                            uint32
		spokeAt, heardAt, trip, deadline time.Duration
	}{
		{"a turn's first block", 0, 0, 0, 80 * ms, 1530 * ms},
		{"after a quick block", 0, 900 * ms, 0, 80 * ms, 1350 * ms},
		{"the leader may not have the parent yet", 0, 900 * ms, 0, 200 * ms, 1400 * ms},
		{"it has spoken since", 0, 900 * ms, 1100 * ms, 80 * ms, 1550 * ms},
		{"the next leader", 1, 900 * ms, 0, 80 * ms, 1630 * ms},
	} {
		r := &Rules{Height: Height{Patience: 200 * ms, Beat: 250 * ms, SpokeAt: c.spokeAt}, round: c.round}
		r.current = round{opened: time.Second, start: 2 * time.Second}
		require.Equal(t, c.deadline, r.deadline(Situation{RoundTrip: c.trip, HeardAt: c.heardAt}), c.name)
	}
}
