package audit

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// raised plays a history in which v1 is slashed on a stake that alice backed, and later on a larger one
// that bob and carol did. The provider is on the later rules by then.
func raised(t *testing.T, firstRules, laterRules uint32) *recording {
	r := found(t, ledgertest.Config{Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill"}, Rules: firstRules})
	n, quill := r.net, r.net.Consumer("quill")
	n.Do("alice", delegate("v1", 2000))
	lesser := quill.DoubleSign("v1", quill.Head().Height+1)
	n.Do("alice", undelegate("v1", 2000))
	n.Do("bob", delegate("v1", 6000))
	n.Do("carol", delegate("v1", 2000))
	graver := quill.DoubleSign("v1", quill.Head().Height+1)
	n.Do("bob", redelegate("v1", "v2", 3000))
	for _, evidence := range []*chain.Delivery{lesser, graver} {
		n.Provider.Offer(evidence)
		n.Run(12 * chain.Second)
		n.Provider.MoveTo = laterRules
	}
	r.take(t)
	require.Len(t, r.claims[0].RaisedFrom, 1)
	require.Equal(t, map[uint32]uint64{chain.AssetRules: 900, chain.FairRules: 1000}[laterRules], r.claims[0].Burned)
	_, err := r.audit()
	require.NoError(t, err)
	r.take(t)
	return r
}

func (r *recording) requireViolation(t *testing.T, invariant Invariant, says string) {
	_, err := r.audit()
	violation, found := errors.AsType[*Violation](err)
	require.True(t, found, "the audit said: %v", err)
	require.Equal(t, invariant, violation.Invariant, violation.Detail)
	require.Contains(t, violation.Detail, says)
}

func TestEveryProvenHeightMustBeSweptExactly(t *testing.T) {
	further := func(own *recorded) *block {
		b, _ := own.find(t, provider.EventRaise)
		return own.all[b.Height-slashDelay-1]
	}
	for says, doctor := range map[string]func(own *recorded){
		"its penalty ignores that": func(own *recorded) { further(own).drop(provider.EventProven, provider.EventSweep) },
		"no new evidence proves":   func(own *recorded) { further(own).deliveries = nil },
		"is not slashed": func(own *recorded) {
			b, _ := own.find(t, provider.EventRaise)
			b.drop(provider.EventSweep, provider.EventRaise, provider.EventCharge, provider.EventChargedBond)
		},
		"slashed 900, where 5% of 20000 is 1000": func(own *recorded) {
			_, raise := own.find(t, provider.EventRaise)
			raise.Amount -= 100
		},
		"owes nothing": func(own *recorded) {
			b, _ := own.find(t, provider.EventRaise)
			b.add(chain.Event{Kind: provider.EventCharge, From: ledgertest.Address("v1"), Amount: 500, Subject: "v1"})
		},
		"its share is": func(own *recorded) {
			b, _ := own.find(t, provider.EventRaise)
			b.ownEvents()[slices.IndexFunc(b.ownEvents(), func(e chain.Event) bool { return e.Kind == provider.EventCharge })].Amount--
		},
	} {
		for firstRules := chain.FirstRules; firstRules <= chain.FairRules; firstRules++ {
			r := raised(t, firstRules, chain.FairRules)
			doctor(r.ledgers[chain.ProviderName])
			r.requireViolation(t, OnePenalty, says)
		}
	}
}

func TestSweepsOfManyBlocksAndChargesInInstalmentsRaiseNoFalseAlarm(t *testing.T) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(30, 1e6)}
	config.Settings.DoubleSignSlash, config.Settings.UnbondingPeriod = 90*chain.Percent, 200*chain.Second
	for i := range 9000 {
		config.Delegations = append(config.Delegations, provider.FoundingDelegation{Delegator: chain.Address{byte(i), byte(i >> 8), 1}, Validator: "v1", Amount: 7})
	}
	r := found(t, config)
	n := r.net
	n.Do("carol", delegate("v1", 28*190))
	for range 190 {
		for i := range 28 {
			n.Provider.Send("carol", redelegate("v1", ledgertest.Validator(2+i), 1))
		}
		n.Do("alice", delegate("v1", 33))
	}
	for height := range uint64(40) {
		n.Provider.Offer(n.Provider.DoubleSign("v1", 2+height))
		n.Do("alice", redelegate("v1", "v0", 5))
	}
	n.Run(20 * chain.Second)
	r.take(t)
	require.Greater(t, len(r.claims[0].RaisedFrom), 2)
	_, err := r.audit()
	require.NoError(t, err)
}

