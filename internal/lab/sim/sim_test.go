package sim

import (
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryPromiseHoldsOnAFixedSetOfSeeds(t *testing.T) {
	counts, violation := RunMany(t.Context(), Run, 1, quickSeeds, runtime.GOMAXPROCS(0), func(Counts) {})
	require.Nil(t, violation)
	require.Equal(t, quickSeeds, counts.Runs)
	require.Greater(t, counts.Blocks, 20*quickSeeds)
	require.Greater(t, counts.Faults, 10*quickSeeds)
	for _, what := range []string{"block of a later round", "change of the set", "hand-over after a halt", "payout", "restart with a candidate in the log", "part in shards"} {
		require.Positive(t, counts.Reached[what], what)
	}
	require.Zero(t, counts.Reached["honest peer held back"])
	requireLargeBlocksWithoutHeavyLoad(t, counts.Reached[largeBlock])
}

const largeBlock = "block of 100 KiB or more"

// requireLargeBlocksWithoutHeavyLoad wants a large block for every quickSeeds runs, of which the first have found some.
// Only one run in four has any, so the rate is taken over four times as many, and new draws will hardly fail it by chance.
func requireLargeBlocksWithoutHeavyLoad(t *testing.T, found int) {
	const wanted = 4
	for seed, runs := uint64(quickSeeds+1), quickSeeds; found < wanted && runs < wanted*quickSeeds; seed++ {
		if !drawPlan(seed).heavy {
			counts, violation := RunMany(t.Context(), Run, seed, 1, 1, func(Counts) {})
			require.Nil(t, violation)
			runs, found = runs+1, found+min(counts.Reached[largeBlock], 1)
		}
	}
	require.GreaterOrEqual(t, found, wanted, largeBlock)
}

// None of the first seeds draws a heavy load.
func TestEveryPromiseHoldsWithLargeBlocks(t *testing.T) {
	t.Parallel()
	large, streamed := 0, 0
	for seed, runs := uint64(1), 0; runs < 3; seed++ {
		if drawPlan(seed).heavy {
			counts, violation := RunMany(t.Context(), Run, seed, 1, 1, func(Counts) {})
			require.Nil(t, violation)
			require.Zero(t, counts.Reached["honest peer held back"])
			streamed += counts.Reached["block of several parts"]
			runs, large = runs+1, large+counts.Reached[largeBlock]
		}
	}
	require.Positive(t, large)
	require.Positive(t, streamed)
}

// Fees travel every 15 s, so most storms end or halt the ledgers before there is anything to claim.
func TestEveryPromiseHoldsWhileRewardsAreClaimed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		p := calmPlan(4, 2)
		p.seed, p.storm, p.faultGap, p.churn, p.faults = seed, 70*time.Second, 15*time.Second, 1, allFaults
		w := newWorld(p, nil)
		w.storm()
		w.demandRecovery()
		require.Nil(t, w.violation)
		require.Positive(t, w.counts.Reached["reward claimed"], "seed %d", seed)
	}
}

// Calm plans have no cheats and move no stake, so drawn ones must reach a claim too.
func TestEveryPromiseHoldsOnFurtherSeedsUntilARewardIsClaimed(t *testing.T) {
	t.Parallel()
	for seed := uint64(quickSeeds + 1); seed <= 10*quickSeeds; seed++ {
		counts, violation := RunMany(t.Context(), Run, seed, 1, 1, func(Counts) {})
		require.Nil(t, violation)
		if counts.Reached["reward claimed"] > 0 {
			return
		}
	}
	require.Fail(t, "no run claimed a reward")
}

const quickSeeds = 16

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	t.Parallel()
	first, second := Run(101, nil), Run(102, nil)
	require.Equal(t, first, Run(101, io.Discard), "a trace must not change the run")
	require.Equal(t, second, Run(102, nil))
	require.NotEqual(t, first.Fingerprint, second.Fingerprint)
}

func TestEachAdversaryCostsNothingButTime(t *testing.T) {
	t.Parallel()
	for _, a := range allAdversaries {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			p := withCheat(calmPlan(4, 1), a.name)
			p.storm, p.faultGap, p.churn, p.faults = 12*time.Second, time.Second, 1, allFaults
			s := newScript(t, p)
			s.storm()
			s.recovers()
		})
	}
}

func TestCheatsAndLostDisksStayUnderAThird(t *testing.T) {
	t.Parallel()
	s := newScript(t, withCheat(calmPlan(7, 0), withholder))
	first, other := s.nodes[0], s.nodes[1]
	require.True(t, first.loseData(first.disk.Clone()))
	require.False(t, other.loseData(other.disk.Clone()), "three of seven would be faulty")
	first.start()
	s.awaitLevel(first)
	// A node that is level may be one block behind, and no more.
	level := s.provider().height()
	s.await("it has flushed a new block", func() bool { return first.saved >= first.recoversAt })
	require.LessOrEqual(t, s.provider().height(), level+1)
	require.True(t, other.loseData(other.disk.Clone()), "the first has recovered")
}
