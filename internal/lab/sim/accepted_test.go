package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/knownbug"
	"harbor/internal/lab/schedule"
)

// lapses has one more user hand each honest node two payments a second, and never send one again. They have each of some
// lifetimes in turn. It returns how many were accepted, how many of those after the first 10 s, and how many were not saved.
func lapses(t *testing.T, x Exam, faults string, lifetimes ...chain.Duration) (accepted, late, lapsed int) {
	return lapsesEvery(t, x, time.Second/2, faults, lifetimes...)
}

func lapsesEvery(t *testing.T, x Exam, pause time.Duration, faults string, lifetimes ...chain.Duration) (accepted, late, lapsed int) {
	var taken []*order
	played := must(schedule.Parse(faults))
	x.beside = func(l *load) {
		w, c, turn := l.world, l.ledgers[0].chronicle, 0
		w.every(pause, func() {
			turn++
			for i, n := range c.nodes {
				if l.stopped || !n.isAwake() {
					continue
				}
				lifetime := lifetimes[(turn+i)%len(lifetimes)]
				o := w.sign(c, users[0], "", lifetime, w.pay())
				n.process.takeAtCost([]*order{o}, false, func(answers []engine.Admission) {
					if answers[0].Err == nil {
						taken, l.open = append(taken, o), l.open+1
						if w.now > measuringStart+10*time.Second {
							late++
						}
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
	return len(taken), late, lapsed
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
			for x.Seed = 1; x.Seed <= 2; x.Seed++ {
				accepted, _, lapsed := lapses(t, x, "phase full 20s\n"+c.faults, 10*chain.Second)
				require.Positive(t, accepted)
				require.Zero(t, lapsed, "of %d, with seed %d", accepted, x.Seed)
			}
		})
		// A ledger that has become full refuses lives of 10 s, so only longer ones show what it does from then on.
		t.Run(name+", longer lives", func(t *testing.T) {
			t.Parallel()
			x := DefaultExam()
			x.Validators, x.UplinkMbit, x.Scale, x.Cores, x.Rate = c.validators, c.mbit, c.scale, 1, 30
			// The flood wins most races for room, so it takes many tries, and perhaps several seeds, to get a sample.
			const sample, pause = 10, 110 * time.Millisecond
			acceptedLate := 0
			for x.Seed = 1; x.Seed <= 2 || acceptedLate < sample && x.Seed <= 12; x.Seed++ {
				accepted, late, lapsed := lapsesEvery(t, x, pause, "phase full 20s\n"+c.faults, 15*chain.Second, 20*chain.Second, 30*chain.Second, chain.Minute)
				require.Zero(t, lapsed, "of %d, with seed %d", accepted, x.Seed)
				acceptedLate += late
			}
			require.GreaterOrEqual(t, acceptedLate, sample)
		})
	}
}

func onFullLinks() Exam {
	x := DefaultExam()
	x.Validators, x.UplinkMbit, x.Scale, x.Cores, x.Rate = 10, 4, 10, 1, 30
	return x
}

func TestAFullLedgerSavesWhatItAcceptedJustBeforeACut(t *testing.T) {
	const faults = "phase full 20s\n" + floodAndCut
	require.Empty(t, firstBreach(t, onFullLinks(), faults, func(x Exam) string {
		if accepted, _, lapsed := lapses(t, x, faults, 10*chain.Second); lapsed > 0 || accepted == 0 {
			return fmt.Sprintf("%d of %d expired", lapsed, accepted)
		}
		return ""
	}))
}

// A full ledger refuses the shortest lives, so these are the ones that it takes throughout. The cut outlasts them.
func TestAFullLedgerSavesWhatItAcceptsThroughALongCut(t *testing.T) {
	const faults = "phase full 40s\nat 0s for 40s burst quill 4000\nat 5s for 35s cut A C"
	if testing.Short() {
		t.Skip("each seed takes several seconds")
	}
	t.Parallel()
	x := onFullLinks()
	x.Scale, x.Schedule = 100, must(schedule.Parse(faults))
	for x.Seed = 1; x.Seed <= 4; x.Seed++ {
		accepted, late, lapsed := lapses(t, x, faults, 15*chain.Second, 20*chain.Second, 30*chain.Second)
		require.Positive(t, late)
		require.Greater(t, accepted, 100)
		require.Zero(t, lapsed, "of %d, with seed %d", accepted, x.Seed)
	}
}

func TestAQuietLedgerWhoseLinksHaveSlowedSavesWhatItAcceptsOfABurst(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a few seconds")
	}
	t.Parallel()
	x := DefaultExam()
	x.Validators, x.Scale, x.Rate, x.Ledgers, x.RoundTripsMs = 7, 1, 1, 1, []int{2, 2, 2}
	x.Schedule = must(schedule.Parse("phase slow 80s\nat 1s for 79s thin-link all 8"))
	var taken []*order
	x.beside = func(l *load) {
		w, c := l.world, l.ledgers[0].chronicle
		w.after(measuringStart+10*time.Second-w.now, func() {
			for _, n := range c.nodes {
				var burst []*order
				for range 1100 {
					burst = append(burst, w.sign(c, users[0], "", 64*chain.Second, w.pay(), filler(2700)))
				}
				n.process.takeAtCost(burst, false, func(answers []engine.Admission) {
					for i, answer := range answers {
						if answer.Err == nil {
							taken = append(taken, burst[i])
						}
					}
				})
			}
		})
	}
	lapsed := 0
	for x.Seed = 1; x.Seed <= rareSeeds && lapsed == 0; x.Seed++ {
		taken = nil
		x.sit(t, x.Schedule)
		require.NotEmpty(t, taken)
		for _, o := range taken {
			if o.ledger.savedAt[o.ID] == 0 {
				lapsed++
			}
		}
	}
	knownbug.Expect(t, "stale-uplink-expires-accepted", func(t require.TestingT) { require.Zero(t, lapsed) })
}

func TestALedgerOnVeryThinUplinksSavesTheShortLivesThatItAccepts(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second")
	}
	t.Parallel()
	x := DefaultExam()
	x.Validators, x.Scale, x.Rate, x.UplinkMbit, x.RoundTripsMs = 4, 1, 1, 1, []int{2, 2, 2}
	var taken []*order
	x.beside = func(l *load) {
		w, c := l.world, l.ledgers[0].chronicle
		// No exam can ask for half a Mbit/s.
		for _, v := range w.validators {
			v.machine.uplink.restrict(0.5, 0)
		}
		w.every(time.Second/5, func() {
			if w.now < measuringStart || w.now > measuringStart+10*time.Second {
				return
			}
			for _, n := range c.nodes {
				o := w.sign(c, users[0], "", 20*chain.Second, w.pay(), filler(15_800))
				n.process.takeAtCost([]*order{o}, false, func(answers []engine.Admission) {
					if answers[0].Err == nil {
						taken = append(taken, o)
					}
				})
			}
		})
	}
	hasLapsed := false
	for x.Seed = 1; x.Seed <= 12 && !hasLapsed; x.Seed++ {
		taken = nil
		if _, err := x.play(t.Context(), must(schedule.Parse("phase thin 40s")), nil); err != nil {
			// That is another open bug, and ends the run early.
			require.ErrorContains(t, err, "blocks with room have passed it by")
			continue
		}
		require.NotEmpty(t, taken)
		hasLapsed = slices.ContainsFunc(taken, func(o *order) bool { return o.ledger.savedAt[o.ID] == 0 })
	}
	knownbug.Expect(t, "short-lives-expire-on-thin-links", func(t require.TestingT) { require.False(t, hasLapsed) })
}
