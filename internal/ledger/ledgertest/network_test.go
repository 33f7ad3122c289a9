package ledgertest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestANetworkPaysLaunchesReleasesAndRestarts(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	tessel := n.Launch("tessel")
	payment := tessel.Send("alice", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 25}))
	n.Do("v1", provider.Undelegate.With(provider.StakeChange{Validator: "v1", Amount: 100}))
	require.Equal(t, uint64(1), payment.Height)
	require.Equal(t, uint64(ledgertest.Funds+25), tessel.Balance("bob"))

	n.Provider.Restart()
	tessel.Restart()
	n.RunUntil(100*chain.Second, func() bool { return n.Provider.Balance("v1") == ledgertest.Funds+100 })
	require.Equal(t, n.Provider.Head().NextSigners.Hash(), tessel.Head().Signers.Hash())
}
