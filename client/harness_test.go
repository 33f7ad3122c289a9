package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

var alice, bob, carol = ledgertest.Key("alice"), ledgertest.Address("bob"), ledgertest.Address("carol")

// A world is a network with one provider node and two of quill. Tests spoil the one named bad.
type world struct {
	*servertest.Network
	t                   testing.TB
	provider, bad, good *servertest.Port
	// skipped is how much time the ledgers have gone through in skip.
	skipped atomic.Int64
}

func newWorld(t *testing.T, age time.Duration) *world {
	t.Parallel()
	return foundWorld(t, age)
}

func foundWorld(t testing.TB, age time.Duration) *world { return serveWorld(t, servertest.New(t, age)) }

func serveWorld(t testing.TB, n *servertest.Network) *world {
	return &world{Network: n, t: t, provider: n.Serve("provider"), bad: n.Serve("quill"), good: n.Serve("quill")}
}

func runningWorld(t *testing.T) *world {
	w := newWorld(t, 0)
	w.Run()
	return w
}

func (w *world) profile() client.Profile {
	checkpoint := w.Checkpoint()
	return client.Profile{
		Network: checkpoint.Network, Checkpoint: checkpoint,
		Providers: []string{w.provider.URL}, URLs: map[string][]string{"quill": {w.bad.URL, w.good.URL}},
	}
}

func (w *world) connect(profile client.Profile, options client.Options) *client.Client {
	c, err := client.New(profile, options)
	require.NoError(w.t, err)
	w.t.Cleanup(c.Close)
	c.SetClock(w.now)
	return c
}

// quill returns the ledger of a new client, whose first call goes to the bad node.
func (w *world) quill() *client.Ledger {
	l, err := w.connect(w.profile(), client.Options{}).Ledger(w.t.Context(), "quill")
	require.NoError(w.t, err)
	l.Prefer(0)
	return l
}

func (w *world) payment(l *client.Ledger, amount uint64, lifetime time.Duration) *chain.Tx {
	tx, err := client.Sign(l.Domain(), alice, client.Draft{Operations: pay(bob, amount), Lifetime: lifetime})
	require.NoError(w.t, err)
	return tx
}

func pay(to chain.Address, amount uint64) []chain.Operation {
	return []chain.Operation{payments.Pay.With(payments.Payment{To: to, Amount: amount})}
}

// paid returns how much bob has been paid.
func (w *world) paid(l *client.Ledger) uint64 {
	answer, err := client.Query(w.t.Context(), l, app.Balance, app.BalanceRequest{Account: bob})
	require.NoError(w.t, err)
	return answer.Value - ledgertest.Funds
}

func (w *world) mustPay(l *client.Ledger, amount uint64) *client.Receipt {
	receipt, err := l.Send(w.t.Context(), w.payment(l, amount, 0))
	require.NoError(w.t, err)
	require.True(w.t, receipt.Succeeded())
	return receipt
}

func (w *world) now() time.Time { return time.Now().Add(time.Duration(w.skipped.Load())) }

// skip is Edit while the clients are suspended: their clocks go on by as much as the ledgers' time does.
func (w *world) skip(change func(*ledgertest.Network)) {
	w.Edit(func(n *ledgertest.Network) {
		before := n.Now
		change(n)
		w.skipped.Add(int64(n.Now.Since(before).Std()))
	})
}
