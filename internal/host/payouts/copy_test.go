package payouts

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// begin signs the first rows of an order, as this release would or as an earlier one.
func begin(t *testing.T, h home.Home, order Order, rows int, expiry chain.Time, isLabelled bool) {
	b, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	require.NoError(t, b.prepare(b.Payments[:rows], signerOf(order, expiry)))
	require.NoError(t, b.Close())
	if !isLabelled {
		require.NoError(t, os.Remove(h.Path("batches", b.Name, groupFile)))
	}
}

func checkOverlap(t *testing.T, h home.Home, order Order, c *client.Client, ledger *client.Ledger) error {
	b, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, b.Close()) }()
	return b.CheckOverlap(t.Context(), c, ledger)
}

func TestALedgerThatMayBeACopyDoesNotPayItsSourcesRowsAgain(t *testing.T) {
	for _, isLabelled := range []bool{true, false} {
		n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill", "tessel"}})
		h, order := home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1, 2)
		n.Edit(func(n *ledgertest.Network) {
			n.Step()
			n.LaunchAs(n.NewLedger("early"))
			n.Run(chain.Minute)
			begin(t, h, order, 2, n.Now.Add(chain.MaxTxLifetime), isLabelled)
			n.LaunchAs(n.NewLedger("late"))
			n.Step()
		})
		port := n.Serve("provider")
		profile := client.Profile{Network: order.Network, Checkpoint: n.Checkpoint(), Providers: []string{port.URL}, URLs: map[string][]string{}}
		for _, name := range []string{"quill", "tessel", "early", "late"} {
			profile.URLs[name] = []string{n.Serve(name).URL}
		}
		c, err := client.New(profile, client.Options{})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		payOn := func(id chain.LedgerID, memo string) error {
			ledger, err := c.LedgerByID(t.Context(), id)
			require.NoError(t, err)
			again := order
			again.Currency, again.Asset, again.Memo = id, id, memo
			return checkOverlap(t, h, again, c, ledger)
		}
		require.ErrorContains(t, payOn(4, ""), "on ledger 1, of which this one may be a copy", "quill runs on")

		n.Edit(func(n *ledgertest.Network) { n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))}) })
		require.ErrorContains(t, payOn(4, ""), "on ledger 1, of which this one may be a copy")
		require.NoError(t, payOn(4, "March"))
		require.NoError(t, payOn(3, ""), "it launched before the payments")
		require.NoError(t, payOn(2, ""), "it was founded with the network")

		port.Kill()
		require.ErrorContains(t, payOn(4, ""), "the provider must say")
		require.NoError(t, payOn(3, ""))
		require.NoError(t, payOn(2, ""))
	}
}

func TestABatchThatAnEarlierReleaseBeganIsFinished(t *testing.T) {
	h, now := home.Home(t.TempDir()), chain.TimeOf(time.Now())
	february := toBob(chain.Hash{1}, 1, 50, 60)
	begin(t, h, toBob(february.Network, 7, 50), 2, now, false)
	begin(t, h, february, 1, now.Add(chain.Second), false)
	for range 2 {
		require.NoError(t, checkOverlap(t, h, february, nil, nil))
	}

	// This one came after February had begun, and may have been meant to finish it.
	begin(t, h, toBob(february.Network, 60), 1, now.Add(chain.Minute), false)
	err := checkOverlap(t, h, february, nil, nil)
	require.ErrorContains(t, err, "row 3 has the account")
	require.ErrorContains(t, err, "partly paid, so do not run it with another --memo")
	require.NotContains(t, err.Error(), "pay every row")
}

func TestAPaymentSavedJustAfterALaunchIsNotInItsFirstState(t *testing.T) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}})
	h, order := home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1, 2)
	b, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	n.Edit(func(n *ledgertest.Network) {
		n.Step()
		require.NoError(t, b.prepare(b.Payments, signerOf(order, n.Now.Add(chain.Minute))))
		save := func(p *Payment) {
			p.Status, p.Height, p.open = api.StatusSucceeded, n.Consumer("quill").Head().Height, nil
		}
		save(b.Payments[0])
		n.Launch("late")
		n.Step()
		save(b.Payments[1])
	})
	require.NoError(t, b.record.note(b.Payments))
	require.NoError(t, b.Close())
	quill := n.Serve("quill")
	payOnLate := func(amount uint64) error {
		c, err := client.New(client.Profile{
			Network: order.Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL},
			URLs: map[string][]string{"quill": {quill.URL}, "late": {n.Serve("late").URL}},
		}, client.Options{})
		require.NoError(t, err)
		defer c.Close()
		again := toBob(order.Network, amount)
		again.Currency, again.Asset = 2, 2
		return checkOverlap(t, h, again, c, c.Open("late", 2, 2))
	}
	require.ErrorIs(t, payOnLate(1), ErrOverlap)
	require.NoError(t, payOnLate(2))
	quill.Kill()
	require.ErrorIs(t, payOnLate(2), ErrOverlap, "nothing proves when it was saved")
}
