package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
	"harbor/internal/lab/schedule"
)

// firstBreach plays one seed after another, until one breaks a promise. Each bug that uses it shows with about
// half of all seeds or more, so a change that only reorders events cannot hide it.
func firstBreach(t *testing.T, x Exam, faults string, breach func(Exam) string) string {
	return firstBreachOf(t, 12, x, faults, breach)
}

// rareSeeds is for a bug that shows with about one seed in ten.
const rareSeeds = 80

func firstBreachOf(t *testing.T, seeds uint64, x Exam, faults string, breach func(Exam) string) string {
	if testing.Short() {
		t.Skip("each seed takes several seconds")
	}
	t.Parallel()
	x.Scale, x.Schedule = 100, must(schedule.Parse(faults))
	for x.Seed = 1; x.Seed <= seeds; x.Seed++ {
		if broken := breach(x); broken != "" {
			return fmt.Sprintf("with seed %d, %s", x.Seed, broken)
		}
	}
	return ""
}

// lostPace wants the second phase to have two thirds of the first one's blocks, and to save half as much.
func lostPace(t *testing.T) func(Exam) string {
	return func(x Exam) string {
		x.Impatient = true
		report, err := x.Run(t.Context(), nil)
		require.NoError(t, err)
		before, after := report.Phases[0], report.Phases[1]
		// A network that was already failing shows nothing.
		if before.BlocksASecond < 0.75 || 3*after.BlocksASecond >= 2*before.BlocksASecond && 2*after.Saved >= before.Saved {
			return ""
		}
		return fmt.Sprintf("%.2f blocks and %d transactions a second fell to %.2f and %d", before.BlocksASecond, before.Saved, after.BlocksASecond, after.Saved)
	}
}

// breachOfSeed plays a random exam without its faults, and then with them.
func breachOfSeed(t *testing.T, seed uint64) (broken string) {
	if testing.Short() {
		t.Skip("the seed takes several seconds")
	}
	t.Parallel()
	x := DrawExam(seed)
	require.NoError(t, x.Settle())
	for _, faults := range []*schedule.Schedule{must(schedule.Parse("phase faults 40s")), x.Schedule} {
		if broken == "" {
			broken = x.sit(t, x.withEnding(faults, settleSpan)).waits(new(Verdict))
		}
	}
	return broken
}

func TestASuddenLoadOnOneCoreKeepsWaits(t *testing.T) { require.Empty(t, breachOfSeed(t, 105)) }

func TestTheProbeOfARandomExamKeepsWaits(t *testing.T) { require.Empty(t, breachOfSeed(t, 30113)) }

// Most seeds of this exam keep the bound, so later ones stand in if a change reorders the events of its own.
func TestABurstAcrossACutKeepsWaits(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes several seconds")
	}
	t.Parallel()
	x, broken := DrawExam(11262), ""
	require.NoError(t, x.Settle())
	for last := x.Seed + 40; x.Seed < last && broken == ""; x.Seed++ {
		broken = x.sit(t, x.Schedule).waits(new(Verdict))
	}
	knownbug.Expect(t, "burst-across-a-cut-waits", func(t require.TestingT) { require.Empty(t, broken) })
}

// The load fits a block, but leaves too little of it to drain the queue of a faulty turn.
func TestASuddenLoadBesideFaultyLeadersKeepsWaits(t *testing.T) {
	x := DefaultExam()
	x.Adversary, x.Cheats, x.Regions, x.Stakes = "stuffer", "v2,v3,v12", "CACACAACBAAABBB", slices.Repeat([]int{1}, x.Validators)
	x.Cores, x.Ledgers, x.BlockInterval, x.RoundTripsMs = 1, 2, time.Second/2, []int{12, 145, 150}
	const faults = "phase calm 2s\nphase burst 8s\nat 2s for 8s burst quill 8000"
	broken := firstBreachOf(t, rareSeeds, x, faults, func(x Exam) string { return x.sit(t, x.Schedule).waits(new(Verdict)) })
	knownbug.Expect(t, "known-04-sudden-load-waits", func(t require.TestingT) { require.Empty(t, broken) })
}

func TestFrozenLeadersInASuddenLoadKeepWaits(t *testing.T) {
	x := DefaultExam()
	x.Cores, x.Ledgers, x.Rate, x.RoundTripsMs = 1, 2, 500, []int{40, 34, 71}
	const faults = "phase calm 4s\nphase burst 7s\nat 4s for 7s burst quill 15000\nat 4.5s for 6s freeze-leaders quill 2"
	broken := firstBreachOf(t, rareSeeds, x, faults, func(x Exam) string { return x.sit(t, x.Schedule).waits(new(Verdict)) })
	knownbug.Expect(t, "known-04-sudden-load-waits", func(t require.TestingT) { require.Empty(t, broken) })
}

// requireShedding wants the second phase to make nine blocks in ten and to save so many a second, as a mean of the seeds.
// No one seed may fall below two thirds of the blocks, or below half of the load that fitted.
func requireShedding(t *testing.T, x Exam, faults string, saved int) {
	var sum PhaseReport
	seeds := 0
	require.Empty(t, firstBreach(t, x, faults, func(x Exam) string {
		x.Impatient = true
		full := must(x.Run(t.Context(), nil)).Phases[1]
		seeds, sum.BlocksASecond, sum.Saved = seeds+1, sum.BlocksASecond+full.BlocksASecond, sum.Saved+full.Saved
		if 3*full.BlocksASecond < 2 || 2*full.Saved < x.Rate {
			return fmt.Sprintf("it made %.2f blocks and saved %d a second", full.BlocksASecond, full.Saved)
		}
		return ""
	}))
	t.Logf("%.2f blocks and %d transactions a second", sum.BlocksASecond/float64(seeds), sum.Saved/seeds)
	require.GreaterOrEqual(t, sum.BlocksASecond/float64(seeds), 0.9)
	require.GreaterOrEqual(t, sum.Saved/seeds, saved)
}

func TestFullMachinesShedLoadAndKeepTheirPace(t *testing.T) {
	x := DefaultExam()
	x.Cores, x.Rate = 1, 500
	requireShedding(t, x, "phase fits 6s\nphase full 12s\nat 0s for 18s cpu-limit all 0.12\nat 6s for 12s burst quill 10000", 3*x.Rate/2)
}

func TestFullLinksShedLoadAndKeepTheirPace(t *testing.T) {
	x := DefaultExam()
	x.UplinkMbit, x.Rate = 8, 1000
	requireShedding(t, x, "phase fits 6s\nphase full 12s\nat 6s for 12s burst quill 12000", 2*x.Rate)
}

// The machines have room for their blocks, but would have none for skips or questions from all to all.
func TestBusyMachinesGetOverAHiccup(t *testing.T) {
	x := DefaultExam()
	x.Cores, x.Ledgers, x.Rate, x.MessageCost = 1, 3, 100, 3*messageCost
	const faults = "phase fits 6s\nphase hiccup 15s\nat 0s for 21s cpu-limit all 0.3\nat 6s for 2s freeze all"
	broken := firstBreach(t, x, faults, lostPace(t))
	require.Empty(t, broken)
}
