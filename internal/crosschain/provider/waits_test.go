package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/stake"
)

func TestAnOutageOfTheProviderUsesUpNoTimeForEvidence(t *testing.T) {
	for name, founding := range map[string][]option{"new rules": nil, "a withdrawal from before the move": {oldRules}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, append(founding, consumers())...)
			w.follow()
			evidence := w.Provider.DoubleSign("v1", w.height())
			exit := w.Do("v1", undelegate("v1", 200))
			w.Now, w.Provider.MoveTo = w.Now.Add(chain.Day), chain.NewestRules
			w.Run(10 * chain.Second)
			waiting := w.stake("v1").Withdrawals[0]
			require.Equal(t, provider.ReasonUnbonding, waiting.Reason)
			require.Equal(t, w.Now.Add(90*chain.Second), waiting.Earliest)

			w.Run(70 * chain.Second)
			w.punish(evidence)
			w.runUntilPaid("v1")
			require.EqualValues(t, 190, w.paid("v1"))
			require.Equal(t, exit+100, w.height())
			require.LessOrEqual(t, w.Now, *waiting.Latest)
		})
	}
}

func TestAVoteOnTheBlockIntervalLeavesAWithdrawalItsPeriod(t *testing.T) {
	t.Parallel()
	for _, interval := range []string{"250ms", "5s"} {
		w := foundWorld(t, consumers())
		w.Do("v1", undelegate("v1", 100))
		exit := w.Now
		w.Run(49 * chain.Second)
		w.Pass(change("block_interval", interval))
		w.Now = w.Now.Add(chain.Hour)
		w.runUntilPaid("v1")
		require.Equal(t, chain.Hour+100*chain.Second, w.Now.Since(exit), interval)
	}
}

func TestAnUnbondingPeriodThatWasLengthenedStaysLongForWhatWaited(t *testing.T) {
	w := newWorld(t, consumers())
	w.Do("v1", undelegate("v1", 100))
	exit := w.Now
	w.Run(30 * chain.Second)
	w.Pass(change("unbonding_period", "150s"))
	w.Pass(change("unbonding_period", "60s"))
	w.Do("v2", undelegate("v2", 100))
	behind := w.stake("v2").Withdrawals[0].Earliest
	w.runUntilPaid("v1")
	require.Equal(t, 150*chain.Second, w.Now.Since(exit))
	w.runUntilPaid("v2")
	require.Equal(t, behind, w.Now)
}

func TestAShorterRetireAfterKeepsALaggingConsumersDeadline(t *testing.T) {
	w := newWorld(t, setting("retire_after", "2m"))
	w.Consumer("quill").Cut = true
	w.Run(90 * chain.Second)
	deadline := *w.ledger("quill").Deadline
	w.Pass(change("retire_after", "10s"))
	require.Equal(t, provider.StateRunning, w.ledger("quill").State)
	require.Equal(t, deadline, *w.ledger("quill").Deadline)
}

func TestAShorterLaunchGraceAppliesOnlyToLaterLaunches(t *testing.T) {
	w := newWorld(t, setting("launch_grace", "60s"), setting("downtime_window", "10"))
	w.Provider.Absent, w.Consumer("quill").Absent = []string{"v1"}, []string{"v2"}
	w.Pass(change("launch_grace", "0s"))
	w.Launch("late").Absent = []string{"v3"}
	w.Run(55 * chain.Second)
	require.Equal(t, []chain.Event{{Kind: provider.EventBan, Subject: "v3"}}, w.events(provider.EventBan))
	w.Run(30 * chain.Second)
	require.Len(t, w.events(provider.EventBan), 3)
}

func TestAShorterDowntimeWindowLetsOpenOnesRunToTheirEnd(t *testing.T) {
	w := newWorld(t, setting("downtime_window", "60"))
	w.Provider.Absent, w.Consumer("quill").Absent = []string{"v1"}, []string{"v2"}
	w.Run(30 * chain.Second)
	w.Pass(change("downtime_window", "20"))
	w.Pass(change("downtime_window", "10"))
	w.Run(28 * chain.Second)
	require.Empty(t, w.events(provider.EventBan))
	w.Run(2 * chain.Second)
	require.Len(t, w.events(provider.EventBan), 2)
}

func TestAHolderWithTheMostOpenEntriesCanStillLeave(t *testing.T) {
	w := newWorld(t, consumers(), stakes(10_000, 10_000), setting("unbonding_period", "1h"))
	for range stake.MaxEntries {
		w.Provider.Send("bob", delegate("v0", 2))
		w.Do("alice", delegate("v0", 2))
	}
	w.requireFails(provider.ErrTooManyEntries, "alice", delegate("v0", 1))
	w.Do("bob", redelegate("v0", "v1", 2*stake.MaxEntries))
	w.Do("bob", undelegate("v1", 2*stake.MaxEntries))

	// Each withdrawal splits a lot, which makes the largest holding that there can be.
	left := uint64(2*stake.MaxEntries - 1)
	w.Do("alice", undelegate("v0", 1))
	for range stake.MaxEntries - 2 {
		w.Do("alice", undelegate("v0", 2))
		left -= 2
	}
	w.requireFails(provider.ErrTooManyEntries, "alice", undelegate("v0", 1))
	w.Do("alice", undelegate("v0", left))
	require.Empty(t, w.stake("alice").Delegations)
	require.Len(t, w.stake("alice").Withdrawals, stake.MaxEntries)
}
