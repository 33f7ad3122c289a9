package payouts

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func clientOf(t *testing.T, n *servertest.Network, ports map[string]*servertest.Port) *client.Client {
	profile := client.Profile{Network: n.Checkpoint().Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL}, URLs: map[string][]string{}}
	for name, port := range ports {
		profile.URLs[name] = []string{port.URL}
	}
	c, err := client.New(profile, client.Options{Patience: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// payBob makes a payment of which no home has a record, and returns its time.
func payBob(n *servertest.Network, amount uint64) (at chain.Time) {
	n.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", payments.Pay.With(payments.Payment{To: bob, Amount: amount}))
		n.Step()
		at = n.Consumer("quill").Head().Time
		n.Step()
	})
	return at
}

// checkLedger also returns the rows that it found to be paid.
func checkLedger(t *testing.T, h home.Home, order Order, ledger *client.Ledger, search Search) (paid []int, err error) {
	b, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, b.Close()) }()
	err = b.CheckLedger(t.Context(), ledger, search, func(chain.Time) {})
	for _, p := range b.Payments {
		if p.IsPaid() {
			paid = append(paid, p.Row)
		}
	}
	return paid, err
}

func TestARowThatOnlyTheLedgerKnowsToBePaidIsRefused(t *testing.T) {
	n := servertest.New(t, time.Hour)
	quill := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
	h, backup, order := home.Home(t.TempDir()), home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1, 2, 2)
	payBob(n, 9)
	_, err := checkLedger(t, h, order, quill, Search{})
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(string(backup), os.DirFS(string(h))))
	paidAt := payBob(n, 2)

	for _, change := range []func(*Order){func(o *Order) { o.Memo = "March" }, func(o *Order) { o.Asset = 0 }, func(o *Order) { o.From = bob }} {
		other := order
		change(&other)
		_, err = checkLedger(t, h, other, quill, Search{})
		require.NoError(t, err)
	}
	// The first has read past the payment for another batch, the second has not, and the third has read nothing.
	for _, payer := range []home.Home{h, backup, home.Home(t.TempDir())} {
		paid, err := checkLedger(t, payer, order, quill, Search{})
		require.ErrorIs(t, err, ErrOverlap)
		require.Equal(t, []int{2}, paid, "one payment stands for one row")
	}
	_, err = checkLedger(t, h, order, quill, Search{Since: paidAt})
	require.ErrorIs(t, err, ErrOverlap)
	_, err = checkLedger(t, h, order, quill, Search{Since: paidAt + 1})
	require.NoError(t, err)
}

func TestPrunedBlocksDoNotPassForBlocksWithoutPayments(t *testing.T) {
	n := servertest.New(t, time.Hour)
	payBob(n, 1)
	n.Edit(func(n *ledgertest.Network) { n.Run(10 * chain.Minute) })
	later := payBob(n, 9)
	pruning := n.Serve("quill")
	require.NoError(t, pruning.Blocks().Prune(550))
	quill := clientOf(t, n, map[string]*servertest.Port{"quill": pruning}).Open("quill", 1, 1)
	h, order := home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1)
	_, err := checkLedger(t, h, order, quill, Search{Since: later})
	require.NoError(t, err)
	_, err = checkLedger(t, h, order, quill, Search{})
	require.ErrorIs(t, err, client.ErrPruned)
}

func TestASuccessorCountsOnlyThePaymentsThatItTookOver(t *testing.T) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}})
	ports := map[string]*servertest.Port{"quill": n.Serve("quill")}
	h, order := home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1, 2)
	payBob(n, 1)
	var launchHeir func()
	n.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Cut = true
		launch := n.NewSuccessor("heir", quill)
		launchHeir = func() { retire(n, quill); n.LaunchAs(launch); n.Step() }
	})
	payBob(n, 2)
	paid, _ := checkLedger(t, h, order, clientOf(t, n, ports).Open("quill", 1, 1), Search{})
	require.Equal(t, []int{1, 2}, paid)

	n.Edit(func(*ledgertest.Network) { launchHeir() })
	ports["heir"] = n.Serve("heir")
	heir := clientOf(t, n, ports).Open("heir", 2, 2)
	held, err := client.Query(t.Context(), heir, app.Balance, app.BalanceRequest{Account: bob})
	require.NoError(t, err)
	require.EqualValues(t, ledgertest.Funds+1, held.Value)
	paid, err = checkLedger(t, h, order, heir, Search{})
	require.ErrorIs(t, err, ErrOverlap)
	require.Equal(t, []int{1}, paid)

	pinned, err := client.New(clientOf(t, n, ports).Profile(), client.Options{Patience: time.Minute, Node: ports["heir"].URL})
	require.NoError(t, err)
	t.Cleanup(pinned.Close)
	heir, err = pinned.Ledger(t.Context(), "heir")
	require.NoError(t, err)
	paid, err = checkLedger(t, home.Home(t.TempDir()), order, heir, Search{})
	require.ErrorIs(t, err, ErrOverlap, "the named node has only the successor's blocks")
	require.Equal(t, []int{1}, paid)
}

