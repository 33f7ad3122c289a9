package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// A renamed is a world in which bob was paid 1 and then 100 on quill. A successor of the same name, which lacks the 100, paid him 3.
type renamed struct {
	*world
	heir          *servertest.Port
	first, undone *chain.Tx
}

func newRenamed(t *testing.T) *renamed {
	t.Parallel()
	config := ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}
	w := &renamed{world: serveWorld(t, servertest.NewOf(t, config))}
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		w.first = quill.Send("alice", pay(bob, 1)...).Tx
		n.Step()
		launch := n.NewSuccessor("quill", quill)
		w.undone = quill.Send("alice", pay(bob, 100)...).Tx
		n.Pass(provider.Motion{Retire: new(quill.ID())})
		n.RunUntil(chain.Day, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
		n.LaunchAs(launch).Send("alice", pay(bob, 3)...)
		n.Run(2 * chain.Minute)
	})
	w.heir = w.Serve("quill")
	return w
}

// user returns a client that last saw the old quill, and asks the provider at some ports, in that order.
func (w *renamed) user(providers ...*servertest.Port) *client.Client {
	profile := w.profile()
	profile.Providers, profile.Ledgers = nil, map[string]client.Known{"quill": {ID: 1, Slot: 1}}
	profile.URLs["quill"] = []string{w.good.URL, w.heir.URL}
	for _, port := range providers {
		profile.Providers = append(profile.Providers, port.URL)
	}
	c := w.connect(profile, client.Options{})
	c.Provider().Prefer(0)
	return c
}

func (w *world) frozen(ledger string, count int) (ports []*servertest.Port) {
	for range count {
		port := w.Serve(ledger)
		port.Freeze()
		ports = append(ports, port)
	}
	return ports
}

func TestFrozenProviderNodesDoNotGiveANameBackToARetiredLedger(t *testing.T) {
	w := newRenamed(t)
	quill, err := w.user(append(w.frozen("provider", 8), w.provider)...).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	require.EqualValues(t, 1+3, w.paid(quill))
}

func TestANameThatCannotBeCheckedIsNotRead(t *testing.T) {
	w := newRenamed(t)
	w.provider.Kill()
	_, err := w.user(w.provider).Ledger(t.Context(), "quill")
	require.ErrorContains(t, err, "ask for ledger 1")
	require.True(t, client.IsOutage(err))

	// With no node in reach the name serves for signing, and still not for reading once the old ledger answers.
	w.good.Freeze()
	quill, err := w.user(w.provider).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	w.good.Thaw()
	_, err = client.Query(t.Context(), quill, app.Balance, app.BalanceRequest{Account: bob})
	require.ErrorContains(t, err, "ask for ledger 1")
}

func TestARunningLedgerKeepsItsNameWithoutTheProvider(t *testing.T) {
	w := runningWorld(t)
	profile := w.profile()
	profile.Ledgers = map[string]client.Known{"quill": {ID: 1, Slot: 1}}
	w.provider.Kill()
	quill, err := w.connect(profile, client.Options{}).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	w.mustPay(quill, 5)
	deposits, _, err := readEvents(t, quill, client.EventFilter{Account: bob})
	require.NoError(t, err)
	require.Len(t, deposits, 1)
}

func TestAPaymentOnAnEarlierLedgerOfTheNameIsNotCalledExpired(t *testing.T) {
	w := newRenamed(t)
	c := w.user(w.provider)
	quill, err := c.Ledger(t.Context(), "quill")
	require.NoError(t, err)
	_, err = quill.Transaction(t.Context(), w.first.ID, 0)
	require.ErrorContains(t, err, "ledger 1 has had that name too")

	successor, err := c.Ledger(t.Context(), "2")
	require.NoError(t, err)
	found, err := successor.Transaction(t.Context(), w.first.ID, 0)
	require.NoError(t, err)
	require.Equal(t, api.StatusExpired, found.Status)
}

