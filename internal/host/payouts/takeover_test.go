package payouts

import (
	"context"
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

func retire(n *ledgertest.Network, ledger *ledgertest.Ledger) {
	ledger.Stopped = true
	n.Pass(provider.Motion{Retire: new(ledger.ID())})
	n.RunUntil(chain.Day, func() bool {
		return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: ledger.ID()}).State == provider.StateRetired
	})
}

// undoneBatch has paid its first row and sent its second on quill, which heir then took over from its first state.
func undoneBatch(t *testing.T) (b *Batch, h home.Home, c *client.Client, quill, heir *client.Ledger) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}})
	h, order := home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1, 2)
	b, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	n.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Cut = true
		launch := n.NewSuccessor("heir", quill)
		// An earlier process signed these. Had client.Sign just done so, their receipts would prove that quill runs.
		require.NoError(t, b.prepare(b.Payments, func(p *Payment) (*chain.Tx, error) {
			tx, err := signerOf(order, n.Now.Add(chain.MaxTxLifetime))(p)
			require.NoError(t, err)
			tx.Guard.Salt++
			return chain.SignTx(order.Network, ledgertest.Key("alice"), tx.TxBody)
		}))
		paid := b.Payments[0]
		quill.Pool(paid.open)
		quill.Pool(b.Payments[1].open)
		n.Step()
		paid.open, paid.Status, paid.Height = nil, api.StatusSucceeded, quill.Head().Height
		require.NoError(t, b.record.note(b.Payments[:1]))
		retire(n, quill)
		n.LaunchAs(launch)
		n.Step()
		n.LaunchAs(n.NewLedger("twin"))
		n.Step()
		require.True(t, ledgertest.Ask(n.Provider, provider.LineageQuery, provider.LedgerRequest{ID: 1}).Successor.NoBlocks)
	})
	c, err = client.New(client.Profile{
		Network: order.Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL},
		URLs: map[string][]string{"quill": {n.Serve("quill").URL}, "heir": {n.Serve("heir").URL}, "twin": {n.Serve("twin").URL}},
	}, client.Options{})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return b, h, c, c.Open("quill", 1, 1), c.Open("heir", 2, 2)
}

func TestOnASuccessorOfTheFirstStateEveryRowIsDue(t *testing.T) {
	b, _, c, _, heir := undoneBatch(t)
	require.NoError(t, b.Settle(t.Context(), c, heir))
	require.Equal(t, b.Payments, b.due())
	require.NoError(t, b.Close())
}

func TestOnTheRetiredLedgerItselfAnUndoneRowIsNotPaid(t *testing.T) {
	b, _, c, quill, _ := undoneBatch(t)
	require.ErrorContains(t, b.Settle(t.Context(), c, quill), "--ledger 2")
	require.Equal(t, b.Payments, b.due())
	require.NoError(t, b.Close())
}

func TestWithoutTheProviderAPaidRowOfAStoppedLedgerIsShownAsUnchecked(t *testing.T) {
	b, _, c, _, _ := undoneBatch(t)
	profile := c.Profile()
	profile.Providers = nil
	alone, err := client.New(profile, client.Options{Patience: 2 * time.Second})
	require.NoError(t, err)
	defer alone.Close()
	for _, ledger := range []*client.Ledger{alone.Open("quill", 1, 1), alone.Open("heir", 2, 2)} {
		require.Error(t, b.Settle(t.Context(), alone, ledger))
		require.Equal(t, client.StatusUnchecked, b.Outcomes()[0].Status)
		require.Empty(t, b.due(), "nothing is paid again")
	}
	require.NoError(t, b.Close())
}

func TestNobodyIsToldToLeaveOutARowThatATakeoverMayHaveUndone(t *testing.T) {
	b, h, c, _, heir := undoneBatch(t)
	require.NoError(t, b.Close())
	require.ErrorContains(t, checkOverlap(t, h, toBob(b.order.Network, 1, 3), c, heir), "run that batch's file again first")
}

