package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A seed also draws the load, which may not fit, so a quarter of them may be slow.
func TestALoadJustUnderCapacityKeepsWaits(t *testing.T) {
	x := DefaultExam()
	x.Cores, x.Rate = 1, 850
	const faults = "phase first 14s\nphase second 14s\nat 0s for 28s cpu-limit all 0.12"
	const goalMs, excused = 2500, 3
	var slow []uint64
	broken := firstBreach(t, x, faults, func(x Exam) string {
		var worst uint64
		for _, region := range must(x.Run(t.Context(), nil)).Phases[1].Regions {
			worst = max(worst, region.P99Ms)
		}
		if worst > goalMs {
			slow = append(slow, worst)
		}
		if len(slow) > excused {
			return fmt.Sprintf("the slow runs so far had a p99 of %v ms", slow)
		}
		return ""
	})
	require.Empty(t, broken)
}
