package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// hold is what a test network's consumer waits between its notice and its retirement.
const hold = (30 + 2 + 60) * chain.Second

func (w *world) runUntilIs(consumer, state string) {
	w.RunUntil(20*chain.Minute, func() bool { return w.ledger(consumer).State == state })
}

// requireLasted allows a wait to be rounded up to whole blocks of at most a second, and never down.
func (w *world) requireLasted(since chain.Time, wait chain.Duration) {
	w.t.Helper()
	require.GreaterOrEqual(w.t, w.Now.Since(since), wait)
	require.LessOrEqual(w.t, w.Now.Since(since), wait+2*chain.Second)
}

func TestAVoteOnTheBlockIntervalLeavesEveryDeadlineItsLength(t *testing.T) {
	for name, intervals := range map[string][2]string{"slower": {"200ms", "1s"}, "faster": {"1s", "200ms"}} {
		// The outage leaves only the count of blocks to end each wait.
		vote := func(w *world, since chain.Time, more ...string) chain.Time {
			w.Run(10 * chain.Second)
			w.Pass(change(append(more, "block_interval", intervals[1])...))
			w.Now = w.Now.Add(chain.Hour)
			return since.Add(chain.Hour)
		}
		founded := func(t *testing.T) *world {
			w := newWorld(t, consumers("quill"), setting("block_interval", intervals[0]), setting("retire_after", "20s"))
			w.Consumer("quill").Stopped = true
			return w
		}
		t.Run(name+" before the notice", func(t *testing.T) {
			w := founded(t)
			w.Step()
			first := vote(w, w.Now)
			w.runUntilIs("quill", provider.StateRetiring)
			// A consumer makes a period's worth of the faster blocks, of which 11 took 800 ms longer.
			w.requireLasted(first, (60+20)*chain.Second+map[string]chain.Duration{"faster": 11 * 800 * chain.Millisecond}[name])
			notice := w.Now
			w.runUntilIs("quill", provider.StateRetired)
			w.requireLasted(notice, hold)
		})
		t.Run(name+" after the notice", func(t *testing.T) {
			w := founded(t)
			w.Pass(retire(w.Consumer("quill")))
			notice := vote(w, w.Now)
			w.runUntilIs("quill", provider.StateRetired)
			w.requireLasted(notice, hold)
		})
		t.Run(name+" with a shorter maturity period", func(t *testing.T) {
			w := founded(t)
			voted := vote(w, w.Now.Add(10*chain.Second), "maturity_period", "5s")
			w.runUntilIs("quill", provider.StateRetiring)
			w.requireLasted(voted, (60+20)*chain.Second)
		})
	}
}

func TestAWaitThatAVoteStretchedUnderOlderRulesShrinksAtTheMove(t *testing.T) {
	w := newWorld(t, consumers("quill", "tessel"), beforeStrictRules, setting("block_interval", "10ms"))
	w.Pass(retire(w.Consumer("quill")))
	w.Pass(change("block_interval", "1s"))
	w.Provider.MoveTo = chain.StrictRules
	w.Step()
	moved := w.Now
	w.Pass(retire(w.Consumer("tessel")))
	w.runUntilIs("quill", provider.StateRetired)
	w.requireLasted(moved, hold)
	w.runUntilIs("tessel", provider.StateRetired)
	w.requireLasted(moved, hold)
}

func TestAVoteAddsToARetirementOnlyWhatItsLongestPeriodsHaveGrown(t *testing.T) {
	for name, c := range map[string]struct {
		votes [][]string
		added chain.Duration
	}{
		"one grows":                 {[][]string{{"clock_allowance", "3s"}}, chain.Second},
		"one grows and one shrinks": {[][]string{{"trust_period", "40s", "maturity_period", "20s"}}, 10 * chain.Second},
		"down and up again":         {[][]string{{"maturity_period", "20s"}, {"maturity_period", "60s"}}, 0},
		"up, down and further up":   {[][]string{{"trust_period", "40s"}, {"trust_period", "20s"}, {"trust_period", "45s"}}, 15 * chain.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, consumers("quill"))
			w.Pass(retire(w.Consumer("quill")))
			notice := w.Now
			w.Run(80 * chain.Second)
			for _, vote := range c.votes {
				w.Pass(change(vote...))
			}
			w.runUntilIs("quill", provider.StateRetired)
			require.Equal(t, hold+c.added, w.Now.Since(notice))
		})
	}
}

