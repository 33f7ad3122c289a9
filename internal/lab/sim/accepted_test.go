package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/knownbug"
	"harbor/internal/lab/schedule"
)

// lapses has one more user hand each honest node two payments a second, and never send one again. It returns how many
// of those were accepted, and how many of the accepted were not saved.
// Those that were accepted at a time for which excused holds, counted from the start of the first phase, are left out.
func lapses(t *testing.T, x Exam, faults string, excused func(at time.Duration) bool) (accepted, lapsed int) {
	const lifetime = 10 * chain.Second
	var taken []*order
	played := must(schedule.Parse(faults))
	x.beside = func(l *load) {
		w, c := l.world, l.ledgers[0].chronicle
		w.every(time.Second/2, func() {
			for _, n := range c.nodes {
				if l.stopped || !n.isAwake() {
					continue
				}
				o := w.sign(c, users[0], "", lifetime, w.pay())
				n.process.takeAtCost([]*order{o}, false, func(answers []engine.Admission) {
					if answers[0].Err == nil && !excused(w.now-measuringStart) {
						taken, l.open = append(taken, o), l.open+1
						w.after(lifetime.Std()+time.Second, func() { l.open-- })
					}
				})
			}
		})
	}
	x.sit(t, played)
	for _, o := range taken {
		if o.ledger.savedAt[o.ID] == 0 {
			lapsed++
		}
	}
	return len(taken), lapsed
}

const floodAndCut = "at 0s for 20s burst quill 4000\nat 5s for 15s cut A C"

func TestAnOverloadedLedgerSavesWhatItsNodesAccept(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes several seconds")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		validators, mbit, scale int
		faults                  string
	}{
		"full links":           {10, 4, 10, "at 0s for 20s burst quill 4000"},
		"full machines":        {7, 500, 20, "at 0s for 20s cpu-limit all 0.1\nat 5s for 15s burst quill 5000"},
		"links never measured": {4, 1, 5, "at 0s for 20s burst quill 2000"},
		"across a cut":         {10, 4, 10, floodAndCut},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := DefaultExam()
			x.Validators, x.UplinkMbit, x.Scale, x.Cores, x.Rate = c.validators, c.mbit, c.scale, 1, 30
			var broken []string
			for x.Seed = 1; x.Seed <= 2; x.Seed++ {
				accepted, lapsed := lapses(t, x, "phase full 20s\n"+c.faults, func(at time.Duration) bool {
					// The next test has those that a node accepts before it can have noticed the cut.
					return c.faults == floodAndCut && at < 10*time.Second
				})
				if require.Positive(t, accepted); lapsed > 0 {
					broken = append(broken, fmt.Sprintf("%d of %d expired with seed %d", lapsed, accepted, x.Seed))
				}
			}
			if c.faults == floodAndCut {
				knownbug.Expect(t, "accepted-expires-after-cut", func(t require.TestingT) { require.Empty(t, broken) })
			}
			require.Empty(t, broken)
		})
	}
}

func TestAFullLedgerSavesWhatItAcceptedJustBeforeACut(t *testing.T) {
	x := DefaultExam()
	x.Validators, x.UplinkMbit, x.Scale, x.Cores, x.Rate = 10, 4, 10, 1, 30
	const faults = "phase full 20s\n" + floodAndCut
	broken := firstBreach(t, x, faults, func(x Exam) string {
		if accepted, lapsed := lapses(t, x, faults, func(time.Duration) bool { return false }); lapsed > 0 {
			return fmt.Sprintf("%d of %d expired", lapsed, accepted)
		}
		return ""
	})
	knownbug.Expect(t, "accepted-expires-after-cut", func(t require.TestingT) { require.Empty(t, broken) })
}