func TestACopyMayHaveWhatATakeoverHasUndone(t *testing.T) {
	b, h, c, _, heir := undoneBatch(t)
	require.NoError(t, b.Settle(t.Context(), c, heir))
	require.NoError(t, b.Close())
	twin, err := c.LedgerByID(t.Context(), 3)
	require.NoError(t, err)
	for amount := range uint64(2) {
		order := toBob(b.order.Network, amount+1, 3)
		require.NoError(t, checkOverlap(t, h, order, c, heir))
		order.Currency, order.Asset = 3, 3
		require.ErrorContains(t, checkOverlap(t, h, order, c, twin), "of which this one may be a copy")
	}
}

func TestAReceiptThatArrivesAfterATakeoverPaysNoRow(t *testing.T) {
	b, _, _, quill, _ := undoneBatch(t)
	row := b.Payments[1]
	saved := row.open
	row.open, row.Status = nil, StatusUnsent
	clear(b.signed)
	err := b.Pay(t.Context(), quill, func(*Payment) (*chain.Tx, error) { return saved, nil }, func() {})
	require.ErrorAs(t, err, new(*client.Undone))
	require.Equal(t, b.Payments, b.due())
	require.NoError(t, b.Close())
}

// lineOfThree returns a batch of two open rows for ledger 1. Ledgers 2 and 3 took over in turn, each after block 1 or
// later. Only the provider has a node.
func lineOfThree(t *testing.T) (*Batch, *client.Client) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}})
	order := toBob(n.Checkpoint().Network, 1, 2)
	b, err := Open(t.Context(), home.Home(t.TempDir()), order, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, b.Close()) })
	n.Edit(func(n *ledgertest.Network) {
		require.NoError(t, b.prepare(b.Payments, signerOf(order, n.Now.Add(chain.MaxTxLifetime))))
		ledger := n.Consumer("quill")
		for _, name := range []string{"heir", "third"} {
			n.Run(5 * chain.Second)
			launch := n.NewSuccessor(name, ledger)
			retire(n, ledger)
			ledger = n.LaunchAs(launch)
		}
		n.Step()
	})
	gone := n.Serve("third")
	gone.Kill()
	c, err := client.New(client.Profile{
		Network: order.Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL},
		URLs: map[string][]string{"quill": {gone.URL}, "heir": {gone.URL}, "third": {gone.URL}},
	}, client.Options{})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return b, c
}

func (p *Payment) payAt(ledger chain.LedgerID, height uint64) {
	p.open, p.ledger, p.Status, p.Height = nil, ledger, api.StatusSucceeded, height
}

func TestARowThatStaysOpenLeavesNoKeptRowUnchecked(t *testing.T) {
	b, c := lineOfThree(t)
	b.Payments[0].payAt(1, 1)
	// A sender refuses it at once, so it stays open without a wait for the nodes.
	b.Payments[1].open.Ledger = 2
	require.ErrorContains(t, b.Settle(t.Context(), c, c.Open("third", 3, 3)), "cannot be proven")
	require.Equal(t, api.StatusSucceeded, b.Outcomes()[0].Status)
	require.Equal(t, api.StatusUnknown, b.Outcomes()[1].Status)
}

func TestARunOnAnEarlierLedgerChecksTheRowsOfALaterOne(t *testing.T) {
	b, c := lineOfThree(t)
	b.Payments[0].payAt(1, 1)
	b.Payments[1].payAt(2, 1000)
	require.ErrorContains(t, b.Settle(t.Context(), c, c.Open("quill", 1, 1)), "--ledger 3")
	require.Equal(t, api.StatusSucceeded, b.Outcomes()[0].Status)
	require.Equal(t, b.Payments[1:], b.due())
}

func TestAnInterruptedRunStillAsksWhichRowsAreKept(t *testing.T) {
	b, c := lineOfThree(t)
	b.Payments[0].payAt(1, 1)
	b.Payments[1].open, b.Payments[1].Status = nil, StatusUnsent
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	err := b.Pay(ctx, c.Open("quill", 1, 1), func(*Payment) (*chain.Tx, error) {
		interrupt()
		return nil, ctx.Err()
	}, func() {})
	require.NotErrorIs(t, err, client.ErrUnchecked)
	require.Equal(t, api.StatusSucceeded, b.Outcomes()[0].Status)
}
