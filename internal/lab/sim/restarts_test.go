package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
)

// The machines have room for their blocks, and little to spare.
func TestBusyMachinesKeepTheirPaceThroughManyRestarts(t *testing.T) {
	x := DefaultExam()
	x.Cores, x.Ledgers, x.Rate, x.MessageCost = 1, 3, 100, 3*messageCost
	const faults = "phase fits 6s\nphase storm 15s\nat 0s for 21s cpu-limit all 0.3\n" +
		"at 6s for 1s kill minority\nat 11s for 1s kill minority\nat 16s for 1s kill minority"
	const goal = 0.85
	broken := firstBreach(t, x, faults, func(x Exam) string {
		phases := must(x.Run(t.Context(), nil)).Phases
		if before, during := phases[0].BlocksASecond, phases[1].BlocksASecond; before >= goal && during < goal {
			return fmt.Sprintf("blocks a second fell from %.2f to %.2f", before, during)
		}
		return ""
	})
	knownbug.Expect(t, "restarts-slow-full-machine", func(t require.TestingT) { require.Empty(t, broken) })
}