func TestThePublishedBoundHoldsForAWithdrawalAfterAVoteForAShorterTimeout(t *testing.T) {
	w := newWorld(t, consumers("quill"), setting("retire_after", "5m"))
	w.Consumer("quill").Stopped = true
	w.Run(5 * chain.Second)
	w.Pass(change("retire_after", "20s"))
	w.Do("v1", undelegate("v1", 100))
	latest := *w.stake("v1").Withdrawals[0].Latest
	w.runUntilPaid("v1")
	require.LessOrEqual(t, w.Now, latest)
	require.Less(t, latest.Since(w.Now), chain.Minute)
}

func TestByDefaultNoFaultAloneReleasesStake(t *testing.T) {
	for name, defaults := range map[string]chain.Settings{"real": chain.DefaultSettings(), "devnet": chain.DevnetSettings()} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, consumers("quill"), setting("retire_after", defaults.RetireAfter.String()), setting("block_interval", "10s"))
			w.Run(30 * chain.Second)
			quill := w.Consumer("quill")
			quill.Cut = true
			quill.Offer(w.doubleSign("v1", "quill"))
			w.Do("v1", undelegate("v1", 1000))
			require.Nil(t, w.stake("v1").Withdrawals[0].Latest)
			w.Run(40 * chain.Minute)
			require.Zero(t, w.paid("v1"))

			quill.Cut = false
			w.runUntilPaid("v1")
			require.EqualValues(t, 950, w.paid("v1"))
			require.Equal(t, provider.StateRunning, w.ledger("quill").State)
		})
	}
}

func TestAVoteByTheTimeThatIsNamedDelaysNoWithdrawal(t *testing.T) {
	w := newWorld(t, setting("retire_after", "never"), setting("unbonding_period", "5m"))
	w.Run(2 * chain.Minute)
	w.Consumer("quill").Stopped = true
	w.Run(2 * chain.Second)
	require.Zero(t, w.ledger("quill").VoteBy)
	awaited := w.Provider.Blocks[w.ledger("quill").MaturedThrough].Header
	w.RunUntil(chain.Minute, func() bool { return w.ledger("quill").VoteBy > 0 })
	late := w.ledger("quill")
	require.Greater(t, late.VoteBy, w.Now)
	require.Contains(t, late.Advice(w.Now), "`harbor consumer retire quill`. A vote by ")

	w.Run(late.VoteBy.Since(w.Now))
	require.Zero(t, w.ledger("tessel").VoteBy)
	w.Pass(retire(w.Consumer("quill")))
	require.Zero(t, w.ledger("quill").VoteBy)
	w.RunUntil(5*chain.Minute, func() bool { return w.overview().Horizon >= awaited.Height })
	require.Equal(t, 5*chain.Minute, w.Now.Since(awaited.Time))
}

func TestAnOutageOfTheProviderMakesNoConsumerLate(t *testing.T) {
	w := newWorld(t, consumers("quill"))
	w.Run(2 * chain.Minute)
	w.Now = w.Now.Add(chain.Day)
	for range 120 {
		w.Step()
		require.Zero(t, w.ledger("quill").VoteBy)
	}
}

// A consumer counts its blocks at the interval in force, so this vote makes its next acknowledgements later.
func TestAVoteForFasterBlocksRetiresNoHealthyConsumer(t *testing.T) {
	w := newWorld(t, consumers("quill"), setting("retire_after", "12s"))
	w.Run(70 * chain.Second)
	w.Pass(change("block_interval", "200ms"))
	w.Run(70 * chain.Second)
	require.Empty(t, w.events(provider.EventRetiring))
}
