package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestAMotionThatPassesWhileAWithdrawalTravelsIsNoticed(t *testing.T) {
	w := newWorld(t)
	w.Edit((*ledgertest.Network).Step)
	c, err := w.home.Connect(client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	atOnce, later := provider.Motion{Retire: new(chain.LedgerID(1))}, provider.Motion{Retire: new(chain.LedgerID(2)), AtHeight: 100}
	var before uint64
	w.Edit(func(n *ledgertest.Network) {
		before = n.Provider.Head().Height
		n.Pass(atOnce)
		n.Pass(later)
	})
	for motion, want := range map[*provider.Motion]bool{&atOnce: true, &later: true, {Retire: later.Retire}: false} {
		passed, err := passedAfter(t.Context(), c.Provider(), before, *motion)
		require.NoError(t, err)
		require.Equal(t, want, passed)
	}
}
