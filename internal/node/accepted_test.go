package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
)

func TestARestartedNodeSavesWhatItHadAccepted(t *testing.T) {
	config := aloneConfig(t)
	pay := func(after *chain.TxID) *chain.Tx {
		tx, err := chain.SignTx(config.Genesis.Network, aloneKey, chain.TxBody{
			Ledger: 1, After: after, Guard: chain.Guard{Expiry: chain.TimeOf(time.Now()).Add(chain.MaxTxLifetime)},
			Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: chain.NewPrivateKey().Address(), Amount: 1})},
		})
		require.NoError(t, err)
		return tx
	}
	startWith := func(tx *chain.Tx) *Node {
		n, err := Start(config)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return n.Service().Submit([][]byte{tx.Raw}, false, nil)[0].Err == nil }, patience, poll)
		return n
	}
	// The second cannot be saved until the first comes, which is after the restart.
	first := pay(nil)
	require.NoError(t, startWith(pay(&first.ID)).Close())
	n := startWith(first)
	defer func() { require.NoError(t, n.Close()) }()
	balance := func() uint64 {
		head, version := n.engine.PinHead()
		defer version.Release()
		return app.NewView(version, "", head.Moment()).Balance(aloneKey.Address())
	}
	require.Eventually(t, func() bool { return balance() < 1000 }, patience, poll)
	height := n.Service().Status().Height
	require.Eventually(t, func() bool { return n.Service().Status().Height >= height+2 }, patience, poll)
	require.EqualValues(t, 1000-2, balance())
}
