package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

// haltAndOffend cuts quill off for five minutes, and returns a double-sign from the end of that time.
func (w *world) haltAndOffend() *chain.Delivery {
	quill := w.Consumer("quill")
	w.Run(5 * chain.Second)
	quill.Cut = true
	w.Run(5 * chain.Minute)
	offence := quill.DoubleSign("v2", quill.Head().Height+1)
	quill.Cut = false
	return offence
}

func TestAWitnessHasAWholeUnbondingPeriodToReportAnOffenceLateInAHalt(t *testing.T) {
	w := newWorld(t, setting("retire_after", "never"), setting("unbonding_period", "5m"))
	offence := w.haltAndOffend()
	w.Run(4 * chain.Minute)
	require.NoError(t, w.Provider.Try(offence))
}

func TestAWitnessHasThatPeriodAlsoWhereConsumersRetireUnasked(t *testing.T) {
	w := newWorld(t, setting("unbonding_period", "5m"))
	offence := w.haltAndOffend()
	w.Run(4 * chain.Minute)
	knownbug.Expect(t, "evidence-expires-early-after-halt", func(t require.TestingT) {
		require.NoError(t, w.Provider.Try(offence))
	})
}

func TestAHaltDelaysAWithdrawalAsForecastAndNobodyIsToldToRetireItsLedger(t *testing.T) {
	w := newWorld(t, setting("retire_after", "never"), setting("unbonding_period", "5m"), delegation("alice", "v2", 100))
	quill := w.Consumer("quill")
	w.Run(5 * chain.Second)
	quill.Cut = true
	w.Do("alice", undelegate("v2", 100))
	w.Run(chain.Minute)
	quill.Cut = false
	resumed := w.Now
	w.Run(80 * chain.Second)
	wait := w.stake("alice").Withdrawals[0].Wait
	require.Equal(t, provider.ReasonUnbonding, wait.Reason)
	require.InDelta(t, uint64(resumed.Add(5*chain.Minute)), uint64(wait.Earliest), float64(5*chain.Second))
	for w.paid("alice") == 0 {
		require.Zero(t, w.ledger("quill").VoteBy)
		require.LessOrEqual(t, w.Now, *wait.Latest)
		w.Step()
	}
	require.GreaterOrEqual(t, w.Now, wait.Earliest)
	w.Provider.Replay(func(height uint64) bool { return height%50 == 0 })
}

func TestHaltsOneAfterAnotherHoldEachWithdrawalOnlyForItsOwn(t *testing.T) {
	w := newWorld(t, setting("retire_after", "never"), delegation("alice", "v2", 100))
	w.Run(5 * chain.Second)
	for i := range 3 {
		halted := w.Consumers[i]
		halted.Cut = true
		if i == 0 {
			w.Do("alice", undelegate("v2", 100))
		}
		w.Run(40 * chain.Second)
		halted.Cut = false
		w.Run(10 * chain.Second)
	}
	w.Run(35 * chain.Second)
	require.EqualValues(t, 100, w.paid("alice"))
}

func TestOnlyAHaltThatEndsUnderVersionSevenHoldsTheHorizon(t *testing.T) {
	for moveTo, isInTime := range map[uint32]bool{chain.GuardedRules: false, chain.WideRules: true} {
		onSix := func(c *ledgertest.Config) { c.Rules = chain.GuardedRules }
		w := foundWorld(t, setting("retire_after", "never"), setting("unbonding_period", "5m"), onSix)
		offence := w.haltAndOffend()
		w.Provider.MoveTo = moveTo
		w.Run(4 * chain.Minute)
		require.Equal(t, isInTime, w.Provider.Try(offence) == nil)
	}
}
