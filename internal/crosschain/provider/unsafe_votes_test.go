package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func ballotOfV0(m provider.Motion) chain.Operation {
	return provider.Vote.With(provider.Ballot{Validator: "v0", Motion: m})
}

func providerFee(fee uint64) provider.Motion {
	return provider.Motion{Terms: &provider.TermsChange{Ledger: chain.ProviderID, Fee: &fee}}
}

func TestOnlyTheStrictRulesRefuseAVoteThatWouldEndAHealthyLedger(t *testing.T) {
	w, old := newWorld(t), foundWorld(t, beforeStrictRules)
	for _, m := range []provider.Motion{
		providerFee(ledgertest.Funds / 2),
		{Terms: &provider.TermsChange{Ledger: chain.ProviderID, Version: 2}},
		change("retire_after", "10s"),
		change("retire_after", "1m", "block_interval", "8s"),
		change("clock_allowance", "30s"),
		change("trust_period", "4s"),
	} {
		w.requireFails(app.ErrInvalid, "v0", ballotOfV0(m))
		old.Do("v0", ballotOfV0(m))
	}
	w.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: w.Consumer("quill").ID(), Fee: new(chain.MaxAmount)}})
}

func TestANetworkWithTightSettingsCanStillVoteOnOthers(t *testing.T) {
	w := newWorld(t, consumers(), setting("retire_after", "1s"), setting("clock_allowance", "1m"))
	w.Pass(change("max_validators", "8"))
	w.Pass(change("retire_after", "never"))
	w.Pass(change("clock_allowance", "2s"))
	require.Len(t, w.events(provider.EventSettings), 3)
}

func TestTheHighestFeeThatPassesCanBeVotedBack(t *testing.T) {
	w := newWorld(t, consumers())
	w.Pass(providerFee(ledgertest.Funds / 10))
	require.EqualValues(t, ledgertest.Funds/10, w.overview().Terms.Fee)
	w.Pass(providerFee(ledgertest.Funds / 11))
	w.Pass(providerFee(1))
	require.EqualValues(t, 1, w.overview().Terms.Fee)
}

func TestAFeeIsVoidIfAQuorumCanNoLongerPayItAtItsHeight(t *testing.T) {
	w := newWorld(t, consumers())
	motion := providerFee(1000)
	motion.AtHeight = 10
	w.Pass(motion)
	for _, name := range []string{"v0", "v1", "v2"} {
		w.Do(name, payments.Pay.With(payments.Payment{To: ledgertest.Address("alice"), Amount: w.Provider.Balance(name) - 999}))
	}
	w.Run(10 * chain.Second)
	require.Len(t, w.events(provider.EventVoid), 1)
	require.Zero(t, w.overview().Terms.Fee)
}

func TestTwoMotionsCannotTogetherLeaveNodesNoTimeToBeAway(t *testing.T) {
	for rules, passes := range map[uint32]bool{chain.ProvenRules: true, chain.GuardedRules: false} {
		w := foundWorld(t, func(c *ledgertest.Config) { c.Rules = rules })
		for _, change := range []provider.SettingChange{{Name: "trust_period", Value: "100s"}, {Name: "maturity_period", Value: "1s"}} {
			w.SendFromEach(func(validator string) chain.Operation {
				return provider.Vote.With(provider.Ballot{Validator: validator, Motion: provider.Motion{Settings: []provider.SettingChange{change}}})
			})
		}
		w.Run(3 * chain.Second)
		require.Equal(t, passes, w.Provider.Head().Settings.TrustFor() == chain.Second)
	}
}