func TestAPaymentCountsOnceForItsRowWhateverCommissionIsKept(t *testing.T) {
	tx := &chain.Tx{ID: chain.TxID{1}, Sender: chain.Address{7}}
	tx.Operations = []chain.Operation{payments.Pay.With(payments.Payment{To: bob, Amount: 100})}
	moved := func(to chain.Address, amount uint64) client.Event {
		return client.Event{Tx: tx.ID, Cause: tx, Event: chain.Event{From: tx.Sender}, Deposit: &client.Deposit{Asset: 1, To: to, Amount: amount}}
	}
	house := chain.Address{8}
	for _, events := range [][]client.Event{nil, {moved(bob, 100)}, {moved(house, 1), moved(bob, 99)}, {moved(house, 1), moved(bob, 100)}} {
		counts := map[purpose]int{}
		for _, o := range outlaysIn(client.EventPage{Events: events, Sent: []*chain.Tx{tx}}, tx.Sender, 1) {
			counts[o.Purpose]++
		}
		require.Equal(t, map[purpose]int{purposeOf("", 1, row{bob, 100}): 1}, counts)
	}
}

func TestAPayThatMovesNothingYetCountsForItsRow(t *testing.T) {
	book := app.NewOperation(payments.Pay.Kind(), func(_ *app.Context, p payments.Payment) error {
		if p.Amount == 2 {
			return app.ErrInvalid
		}
		return nil
	})
	n := servertest.NewOf(t, ledgertest.Config{
		Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"},
		Application: &app.Application{Name: "orders", Version: 1, Operations: []app.AnyOperation{book}},
	})
	payBob(n, 1)
	payBob(n, 2)
	for search, port := range map[Search]*servertest.Port{{}: n.Serve("quill"), {TrustIndex: true}: n.ServeIndexed("quill", 4)} {
		quill := clientOf(t, n, map[string]*servertest.Port{"quill": port}).Open("quill", 1, 1)
		paid, err := checkLedger(t, home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1, 2), quill, search)
		require.ErrorIs(t, err, ErrOverlap)
		require.Equal(t, []int{1}, paid, "the other has failed")
	}
}

func TestASearchCannotBeginAfterTheNewestBlock(t *testing.T) {
	n := servertest.New(t, time.Hour)
	quill := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
	_, err := checkLedger(t, home.Home(t.TempDir()), toBob(n.Checkpoint().Network, 1), quill, Search{Since: payBob(n, 1).Add(chain.Day)})
	require.ErrorContains(t, err, "after the newest block")
}

func TestNobodyIsToldToPayTheRestWhileAnotherRunMayBeAtWork(t *testing.T) {
	n, quill := quillInAWindow(t)
	order := toBob(n.Checkpoint().Network, 1, 2)
	payBob(n, 1)
	_, err := checkLedger(t, home.Home(t.TempDir()), order, quill, Search{})
	require.ErrorIs(t, err, ErrOverlap)
	require.ErrorContains(t, err, "may still be paying")
	require.NotContains(t, err.Error(), "another --memo")

	n.Edit(func(n *ledgertest.Network) { n.Run(15 * chain.Minute) })
	_, err = checkLedger(t, home.Home(t.TempDir()), order, quill, Search{})
	require.ErrorContains(t, err, "pay the rest with another --memo")
}

func TestAPayAndItsSettlementCountForOneRow(t *testing.T) {
	book := app.NewOperation(payments.Pay.Kind(), func(*app.Context, payments.Payment) error { return nil })
	settle := app.NewOperation("settle", func(c *app.Context, amount uint64) error {
		return c.Transfer(ledgertest.Address("alice"), bob, amount)
	})
	for _, settler := range []string{"alice", "bob"} {
		n := servertest.NewOf(t, ledgertest.Config{
			Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"},
			Application: &app.Application{Name: "orders", Version: 1, Operations: []app.AnyOperation{book, settle}},
		})
		quill := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
		h := home.Home(t.TempDir())
		payBob(n, 5)
		for _, rows := range [][]int{{1}, {1, 2}} {
			n.Edit(func(n *ledgertest.Network) {
				n.Consumer("quill").Send(settler, settle.With(5))
				n.Step()
				n.Step()
			})
			paid, err := checkLedger(t, h, toBob(n.Checkpoint().Network, 5, 5, 5), quill, Search{})
			require.ErrorIs(t, err, ErrOverlap)
			require.Equal(t, rows, paid, "only the first movement settles an order")
		}
	}
}

func TestABookingHidesNoLaterPayment(t *testing.T) {
	from := alice.Address()
	sent := func(id byte, memo string, operation chain.Operation) *chain.Tx {
		tx := &chain.Tx{ID: chain.TxID{id}, Sender: from}
		tx.Memo, tx.Operations = memo, []chain.Operation{operation}
		return tx
	}
	movedBy := func(tx *chain.Tx) client.EventPage {
		e := client.Event{Event: chain.Event{From: from}, Deposit: &client.Deposit{Asset: 1, To: bob, Amount: 5}}
		if tx != nil {
			e.Tx, e.Cause, e.Deposit.Memo = tx.ID, tx, tx.Memo
		}
		return client.EventPage{Events: []client.Event{e}}
	}
	booked := client.EventPage{Sent: []*chain.Tx{sent(1, "January", payments.Pay.With(payments.Payment{To: bob, Amount: 5}))}}
	for name, pages := range map[string][]client.EventPage{
		"a direct payment":         {booked, movedBy(sent(2, "February", app.PayAsset.With(app.AssetPayment{To: bob, Asset: 1, Amount: 5})))},
		"after a block settled it": {booked, movedBy(nil), movedBy(sent(2, "February", chain.Operation{Kind: "send"}))},
	} {
		var outlays []outlay
		for _, page := range pages {
			outlays = append(outlays, outlaysIn(page, from, 1)...)
		}
		var found []purpose
		for _, o := range withoutSettlements(outlays) {
			found = append(found, o.Purpose)
		}
		require.Equal(t, []purpose{purposeOf("January", 1, row{bob, 5}), purposeOf("February", 1, row{bob, 5})}, found, name)
	}
}
