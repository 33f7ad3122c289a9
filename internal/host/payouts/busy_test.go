package payouts

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestABatchDoesNotWaitForOneOnALedgerThatItCannotBeACopyOf(t *testing.T) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now()), Consumers: []string{"quill", "tessel"}})
	n.Step()
	h, order := home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1)
	onQuill, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, onQuill.Close()) }()
	require.NoError(t, onQuill.prepare(onQuill.Payments, signerOf(order, chain.TimeOf(time.Now().Add(time.Minute)))))

	c, err := client.New(client.Profile{
		Network: order.Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL},
		URLs: map[string][]string{"tessel": {n.Serve("tessel").URL}},
	}, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	tessel, err := c.LedgerByID(t.Context(), 2)
	require.NoError(t, err)
	order.Currency, order.Asset = 2, 2
	onTessel, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, onTessel.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, onTessel.CheckOverlap(ctx, c, tessel))
}

func TestABatchDoesNotWaitForOneOnALedgerThatItMayBeACopyOf(t *testing.T) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}})
	h, order := home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1, 2)
	onQuill, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, onQuill.Close()) }()
	n.Edit(func(n *ledgertest.Network) {
		require.NoError(t, onQuill.prepare(onQuill.Payments[:1], signerOf(order, n.Now.Add(chain.Minute))))
		n.Launch("late")
		n.Run(chain.Minute)
		require.NoError(t, onQuill.prepare(onQuill.Payments[1:], signerOf(order, n.Now.Add(chain.MaxTxLifetime))))
	})
	c, err := client.New(client.Profile{
		Network: order.Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL},
		URLs: map[string][]string{"late": {n.Serve("late").URL}},
	}, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	late, err := c.LedgerByID(t.Context(), 2)
	require.NoError(t, err)
	before, after := toBob(order.Network, 1), toBob(order.Network, 2)
	before.Currency, before.Asset, after.Currency, after.Asset = 2, 2, 2, 2
	require.ErrorContains(t, checkOverlap(t, h, before, c, late), "may be a copy")
	require.NoError(t, checkOverlap(t, h, after, c, late))
}
