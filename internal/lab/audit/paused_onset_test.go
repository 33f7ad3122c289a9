package audit

import (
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
