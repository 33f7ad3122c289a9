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

// newFullWorld has a provider with no room left, on which alice has delegated 10 to v0.
func newFullWorld(t *testing.T) *world {
	w := newWorld(t, func(c *ledgertest.Config) {
		for i := range 10_000 {
			c.Delegations = append(c.Delegations, provider.FoundingDelegation{Delegator: chain.Address{1, byte(i), byte(i >> 8)}, Validator: ledgertest.Validator(i % 7), Amount: 1})
		}
	})
	w.Do("alice", delegate("v0", 10))
	w.Pass(limitOf(chain.ProviderID, "1"))
	return w
}

func TestVitalOperationsCannotGrowAFullProviderWithoutEnd(t *testing.T) {
	w := newFullWorld(t)
	w.Do("alice", undelegate("v0", 1))
	w.requireFails(app.ErrStateFull, "alice", undelegate("v0", 1))
	w.Do("alice", undelegate("v0", 9))

	rotate := func(validator, seed string) chain.Operation {
		key := provider.ProveKey(ledgertest.SigningKey(seed), w.Provider.Genesis.Network, validator, ledgertest.Address(validator))
		return provider.RotateKey.With(provider.KeyRotation{Validator: validator, SigningKey: key})
	}
	require.NotContains(t, w.seated(), "v7")
	w.requireFails(app.ErrStateFull, "v7", rotate("v7", "first"))
	w.Provider.Absent = []string{"v1"}
	w.Do("v1", rotate("v1", "second"))
	w.requireFails(app.ErrStateFull, "v1", rotate("v1", "third"))
}

func TestOnAFullProviderHoldersLeaveAndValidatorsRaiseTheLimit(t *testing.T) {
	w := newFullWorld(t)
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

func TestANameThatMayHaveLapsedBeforeTheMoveIsContestedForAsLongAsItCouldHaveWaited(t *testing.T) {
	w := newWorld(t, onFirstRules, consumers())
	w.Do("alice", w.bid("new", 0))
	w.Now = w.Now.Add(30 * chain.Day)
	w.follow()
	w.Provider.MoveTo = 2
	w.follow()
	w.Do("bob", w.bid("new", 0))
	require.True(t, w.detail("new").Contested)

	w.Now = w.Now.Add(30 * chain.Day)
	w.follow()
	w.Do("bob", w.bid("later", 0))
	require.False(t, w.detail("later").Contested)
}
