package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lightExam has a twentieth of the load. Its waits are simulated, so they are the same on any machine.
func lightExam(phases ...string) Exam {
	x := DefaultExam()
	x.Seed, x.Rate, x.Scale, x.Phases = 1, 100, 10, phases
	return x
}

func TestAnExamServesEveryRegionThatCanReachAQuorum(t *testing.T) {
	t.Parallel()
	report, err := lightExam("region-cut", "return").Run(t.Context(), nil)
	require.NoError(t, err)
	require.Zero(t, report.Unanswered)
	cut, back := report.Phases[0], report.Phases[1]
	for _, r := range cut.Regions[:regionC] {
		require.InDelta(t, 750, r.P50Ms, 350, "half a block, and the crossings between A and B")
		require.Greater(t, r.FinalMs, uint64(report.Exam.RoundTripsMs[0]))
	}
	require.Greater(t, cut.Regions[regionC].LongestGapMs, int64(19_000))
	require.Less(t, back.Regions[regionC].P50Ms, uint64(2000))
	require.InDelta(t, 1, back.SignaturesPerTx, 0.6, "the engine must count its work, or it computes for free")
	require.InDelta(t, 1.2, back.RunsPerTx, 0.5)
}

func TestAnExamAlwaysGivesTheSameFigures(t *testing.T) {
	t.Parallel()
	x := lightExam("thaw")
	require.Equal(t, must(x.Run(t.Context(), nil)), must(x.Run(t.Context(), nil)))
}

func TestASmallNetworkKeepsTheFullOnesShares(t *testing.T) {
	for _, count := range []int{15, 23, 30, fullSize} {
		var total, minority float64
		var byRegion [regions]float64
		x := DefaultExam()
		x.Validators, x.Adversary = count, mute
		validators := x.plan().validators
		for _, v := range validators {
			total += float64(v.ceiling)
			if byRegion[v.region] += float64(v.ceiling); v.adversary != "" {
				minority += float64(v.ceiling)
			}
		}
		require.InDelta(t, 0.13, float64(validators[0].ceiling)/total, 0.01)
		require.InDelta(t, 0.30, minority/total, 0.01)
		require.InDeltaSlice(t, []float64{0.45, 0.32, 0.23}, []float64{byRegion[0] / total, byRegion[1] / total, byRegion[2] / total}, 0.01)
	}
}

func TestTasksShareTheCoresAndNoneGetsMoreThanOne(t *testing.T) {
	w := new(world)
	w.every(time.Hour, func() {})
	cores := &shared{world: w, units: 2}
	var ends []time.Duration
	for _, seconds := range []int{5, 1, 1, 2} {
		cores.serve(time.Duration(seconds)*time.Second, func() { ends = append(ends, w.now/time.Second) })
	}
	w.runFor(time.Minute)
	require.Equal(t, []time.Duration{2, 2, 3, 6}, ends)
	require.Equal(t, 9*time.Second, cores.used)
}

func TestALoopWaitsForItsChargeWhileJobsRunBesideIt(t *testing.T) {
	x := lightExam()
	w := newWorld(x.plan(), nil)
	w.runFor(loadStart)
	p, start := w.nodes[0].process, w.now
	const txs = 10_000
	charge := txs * time.Duration(x.Scale) * runCost
	var jobRan, sentEarly, sentLate, nextCall time.Duration
	stamp := func(at *time.Duration) func() { return func() { *at = w.now - start } }
	p.call(func() {
		p.inBackground(stamp(&jobRan), func() {})
		p.afterWork(stamp(&sentEarly))
		p.meter.work.TxsRun.Add(txs)
		p.afterWork(stamp(&sentLate))
	})
	p.call(stamp(&nextCall))
	w.runFor(2 * charge)
	require.Nil(t, w.violation)
	require.Positive(t, jobRan)
	require.Less(t, max(jobRan, sentEarly), charge/100)
	require.InEpsilon(t, charge, sentLate, 0.01)
	require.GreaterOrEqual(t, nextCall, sentLate)
}

func TestAValidatorsNodesShareOneUplink(t *testing.T) {
	x := lightExam()
	x.UplinkMbit = 8
	w := newWorld(x.plan(), nil)
	w.runFor(loadStart)
	start, megabyte := w.now, make([]byte, 1e6)
	var took time.Duration
	for _, n := range w.validators[0].nodes {
		n.process.ends[0].transmit(megabyte, bulkLane, func() { took = w.now - start })
		require.GreaterOrEqual(t, n.process.Queued(n.process.ends[0].far.owner.id), len(megabyte))
	}
	w.runFor(3 * time.Second)
	require.InEpsilon(t, 2*time.Second, took, 0.05)
}
