package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestTheAuditFindsTheOnsetOfAWindowThatPaused(t *testing.T) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: []uint64{9000, 5000, 9000, 9000, 9000, 1000}, Accounts: []string{"bob"}}
	config.Settings.DowntimeWindow, config.Settings.MaxValidators, config.Settings.UnbondingPeriod = 40, 5, 10*chain.Minute
	r := found(t, config)
	n, change := r.net, provider.StakeChange{Validator: "v5", Amount: 5000}
	n.Run(5 * chain.Second)
	n.Provider.Absent = []string{"v1"}
	n.Run(10 * chain.Second)
	n.Do("bob", provider.Delegate.With(change))
	n.Run(200 * chain.Second)
	n.Do("bob", provider.Undelegate.With(change))
	n.Run(50 * chain.Second)
	r.take(t)
	require.Less(t, r.claims[0].ProviderHeight, uint64(15), "the charged height is before the pause")
	_, err := r.audit()
	require.NoError(t, err)
}

func TestTheAuditDemandsTheFirstLiableSeatOfAnOutage(t *testing.T) {
	play := func() (r *recording, back uint64) {
		config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: []uint64{9000, 5000, 9000, 9000, 9000, 1000}, Accounts: []string{"bob"}}
		s := &config.Settings
		s.DowntimeWindow, s.MaxValidators, s.UnbondingPeriod, s.MaturityPeriod, s.TrustPeriod = 20, 5, 30*chain.Second, 5*chain.Second, 10*chain.Second
		r = found(t, config)
		n, change := r.net, provider.StakeChange{Validator: "v5", Amount: 5000}
		n.Provider.Absent = []string{"v1"}
		n.Run(10 * chain.Second)
		n.Do("bob", provider.Delegate.With(change))
		n.Run(40 * chain.Second)
		back = n.Do("bob", provider.Undelegate.With(change))
		n.Run(20 * chain.Second)
		r.take(t)
		return r, back
	}
	r, _ := play()
	_, err := r.audit()
	require.NoError(t, err)

	r, back := play()
	b, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDowntime)
	i := slices.Index(b.ownEvents(), chain.Event{Kind: provider.EventProven, Subject: fmt.Sprint("v1/downtime/", back)})
	require.GreaterOrEqual(t, i, 0)
	b.ownEvents()[i].Kind, r.claims[0].ProviderHeight = "nothing", r.claims[0].BanHeight-2
	r.requireViolation(t, OnePenalty, "its penalty ignores that")
}
