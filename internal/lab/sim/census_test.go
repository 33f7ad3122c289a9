package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/schedule"
)

var censusSize = flag.Int("census", 50, "the validators among which control messages are counted; the bounds are the same for any number")

func TestNoFaultMakesEveryoneTalkToEveryone(t *testing.T) {
	if testing.Short() {
		t.Skip("a set that is large enough takes several seconds")
	}
	t.Parallel()
	for _, c := range []struct {
		name, faults string
		// onAverage is what a node may send each second.
		onAverage int
	}{
		{"freezes", "at 0s for 5s freeze minority\nat 8s for 2s freeze all", 12},
		{"restarts and full machines", "at 0s for 4s kill minority\nat 8s for 3s cpu-limit all 0.05", 12},
		{"cuts", "at 0s for 4s unheard B\nat 8s for 3s cut A C", 30},
		{"a stall", "at 0s for 11s freeze A", 20},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			x := DefaultExam()
			x.Seed, x.Validators, x.Rate, x.Scale = 1, *censusSize, 100, 20
			// With even stake, a third of the power is as many peers as it can be.
			x.Stakes, x.Schedule = slices.Repeat([]int{1}, x.Validators), must(schedule.Parse("phase faults 14s\n"+c.faults))
			s := x.sit(t, x.Schedule).sitting
			require.Zero(t, s.open)
			s.requireQuiet(t, c.onAverage)
		})
	}
}

// In its worst second most nodes may send byMost messages. Leaders and collectors may add so many to each peer.
const byMost, toEach = 100, 6

func (s *sitting) requireQuiet(t *testing.T, onAverage int) {
	period, nodes, peers := s.periods[0], s.world.nodes, len(s.world.validators)
	var total, echoes, median, most int
	for second := int(period.start.at / time.Second); second < int(period.end.at/time.Second); second++ {
		sent := make([]int, len(nodes))
		for i, n := range nodes {
			for kind := chatter(0); kind < chatters && second < len(n.census); kind++ {
				if count := n.census[second][kind]; kind == echoesSent {
					echoes += count
				} else {
					sent[i], total = sent[i]+count, total+count
				}
			}
		}
		slices.Sort(sent)
		median, most = max(median, sent[len(sent)/2]), max(most, slices.Max(sent))
	}
	samples := len(nodes) * int(period.For/time.Second)
	t.Logf("%d a second and %d echoes; in the worst second %d by the median node and %d by one", total/samples, echoes/samples, median, most)
	require.LessOrEqual(t, total/samples, onAverage)
	// Every simulated node has a reader, for whom it asks a third of the set every 5 s while no block comes.
	require.LessOrEqual(t, echoes/samples, 2*peers/3/5)
	require.LessOrEqual(t, median, byMost)
	require.LessOrEqual(t, most, byMost+toEach*peers)
}
