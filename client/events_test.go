package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func readEvents(t *testing.T, l *client.Ledger, filter client.EventFilter) (deposits []client.Deposit, end client.Cursor, _ error) {
	for page, err := range l.Events(t.Context(), filter) {
		if err != nil {
			return deposits, end, err
		}
		for _, event := range page.Events {
			if event.Deposit != nil && event.Deposit.To == bob {
				require.Equal(t, event.Memo, event.Deposit.Memo)
				deposits = append(deposits, *event.Deposit)
			}
		}
		end = page.Cursor
	}
	return deposits, end, nil
}

func TestEachDepositHasOneRecord(t *testing.T) {
	w := newWorld(t, time.Minute)
	remit := func(to chain.LedgerID, account chain.Address, asset chain.Asset, amount uint64, memo string) chain.Operation {
		return app.SendTransfer.With(app.Remittance{Ledger: to, To: account, Asset: asset, Amount: amount, Memo: memo})
	}
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		tx, err := chain.SignTx(quill.Genesis.Network, alice, chain.TxBody{
			Ledger: 1, Guard: chain.Guard{Expiry: n.Now.Add(chain.Minute)}, Operations: pay(bob, 1), Memo: "near",
		})
		require.NoError(t, err)
		quill.Send("alice", pay(carol, 9)...)
		quill.Send("bob", pay(bob, 9)...)
		quill.Pool(tx)
		n.Step()
		n.Do("carol", remit(1, bob, chain.ProviderID, 2, "far: away"))
		n.Run(5 * chain.Second)
		quill.Send("bob", remit(99, carol, 1, 3, "withdrawal"))
		n.Run(5 * chain.Second)
	})
	for _, account := range []chain.Address{bob, {}} {
		deposits, _, err := readEvents(t, w.quill(), client.EventFilter{Account: account})
		require.NoError(t, err)
		require.Equal(t, []client.Deposit{
			{Ledger: 1, Asset: 1, Amount: 1, To: bob, From: alice.Address(), FromLedger: 1, Memo: "near"},
			{Ledger: 1, Asset: 0, Amount: 2, To: bob, From: carol, FromLedger: 0, Memo: "far: away", Transfer: 1},
			{Ledger: 1, Asset: 1, Amount: 3, To: bob, From: bob, FromLedger: 1, Memo: "withdrawal", Returned: true, Refusal: "destination_not_running", Transfer: 1},
		}, deposits)
	}
}

// A takeover is a world in which bob was paid 1 and 2 on quill, and 3 on its successor. The bad node lacks the second.
type takeover struct {
	*world
	heir   *servertest.Port
	height uint64
}

// newTakeover calls afterExport before it retires quill.
func newTakeover(t *testing.T, rules uint32, afterExport func(quill *ledgertest.Ledger)) *takeover {
	t.Parallel()
	config := ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}, Rules: rules}
	w := &takeover{world: serveWorld(t, servertest.NewOf(t, config))}
	w.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", pay(bob, 1)...)
		n.Step()
	})
	w.bad.Behave(servertest.Conduct{Lagging: true})
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Send("alice", pay(bob, 2)...)
		n.Step()
		launch := n.NewSuccessor("heir", quill)
		w.height = launch.HandoverHeight
		afterExport(quill)
		n.Pass(provider.Motion{Retire: new(quill.ID())})
		n.RunUntil(chain.Day, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
		n.LaunchAs(launch).Send("alice", pay(bob, 3)...)
		n.Step()
	})
	w.heir = w.Serve("heir")
	return w
}

func (w *takeover) read(t *testing.T, after client.Cursor) (amounts []uint64, _ client.Cursor, _ error) {
	profile := w.profile()
	profile.URLs["heir"] = []string{w.heir.URL}
	quill, err := w.connect(profile, client.Options{}).Ledger(t.Context(), "1")
	require.NoError(t, err)
	deposits, end, err := readEvents(t, quill, client.EventFilter{After: after, Account: bob})
	for _, deposit := range deposits {
		require.EqualValues(t, 1, deposit.Asset)
		amounts = append(amounts, deposit.Amount)
	}
	return amounts, end, err
}

func TestAReaderPassesATakeoverOnlyAtItsHeight(t *testing.T) {
	w := newTakeover(t, chain.FairRules, func(quill *ledgertest.Ledger) { quill.Send("alice", pay(bob, 100)...) })
	amounts, end, err := w.read(t, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3}, amounts, "the successor lacks the payment of 100")
	require.EqualValues(t, 2, end.Ledger)

	_, _, err = w.read(t, client.Cursor{Height: w.height + 1, Index: 1, Ledger: 1})
	require.ErrorContains(t, err, "was undone")

	w.good.Kill()
	amounts, _, err = w.read(t, client.Cursor{})
	require.ErrorContains(t, err, "cannot be read", "the node that is left lacks the last block")
	require.Equal(t, []uint64{1}, amounts)

	w.bad.Kill()
	amounts, _, err = w.read(t, client.Cursor{Height: w.height + 1, Ledger: 1})
	require.NoError(t, err)
	require.Equal(t, []uint64{3}, amounts)
}

func TestAReaderPassesATakeoverWithoutAHeightAfterTheLastBlockOfAnyNode(t *testing.T) {
	w := newTakeover(t, chain.AssetRules, func(*ledgertest.Ledger) {})
	require.Zero(t, w.height)
	amounts, _, err := w.read(t, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3}, amounts)
}

func TestAFinalBlockIsReadFromASlowNodeThoughAQuickOneLacksIt(t *testing.T) {
	w := newTakeover(t, chain.FairRules, func(*ledgertest.Ledger) {})
	w.good.Lie(func(answer proto.Message) {
		if page, is := answer.(*harborv1.GetBlocksResponse); is && len(page.Blocks) > 0 && page.Blocks[0].Block.Header.Height <= 2 {
			// By then the other node has been asked too, and has sent an empty page.
			time.Sleep(2200 * time.Millisecond)
		}
	})
	quill := w.connect(w.profile(), client.Options{Patience: time.Minute}).Open("quill", 1, 1)
	deposits, _, err := readEvents(t, quill, client.EventFilter{OneLedger: true})
	require.NoError(t, err)
	require.Len(t, deposits, 2)
}

func TestEventsEndOnARunningLedgerThoughTheClockIsWrong(t *testing.T) {
	for _, lead := range []time.Duration{6 * time.Second, -30 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			w := runningWorld(t)
			paid := w.mustPay(w.quill(), 5)
			w.provider.Kill()
			c := w.connect(w.profile(), client.Options{})
			c.SetClock(func() time.Time { return time.Now().Add(lead) })
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			var end client.Cursor
			for page, err := range c.Open("quill", 1, 1).Events(ctx, client.EventFilter{Account: bob}) {
				require.NoError(t, err)
				end = page.Cursor
			}
			require.NoError(t, ctx.Err(), "they end by themselves")
			require.Greater(t, end.Height, paid.Height)
		})
	}
}
