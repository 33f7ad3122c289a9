package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/schedule"
	"harbor/internal/p2p/wire"
)

func TestABusyLedgerDealsAheadAndKeepsItsPromisesWhenLeadersFail(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes several seconds")
	}
	t.Parallel()
	for name, c := range map[string]struct{ faults, adversary string }{
		"calm":        {},
		"freezes":     {faults: "at 5.1s for 3s freeze-leaders quill 2"},
		"kills":       {faults: "at 5.15s for 2s kill minority"},
		"a cut":       {faults: "at 5.1s for 3s cut A C"},
		"equivocator": {adversary: equivocator},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := DefaultExam()
			x.Seed, x.Validators, x.Cores, x.Rate, x.Scale, x.Adversary = 1, 7, 8, 18_000, 100, c.adversary
			ahead := map[uint64]bool{}
			x.beside = func(l *load) {
				l.world.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool {
					if word := m.Word(); word != nil && word.IsAhead && word.Size > 0 && l.world.now < measuringStart+5*time.Second {
						ahead[word.Height] = true
					}
					return false
				})
			}
			x.Schedule = must(schedule.Parse("phase growing 4s\nphase busy 5s\n" + c.faults))
			report, err := x.Run(t.Context(), nil)
			require.NoError(t, err)
			require.Zero(t, report.Unanswered)
			require.NotEmpty(t, ahead, "leaders deal ahead by the time of the fault")
			if name == "calm" {
				require.Zero(t, report.Phases[1].LaterRounds)
				require.Less(t, report.Phases[1].SignaturesPerTx, 1.05, "copies of the parent's transactions are left out")
			}
		})
	}
}
