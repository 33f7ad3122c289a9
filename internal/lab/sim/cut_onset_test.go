package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/schedule"
)

// The order of leaders follows from the stake. So each case has a size and a moment at which the fault meets awkward ones.
func TestTheOnsetOfARegionsFaultKeepsWaitsShort(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes several seconds")
	}
	t.Parallel()
	// So short a phase has few transactions, and its p99 is about its longest wait.
	const longestMs = 2400
	for name, c := range map[string]struct {
		validators, ledgers    int
		placement, calm, fault string
	}{
		"the cut leaves the leader in reach, but not its votes": {45, 3, schedule.Far, "2300ms", "cable-cut"},
		"the next four leaders have just failed":                {29, 4, schedule.Far, "1754ms", "unheard"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := DefaultExam()
			x.Seed, x.Validators, x.Ledgers, x.Placement = 1, c.validators, c.ledgers, c.placement
			x.Phases = []string{"calm:" + c.calm, c.fault + ":5s"}
			for _, region := range must(x.Run(t.Context(), nil)).Phases[1].Regions {
				if region.Region != "B" {
					require.Less(t, region.WorstP99Ms, uint64(longestMs), "region %s", region.Region)
				}
			}
		})
	}
}
