package consumer_test

import (
	"context"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
)

// start founds a network with three consumers, and returns it with the first. Its settings are the
// harness's, with any changes given as name and value.
func start(t require.TestingT, validators int, changes ...string) (*ledgertest.Network, *ledgertest.Ledger) {
	settings := ledgertest.Settings()
	for ; len(changes) > 0; changes = changes[2:] {
		require.NoError(t, settings.Set(changes[0], changes[1]))
	}
	n := ledgertest.New(t, ledgertest.Config{
		Settings: settings, Stakes: ledgertest.Equal(validators, 1000), Consumers: []string{"quill", "tessel", "brightwater"},
	})
	n.Step()
	return n, n.Consumer("quill")
}

var delegate, undelegate = ledgertest.Delegate, ledgertest.Undelegate

func pay(l *ledgertest.Ledger) *ledgertest.Sent {
	return l.Send("alice", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1}))
}

// reports decodes the entries of a consumer's outbox. There are none once its first is dropped.
func reports(t require.TestingT, l *ledgertest.Ledger) (list []chain.Report) {
	entries, err := l.Entries(context.Background(), 0)
	require.NoError(t, err)
	for _, entry := range entries {
		report, err := codec.Decode[chain.Report](entry)
		require.NoError(t, err)
		list = append(list, report)
	}
	return list
}

// requireCaughtUp checks that a consumer has applied the provider's whole log, and signs with its set.
func requireCaughtUp(t require.TestingT, n *ledgertest.Network, l *ledgertest.Ledger) {
	inbox, _ := l.Inbox(chain.ProviderID)
	require.Equal(t, n.Provider.Head().Log, inbox.Log)
	require.Equal(t, n.Provider.Head().NextSigners.Hash(), l.Head().NextSigners.Hash())
}

// copyOf shares no memory with a delivery, so that a test can alter it.
func copyOf(t require.TestingT, delivery *chain.Delivery) *chain.Delivery {
	copied, err := codec.Decode[chain.Delivery](codec.Encode(delivery))
	require.NoError(t, err)
	return &copied
}
