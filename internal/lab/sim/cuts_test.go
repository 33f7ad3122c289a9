package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/schedule"
)

func TestACutBetweenRegionsCostsNoRoundInEitherDirection(t *testing.T) {
	t.Parallel()
	for _, cut := range []string{"cut A C", "unheard A C", "unheard B A", "muted A C", "muted B A"} {
		t.Run(cut, func(t *testing.T) {
			t.Parallel()
			x := lightExam()
			x.Schedule = must(schedule.Parse("phase cut 10s\nphase healed 5s\nat 0s for 10s " + cut))
			for _, phase := range must(x.Run(t.Context(), nil)).Phases {
				require.Zero(t, phase.LaterRounds, phase.Name)
				for _, region := range phase.Regions {
					require.Less(t, region.LongestGapMs, promptWait.Milliseconds(), "%s, region %s", phase.Name, region.Region)
				}
			}
		})
	}
}