func TestACallThatEndsUnansweredLeavesOtherNodesToTheNext(t *testing.T) {
	w := runningWorld(t)
	var urls []string
	for _, port := range append(w.frozen("quill", 6), w.good) {
		urls = append(urls, port.URL)
	}
	quill := w.connect(w.profile(), client.Options{Patience: time.Second}).Open("quill", 1, 1).At(urls...)
	quill.Prefer(0)
	var err error
	for range 3 * len(urls) {
		if _, err = quill.Header(t.Context(), 0); err == nil {
			break
		}
	}
	require.NoError(t, err)
}

func TestAReaderGivesNothingThatATakeoverMayHaveUndone(t *testing.T) {
	w := newRenamed(t)
	w.provider.Kill()
	quill := w.user(w.provider).Open("quill", 1, 1)
	deposits, _, err := readEvents(t, quill, client.EventFilter{Account: bob})
	require.ErrorContains(t, err, "whether it has been taken over")
	require.Empty(t, deposits)
}

// follow returns the first deposits that a follower reports. It calls mend once the follower says that it waits.
func follow(t *testing.T, l *client.Ledger, count int, mend func()) (amounts []uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for page, err := range l.Events(ctx, client.EventFilter{Account: bob, Follow: true, Waiting: func(error) { mend() }}) {
		require.NoError(t, err)
		for _, event := range page.Events {
			if event.Deposit != nil {
				amounts = append(amounts, event.Amount)
			}
		}
		if len(amounts) >= count {
			break
		}
	}
	return amounts
}

func TestAFollowerWaitsForTheProvidersWordOnAStoppedLedger(t *testing.T) {
	w := newRenamed(t)
	w.provider.Behave(servertest.Conduct{CatchingUp: true})
	profile := w.user(w.provider).Profile()
	quill := w.connect(profile, client.Options{Patience: 2 * time.Second}).Open("quill", 1, 1)
	require.Equal(t, []uint64{1, 3}, follow(t, quill, 2, func() { w.provider.Behave(servertest.Conduct{}) }))
}

func TestAFollowerFindsTheSuccessorPastFrozenProviderNodes(t *testing.T) {
	w := newRenamed(t)
	c := w.user(append(w.frozen("provider", 4), w.provider)...)
	require.Equal(t, []uint64{1, 3}, follow(t, c.Open("quill", 1, 1), 2, func() {}))
}

func TestAFollowerWaitsForTheOneNodeThatKeepsItsBlocks(t *testing.T) {
	w := worldWithPayments(t)
	require.NoError(t, w.bad.Blocks().Prune(4))
	w.good.Freeze()
	quill := w.connect(w.profile(), client.Options{Patience: 2 * time.Second}).Open("quill", 1, 1)
	_, _, err := readEvents(t, quill, client.EventFilter{Account: bob})
	require.ErrorContains(t, err, "1 of 2 nodes said so")
	require.Len(t, follow(t, quill, 10, w.good.Thaw), 10)
}

// The ledger's time is ten minutes ahead of this machine's, so neither payment is overdue by the clock here.
func TestARefusalAsExpiredIsSettledByTheBlocksWhateverTheClockSays(t *testing.T) {
	w := newWorld(t, 0)
	var saved *ledgertest.Sent
	w.Edit(func(n *ledgertest.Network) {
		n.Run(5 * chain.Minute)
		saved = n.Consumer("quill").Send("alice", pay(bob, 9)...)
		n.Run(5 * chain.Minute)
	})
	w.bad.Behave(refusing(engine.RefusedExpired))
	w.good.Behave(refusing(engine.RefusedExpired))
	quill := w.connect(w.profile(), client.Options{Patience: time.Hour}).Open("quill", 1, 1)
	receipt, err := quill.Send(t.Context(), saved.Tx)
	require.NoError(t, err)
	require.Equal(t, saved.Height, receipt.Height)

	_, err = quill.Send(t.Context(), w.payment(quill, 1, 2*time.Minute))
	require.ErrorIs(t, err, client.ErrExpired)
	require.ErrorContains(t, err, "this machine's clock")
}

func TestOneNodesFalseRefusalAsExpiredDoesNotHoldUpAPayment(t *testing.T) {
	w := runningWorld(t)
	w.bad.Behave(refusing(engine.RefusedExpired))
	w.mustPay(w.quill(), 25)
}
