package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
)

func onFirstRules(c *ledgertest.Config) { c.Rules = chain.FirstRules }

func (w *world) detail(name string) provider.LedgerDetail {
	return ledgertest.Ask(w.Provider, provider.LedgerDetailQuery, provider.LedgerRequest{Name: name})
}

func limitOf(id chain.LedgerID, mib string) provider.Motion {
	return provider.Motion{Terms: &provider.TermsChange{Ledger: id}, Settings: []provider.SettingChange{{Name: votes.StateLimit, Value: mib}}}
}

func TestStateTermsReachAConsumerFromItsLaunchAndFromAVote(t *testing.T) {
	w := newWorld(t)
	launch := w.NewLedger("new")
	launch.StateTerms = chain.StateTerms{LimitMiB: 5, Price: 3}
	w.Do("alice", provider.Launch.With(launch))
	require.Equal(t, launch.StateTerms, w.detail("new").StateTerms)
	w.approve("new", "v0", "v1", "v2", "v3", "v4")
	launched := w.Consumer("new")
	require.Equal(t, launch.StateTerms, launched.Head().Room.Terms)

	w.Pass(limitOf(launched.ID(), "9"))
	w.follow()
	require.Equal(t, chain.StateTerms{LimitMiB: 9, Price: 3}, launched.Head().Room.Terms)
	require.Equal(t, launch.Terms, launched.Head().Terms)
	require.Zero(t, w.Consumer("quill").Head().Room.Terms)
}

func TestNoBlockOfTheFirstRulesHoldsStateTerms(t *testing.T) {
	w := newWorld(t, onFirstRules)
	launch := w.NewLedger("new")
	launch.StateTerms.Price = 1
	launched := w.Provider.Send("alice", provider.Launch.With(launch))
	voted := w.Provider.Send("v0", provider.Vote.With(provider.Ballot{Validator: "v0", Motion: limitOf(1, "9")}))
	w.follow()
	require.Zero(t, launched.Height+voted.Height)
	w.Provider.MoveTo = 2
	w.follow()
	require.NotZero(t, launched.Height*voted.Height)
}

func TestOnAFullProviderHoldersLeaveAndValidatorsRaiseTheLimit(t *testing.T) {
	w := newWorld(t, func(c *ledgertest.Config) {
		for i := range 10_000 {
			c.Delegations = append(c.Delegations, provider.FoundingDelegation{Delegator: chain.Address{1, byte(i), byte(i >> 8)}, Validator: ledgertest.Validator(i % 7), Amount: 1})
		}
	})
	w.Do("alice", delegate("v0", 10))
	w.Pass(limitOf(chain.ProviderID, "1"))
	w.requireFails(app.ErrStateFull, "bob", delegate("v0", 10))
	w.Do("alice", provider.Undelegate.With(provider.StakeChange{Validator: "v0", Amount: 5}))
	w.Pass(limitOf(chain.ProviderID, "100"))
	w.Do("bob", delegate("v0", 10))
}

func TestALaunchThatTookAnothersNameIsContested(t *testing.T) {
	for _, rules := range []uint32{1, 2} {
		w := foundWorld(t, func(c *ledgertest.Config) { c.Rules = rules })
		w.Do("alice", w.bid("new", 0))
		w.Do("alice", w.bid("other", 0))
		require.False(t, w.detail("new").Contested)
		w.Do("bob", w.bid("new", 1))
		require.True(t, w.detail("new").Contested)
		require.Equal(t, rules == 1, w.detail("other").Contested, "the first rules kept no names")
		w.Provider.MoveTo = 2
		w.follow()
		require.True(t, w.detail("new").Contested)
	}
}
