package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// The deadline's time passed an hour ago, and the provider has only lately reached its height.
func TestAnExportWaitsForClosingsAfterASlowProviderRetiresTheLedger(t *testing.T) {
	const waitLeft = 2 * time.Second
	w := newWorld(t)
	var retiredAt chain.Time
	w.Edit(func(n *ledgertest.Network) {
		quill := func() provider.Ledger {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1})
		}
		n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
		n.RunUntil(chain.Hour, func() bool { return n.Provider.Head().Height+1 == quill().Deadline.Height })
		require.Equal(t, provider.StateRetiring, quill().State)
		n.Now = chain.TimeOf(time.Now().Add(waitLeft - client.DefaultPatience))
		n.Step()
		require.Equal(t, provider.StateRetired, quill().State)
		retiredAt = n.Provider.Head().Time
	})
	require.Equal(t, false, w.json("consumer export quill --out " + filepath.Join(t.TempDir(), "state"))["final"])
	require.GreaterOrEqual(t, time.Since(retiredAt.Std()), client.DefaultPatience, "it gave up while closings could still come")
}
