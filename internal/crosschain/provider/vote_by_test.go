package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestNoTimeIsLeftForAVoteOnceAnOlderLeaseOutlastsTheWithdrawal(t *testing.T) {
	for name, c := range map[string]struct {
		awaitedFor chain.Duration
		delayed    bool
	}{"shortened early": {100 * chain.Second, false}, "shortened late": {215 * chain.Second, true}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, setting("retire_after", "never"), setting("unbonding_period", "5m"), setting("trust_period", "100s"))
			w.Run(2 * chain.Minute)
			w.Consumer("quill").Stopped = true
			w.Run(2 * chain.Second)
			awaited := w.Provider.Blocks[w.ledger("quill").MaturedThrough].Header
			w.Run(awaited.Time.Add(c.awaitedFor).Since(w.Now))
			w.Pass(change("trust_period", "10s"))
			late := w.ledger("quill")
			require.NotZero(t, late.VoteBy)
			require.Equal(t, c.delayed, late.VoteBy < w.Now)

			w.Pass(retire(w.Consumer("quill")))
			w.RunUntil(10*chain.Minute, func() bool { return w.overview().Horizon >= awaited.Height })
			require.Equal(t, c.delayed, w.Now.Since(awaited.Time) > 5*chain.Minute)
		})
	}
}

func TestAVoteInTimeDelaysNoWithdrawalHoweverLateTheProvidersBlocksAre(t *testing.T) {
	for name, late := range map[string]struct{ before, after chain.Duration }{
		"before the vote": {chain.Second, 0}, "after it": {0, chain.Second}, "throughout": {chain.Second, chain.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, setting("retire_after", "never"), setting("unbonding_period", "5m"), setting("trust_period", "100s"))
			w.Run(2 * chain.Minute)
			w.Consumer("quill").Stopped = true
			w.Run(2 * chain.Second)
			awaited := w.Provider.Blocks[w.ledger("quill").MaturedThrough].Header
			stepLate := func(by chain.Duration) {
				w.Now = w.Now.Add(by)
				w.Step()
			}
			w.Pass(change("trust_period", "10s"))
			for voteBy := chain.Time(0); voteBy == 0 || w.Now.Add(3*chain.Second) < voteBy; voteBy = w.ledger("quill").VoteBy {
				stepLate(late.before)
			}
			w.Pass(retire(w.Consumer("quill")))
			for w.Provider.Head().Height < awaited.Height+300 {
				stepLate(late.after)
			}
			require.GreaterOrEqual(t, w.overview().Horizon, awaited.Height, "the unbonding period, too, counts blocks")
		})
	}
}
