package payouts

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

var alice, bob = ledgertest.Key("alice"), ledgertest.Address("bob")

// toBob is an order on quill with a row for each amount.
func toBob(network chain.Hash, amounts ...uint64) Order {
	order := Order{Network: network, Currency: 1, Asset: 1, From: alice.Address()}
	for i, amount := range amounts {
		order.Payments = append(order.Payments, Payment{Row: i + 1, To: bob, Amount: amount})
	}
	return order
}

func signerOf(order Order, expiry chain.Time) func(*Payment) (*chain.Tx, error) {
	return func(p *Payment) (*chain.Tx, error) {
		operations := []chain.Operation{payments.Pay.With(payments.Payment{To: p.To, Amount: p.Amount})}
		return client.Sign(chain.Domain{Network: order.Network, Ledger: 1}, alice, client.Draft{Operations: operations, Memo: order.Memo, Expiry: expiry})
	}
}

func TestARowThatAnotherBatchMayHavePaidIsRefused(t *testing.T) {
	for _, isLabelled := range []bool{true, false} {
		h, earlier := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2, 3, 4, 5)
		b, err := Open(t.Context(), h, earlier, nil)
		require.NoError(t, err)
		require.NoError(t, b.prepare(b.Payments[:4], signerOf(earlier, 0)))
		for i, status := range []string{api.StatusSucceeded, api.StatusFailed, api.StatusExpired} {
			b.Payments[i].open, b.Payments[i].Status = nil, status
		}
		require.NoError(t, b.record.note(b.Payments[:3]))
		require.NoError(t, b.Close())
		if !isLabelled {
			require.NoError(t, os.Remove(h.Path("batches", b.Name, groupFile)), "an earlier release wrote the rest alone")
		}
		check := func(order Order) error {
			next, err := Open(t.Context(), h, order, nil)
			require.NoError(t, err)
			defer func() { require.NoError(t, next.Close()) }()
			return next.CheckOverlap(t.Context(), nil, new(client.Ledger))
		}
		require.ErrorContains(t, check(toBob(earlier.Network, 9, 1)), "row 2 has the account and the amount of transaction "+b.Payments[0].ID.String())
		require.ErrorIs(t, check(toBob(earlier.Network, 4)), ErrOverlap, "it is still open")
		require.NoError(t, check(toBob(earlier.Network, 2, 3, 5, 9)), "these failed, expired, were not sent, or are new")
		for _, change := range []func(*Order){
			func(o *Order) { o.Memo = "March" }, func(o *Order) { o.From = bob }, func(o *Order) { o.Asset = 2 }, func(o *Order) { o.Network = chain.Hash{2} },
		} {
			other := toBob(earlier.Network, 1)
			change(&other)
			require.NoError(t, check(other))
		}
		require.NoError(t, os.Truncate(h.Path("batches", b.Name, journalFile), 40))
		require.ErrorContains(t, check(toBob(earlier.Network, 1)), "is damaged")
	}
}

func TestABatchKeepsTheNameThatItHadInTheLastRelease(t *testing.T) {
	order := twins(3)
	require.Equal(t, "c47b3e0aa457f9878e96270e5b101b87", order.name())
}

func TestBatchesOfOneGroupTakeTurns(t *testing.T) {
	h := home.Home(t.TempDir())
	first, err := Open(t.Context(), h, twins(1), nil)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	_, err = Open(ctx, h, twins(2), cancel)
	require.ErrorIs(t, err, context.Canceled)
	second, err := Open(t.Context(), h, twins(2), func() { require.NoError(t, first.Close()) })
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestOnASuccessorOnlyWhatItTookOverIsPaid(t *testing.T) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}})
	order := toBob(n.Checkpoint().Network, 1, 2, 3, 4)
	b, err := Open(t.Context(), home.Home(t.TempDir()), order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, b.Close()) }()
	kept, undone, notedAndUndone, lost := b.Payments[0], b.Payments[1], b.Payments[2], b.Payments[3]
	n.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		require.NoError(t, b.prepare(b.Payments, signerOf(order, n.Now.Add(chain.MaxTxLifetime))))
		quill.Pool(kept.open)
		n.Step()
		launch := n.NewSuccessor("heir", quill)
		quill.Pool(undone.open)
		quill.Pool(notedAndUndone.open)
		n.Step()
		notedAndUndone.open, notedAndUndone.Status, notedAndUndone.Height = nil, api.StatusSucceeded, quill.Head().Height
		quill.Stopped = true
		n.Pass(provider.Motion{Retire: new(quill.ID())})
		n.RunUntil(chain.Day, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
		n.LaunchAs(launch)
		n.Step()
	})
	c, err := client.New(client.Profile{
		Network: order.Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL},
		URLs: map[string][]string{"quill": {n.Serve("quill").URL}, "heir": {n.Serve("heir").URL}},
	}, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	heir, err := c.Ledger(t.Context(), "heir")
	require.NoError(t, err)
	require.NoError(t, b.Settle(t.Context(), c, heir))
	require.True(t, kept.IsPaid())
	require.Equal(t, []*Payment{undone, notedAndUndone, lost}, b.due())
}

func TestNothingIsSignedByAClockThatTheLedgerContradicts(t *testing.T) {
	now := time.Now()
	status := &client.Status{Time: chain.TimeOf(now), Settings: chain.DefaultSettings()}
	require.NoError(t, CheckClock(status, now.Add(chain.MaxTxLifetime.Std()+time.Second)))
	require.ErrorContains(t, CheckClock(status, now.Add(time.Hour)), "it is ahead")
	require.ErrorContains(t, CheckClock(status, now.Add(-time.Second)), "it is behind")
}
