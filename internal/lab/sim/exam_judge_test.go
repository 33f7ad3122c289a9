package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/schedule"
)

// smallExam is seven equal validators, in ABCABAC, through 20 s with the faults on some lines.
func smallExam(faults string) *Exam {
	x := DefaultExam()
	x.Seed, x.Validators, x.Rate, x.Scale = 1, 7, 300, 20
	x.Schedule = must(schedule.Parse("phase faults 20s\n" + faults))
	return &x
}

func (x *Exam) sit(t *testing.T, s *schedule.Schedule) judge {
	played, err := x.play(t.Context(), s, nil)
	require.NoError(t, err)
	return x.newJudge(played)
}

func TestAnOutlookFollowsFromTheFaultsAndTheDistances(t *testing.T) {
	look := func(faults string, at time.Duration) *outlook {
		x := smallExam(faults)
		d := &dealer{layout: x.layout()}
		d.blows = must(d.layout.Aim(x.Schedule))
		return x.newBench(d).outlook(at, at)
	}
	all := slices.Repeat([]bool{true}, 7)
	calm, cable := look("", 0), look("at 0s for 9s cut A C", 0)
	require.Equal(t, []any{all, 102 * time.Millisecond, false}, []any{calm.sound, calm.hop, calm.unsettled})
	require.Equal(t, []any{all, 119 * time.Millisecond, true}, []any{cable.sound, cable.hop, cable.unsettled}, "the way is through B")
	require.Equal(t, []bool{true, false, true, true, false, true, true}, look("at 0s for 9s unheard B", 0).sound)
	require.Equal(t, []bool{true, true, false, true, true, true, false}, look("at 0s for 9s cut C", 0).sound)
	require.Nil(t, look("at 0s for 9s cut A C\nat 0s for 9s slow-disk B 5", 0).sound, "a sick carrier is not counted on")
	require.Nil(t, look("at 0s for 9s kill A", 14*time.Second).sound, "a fault lingers")
	require.Equal(t, all, look("at 0s for 9s kill A", 15*time.Second).sound)
	require.True(t, look("at 0s for 9s burst quill 100000", 0).overloaded)
}

func TestWaitsAreJudgedOnlyByTheFaultsThatExcuseThem(t *testing.T) {
	t.Parallel()
	x := smallExam("at 14s for 6s freeze all")
	j := x.sit(t, x.Schedule)
	var excused, blamed Verdict
	require.Empty(t, j.waits(&excused))
	require.InDelta(t, 0.6, float64(excused.Judged)/float64(excused.Sent), 0.08, "all that was due before the freeze")

	// To a judge that knows of no fault, the same run is an engine that stalls by itself.
	j.blows = nil
	require.Contains(t, x.newJudge(j.sitting).waits(&blamed), "in phase faults, on quill")
	require.Equal(t, blamed.Sent, blamed.Judged)
}

func TestABoundGrowsOnlyWithTheFaultyTurnsThatATransactionMeets(t *testing.T) {
	t.Parallel()
	x := smallExam("at 0s for 20s loss v1 1")
	j := x.sit(t, x.Schedule)
	c, seen := j.sitting.ledgers[0].crowds[regionA], map[int]time.Duration{}
	for _, o := range c.errands {
		if b, promised := j.boundOf(c, o); promised && j.sitting.periods[0].holds(o.sentAt) {
			seen[b.faultyTurns] = b.wait
		}
	}
	look := j.outlook(j.start, j.start)
	require.Equal(t, look.hop+look.period+2*look.round, seen[0])
	require.Equal(t, seen[0]+look.period+look.round, seen[1])
}

func TestAdversariesThatLeadBeyondTheirShareBreakTurns(t *testing.T) {
	t.Parallel()
	x := smallExam("")
	j := x.sit(t, x.Schedule)
	j.plan.validators[1].adversary, j.plan.validators[2].adversary = mute, mute
	require.Empty(t, j.turns(), "they have only their own turns")
	for _, c := range j.sitting.world.ledgers {
		for i, b := range c.blocks {
			if i%3 != 0 {
				b.Header.Leader = "v01"
			}
		}
	}
	require.Contains(t, j.turns(), "the adversaries built")
}

func TestTheJudgeKnowsTheAdversariesAsTheyAreFounded(t *testing.T) {
	x := DefaultExam()
	x.Adversary = "many-names"
	bench, w := x.newBench(&dealer{layout: x.layout()}), newWorld(x.plan(), nil)
	for i, v := range w.validators {
		require.Equal(t, v.cheat == nil, bench.outlook(0, 0).sound[i], v.name)
		require.Equal(t, w.stake.Stake(v.name), bench.layout.Stakes[i], v.name)
	}
}

func TestAMarkShowsInTheProbeAlone(t *testing.T) {
	t.Parallel()
	x := smallExam("")
	x.Cores, x.Scale, x.Rate, x.Placement = 2, 50, 800, OneMachine
	ending := x.withEnding(new(schedule.Schedule), time.Second)
	unharmed := x.sit(t, ending)
	x.Seed++
	require.Empty(t, x.sit(t, ending).mark(unharmed))

	// The judge is not told of this limit, which leaves room for the usual load and too little for the probe.
	ending.Faults = append(ending.Faults, schedule.Fault{For: ending.Length(), Kind: schedule.CPULimit, On: schedule.All, Amount: 0.4})
	marked := x.sit(t, ending)
	marked.blows = marked.blows[:1]
	require.Contains(t, marked.mark(unharmed), "in phase probe")
}

func TestSeedsDrawEveryFaultAndCanBeReplayedFromText(t *testing.T) {
	t.Parallel()
	kinds, cheating, promising := map[schedule.Kind]bool{}, 0, 0
	const seeds = 200
	for seed := range uint64(seeds) {
		x := DrawExam(seed)
		require.NoError(t, x.Settle())
		require.Equal(t, x, DrawExam(seed))
		require.Equal(t, x.Schedule, must(schedule.Parse(x.Schedule.String())))
		for _, f := range x.Schedule.Faults {
			kinds[f.Kind] = true
		}
		if x.Adversary != "" {
			cheating++
		}
		if x.keepsAHealthyQuorum() {
			promising++
		}
	}
	require.Len(t, kinds, 14)
	require.InDelta(t, seeds/3, cheating, seeds/8)
	require.Greater(t, promising, seeds*3/4)
	require.Less(t, promising, seeds)
}

// Each of these seeds once broke Waits. journal/random-exam.md says how.
func TestRandomExamsPass(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes several seconds")
	}
	for _, seed := range []uint64{2138, 2244, 2256, 2317, 2381, 3521} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			report, err := DrawExam(seed).Run(t.Context(), nil)
			require.NoError(t, err)
			require.Empty(t, report.Verdict.Broken)
			require.Greater(t, report.Verdict.Judged, report.Verdict.Sent/2)
		})
	}
}