func TestARaiseUnderTheSecondRulesIsCheckedLikeASlash(t *testing.T) {
	for says, doctor := range map[string]func(own *recorded){
		"its slash stays on 12000": func(own *recorded) {
			b, _ := own.find(t, provider.EventGraver)
			b.drop(provider.EventGraver)
		},
		"no proof on a stake over a tenth larger": func(own *recorded) {
			b, graver := own.find(t, provider.EventGraver)
			own.all[b.Height-2].add(*graver)
		},
		"is not slashed": func(own *recorded) {
			b, _ := own.find(t, provider.EventRaise)
			b.drop(provider.EventRaise, provider.EventCharge, provider.EventChargedBond)
		},
		"5% of 18000 is 900": func(own *recorded) {
			_, raise := own.find(t, provider.EventRaise)
			raise.Amount = 900
		},
		"owes nothing": func(own *recorded) {
			b, _ := own.find(t, provider.EventRaise)
			b.add(chain.Event{Kind: provider.EventCharge, From: ledgertest.Address("v1"), Amount: 500, Subject: "v1"})
		},
		"its share is": func(own *recorded) {
			b, _ := own.find(t, provider.EventRaise)
			b.ownEvents()[slices.IndexFunc(b.ownEvents(), func(e chain.Event) bool { return e.Kind == provider.EventCharge })].Amount--
		},
	} {
		for _, firstRules := range []uint32{chain.FirstRules, chain.AssetRules} {
			r := raised(t, firstRules, chain.AssetRules)
			doctor(r.ledgers[chain.ProviderName])
			r.requireViolation(t, OnePenalty, says)
		}
	}
}

// What the old rules allowed is a violation if the blocks claim the new ones.
func TestAWaitThatAnOutageOrAVoteCutShortIsFound(t *testing.T) {
	for invariant, cutShort := range map[Invariant]func(*ledgertest.Network){
		Release: func(n *ledgertest.Network) { n.Now = n.Now.Add(chain.Hour) },
		Maturity: func(n *ledgertest.Network) {
			n.Pass(provider.Motion{Settings: []provider.SettingChange{{Name: "maturity_period", Value: "3s"}}})
		},
	} {
		for _, rules := range []uint32{chain.FirstRules, chain.NewestRules} {
			r := found(t, ledgertest.Config{Consumers: []string{"quill"}, Rules: rules})
			r.net.Do("v1", undelegate("v1", 100))
			cutShort(r.net)
			r.net.Run(110 * chain.Second)
			r.take(t)
			_, err := r.audit()
			require.NoError(t, err)
			if rules == chain.FirstRules {
				r.take(t)
				r.ledgers[chain.ProviderName].all[0].moves, r.ledgers["quill"].all[0].moves = 1, 1
				r.requireViolation(t, invariant, "only")
			}
		}
	}
}

func TestARaiseThatWaitsAcrossTheMoveToTheThirdRulesRaisesNoFalseAlarm(t *testing.T) {
	r := found(t, ledgertest.Config{Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill"}, Rules: chain.AssetRules})
	n, quill := r.net, r.net.Consumer("quill")
	lesser := quill.DoubleSign("v1", quill.Head().Height+1)
	n.Do("bob", delegate("v1", 6000))
	n.Run(3 * chain.Second)
	graver := quill.DoubleSign("v1", quill.Head().Height+1)
	n.Provider.Offer(lesser)
	n.Run(8 * chain.Second)
	n.Provider.Offer(graver)
	n.Step()
	n.Provider.MoveTo = chain.FairRules
	for range 2 * slashDelay {
		n.Step()
		r.take(t)
		_, err := r.audit()
		require.NoError(t, err)
	}
	require.Len(t, r.claims[0].RaisedFrom, 1)
}
