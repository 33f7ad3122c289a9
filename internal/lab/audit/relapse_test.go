package audit

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestTheAuditFollowsARelapseAfterJail(t *testing.T) {
	for _, onProvider := range []bool{false, true} {
		config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill"}}
		config.Settings.DowntimeWindow, config.Settings.DowntimeSlash, config.Settings.DowntimeOutcome = 30, 10*chain.Percent, chain.OutcomeJail
		r := found(t, config)
		n, scene := r.net, r.net.Consumer("quill")
		if onProvider {
			scene = n.Provider
		}
		scene.Absent = []string{"v1"}
		n.Run(45 * chain.Second)
		n.Do("v1", provider.Unjail.With(provider.ValidatorName{Validator: "v1"}))
		n.Run(45 * chain.Second)
		r.take(t)
		require.Len(t, r.claims, 2)
		_, err := r.audit()
		require.NoError(t, err)
	}
}

func TestTheAuditRefusesAWindowThatAConsumerKeptAcrossAnUnjailing(t *testing.T) {
	with, without := setsWithAndWithoutV0(t, rand.New(rand.NewPCG(0, 0)))
	// Block 10 jails v0, block 20 frees it, and block 25 seats it.
	confirm := func(first uint64, rules uint32) error {
		v0 := &validator{Validator: chain.Validator{Name: "v0"}, served: []term{{0, 20}}}
		a := &attendance{timeline: &timeline{book: &book{validators: map[string]*validator{"v0": v0}}}}
		for height := range uint64(60) {
			set := with
			if height >= 10 && height < 25 {
				set = without
			}
			a.timeline.moments = append(a.timeline.moments, moment{set: set, rules: chain.StrictRules})
			a.records = append(a.records, attended{providerHeight: height, newest: height, rules: rules})
		}
		return a.confirmTerm(&chain.Downtime{Validator: "v0", FirstProviderHeight: first, Height: 59, ProviderHeight: 58})
	}
	require.ErrorContains(t, confirm(9, chain.StrictRules), "before the unjailing of provider block 20")
	require.NoError(t, confirm(25, chain.StrictRules))
	require.NoError(t, confirm(9, chain.FairRules))
}

func TestTheAuditFollowsAReturnFromAnUnjailingUnderEarlierRules(t *testing.T) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: []uint64{9000, 5000, 9000, 9000, 9000, 1000}, Consumers: []string{"quill"}, Rules: chain.FairRules}
	config.Settings.DowntimeWindow, config.Settings.DowntimeSlash, config.Settings.DowntimeOutcome = 30, 10*chain.Percent, chain.OutcomeJail
	config.Settings.MaxValidators = 5
	r := found(t, config)
	n := r.net
	n.Consumer("quill").Absent = []string{"v1"}
	n.Run(15 * chain.Second)
	n.Provider.Absent = []string{"v1"}
	n.Run(30 * chain.Second)
	n.Consumer("quill").Absent = nil
	n.Do("bob", delegate("v5", 5000))
	n.Do("v1", provider.Unjail.With(provider.ValidatorName{Validator: "v1"}))
	n.Provider.MoveTo, n.Consumer("quill").MoveTo = chain.StrictRules, chain.StrictRules
	n.Run(5 * chain.Second)
	n.Do("alice", delegate("v1", 2000))
	n.Do("carol", delegate("v1", 2000))
	n.Run(10 * chain.Second)
	n.Do("alice", undelegate("v1", 2000))
	n.Run(30 * chain.Second)
	r.take(t)
	require.Len(t, r.claims, 2)
	_, err := r.audit()
	require.NoError(t, err)
}
