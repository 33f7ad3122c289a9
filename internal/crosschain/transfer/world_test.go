package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

var (
	errUnwanted = app.NewFailure("unwanted")
	escrow      = chain.ReservedAddress("escrow")
)

// A faulty application's operations. They reach for funds that are not the sender's.
var (
	drain = app.NewOperation("drain", func(c *app.Context, amount uint64) error { return c.Transfer(chain.Abroad, c.Sender, amount) })
	forge = app.NewOperation("forge", func(c *app.Context, r app.Remittance) error {
		_, err := c.Send(chain.Abroad, r)
		return err
	})
	poseAsFees = app.NewOperation("pose-as-fees", func(c *app.Context, r app.Remittance) error {
		if err := c.Transfer(c.Sender, chain.FeePool, r.Amount); err != nil {
			return err
		}
		_, err := c.Send(chain.FeePool, r)
		return err
	})
)

var failIfWaived = app.NewOperation("fail-if-waived", func(c *app.Context, _ struct{}) error {
	if c.HasWaivedVital() {
		return errUnwanted
	}
	return nil
})

// picky takes payments, and does with a transfer what its memo says.
var picky = &app.Application{
	Name: payments.Application.Name, Version: 1, Operations: []app.AnyOperation{payments.Pay, drain, forge, poseAsFees, failIfWaived},
	IsKeyless: func(_ *app.View, account chain.Address) bool { return account == escrow },
	OnArrival: func(c *app.Context, t chain.Transfer) error {
		switch t.Memo {
		case "refuse":
			// This must be undone with the rest.
			_ = c.TransferAsset(t.To, t.From, t.Asset, t.Amount)
			return errUnwanted
		case "pass on":
			return c.TransferAsset(t.To, t.From, t.Asset, t.Amount)
		case "panic":
			panic("a fault")
		case "slow":
			c.Spend(app.ArrivalWork)
		}
		return nil
	},
}

type world struct {
	*ledgertest.Network
	t             testing.TB
	quill, tessel *ledgertest.Ledger
}

func newWorld(t testing.TB, rules uint32) *world {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill", "tessel"}, Application: picky, Rules: rules, Stakes: ledgertest.Equal(7, 1000)})
	n.Step()
	return &world{n, t, n.Consumer("quill"), n.Consumer("tessel")}
}

func (w *world) ledgers() []*ledgertest.Ledger {
	return append([]*ledgertest.Ledger{w.Provider}, w.Consumers...)
}

func remit(to *ledgertest.Ledger, asset chain.Asset, amount uint64, memo string) chain.Operation {
	return app.SendTransfer.With(app.Remittance{Ledger: to.ID(), To: ledgertest.Address("bob"), Asset: asset, Amount: amount, Memo: memo})
}

// send returns the transfer once its ledger has saved it.
func (w *world) send(from *ledgertest.Ledger, sender string, operation chain.Operation) chain.Transfer {
	sent := from.Send(sender, operation)
	w.Step()
	require.Empty(w.t, sent.Failure)
	t, described := chain.TransferOf(sent.Events[len(sent.Events)-1])
	require.True(w.t, described)
	return t
}

// flood has alice send count transfers of 1 in one block, and returns how many transactions failed.
func (w *world) flood(from, to *ledgertest.Ledger, count int, memo string) (failed int) {
	var all []*ledgertest.Sent
	for range count / chain.MaxOperations {
		var operations []chain.Operation
		for range chain.MaxOperations {
			operations = append(operations, remit(to, from.ID(), 1, memo))
		}
		all = append(all, from.Send("alice", operations...))
	}
	w.Step()
	for _, sent := range all {
		if require.NotZero(w.t, sent.Height); sent.Failure != "" {
			require.Equal(w.t, app.FailureCode(app.ErrTransfersFull), sent.Failure)
			failed++
		}
	}
	return failed
}

func holds(l *ledgertest.Ledger, name string, asset chain.Asset) (amount uint64) {
	l.Read(app.Namespace, func(v *app.View) { amount = v.AssetBalance(ledgertest.Address(name), asset) })
	return amount
}

func (w *world) line(id chain.LedgerID) transfer.Line {
	return ledgertest.Ask(w.Provider, transfer.LineQuery, transfer.LineRequest{Ledger: id})
}

// heir returns the newest ledger of a line, or nil.
func (w *world) heir(id chain.LedgerID) *ledgertest.Ledger {
	byID := map[chain.LedgerID]*ledgertest.Ledger{}
	for _, l := range w.ledgers() {
		byID[l.ID()] = l
	}
	if byID[id] == nil {
		return nil
	}
	return byID[w.line(id).Heir]
}

func (w *world) locate(t chain.Transfer) transfer.Location {
	id := app.TransferID{Origin: t.Origin, Number: t.Number}
	s := transfer.Sightings{
		Number: t.Number, Origin: ledgertest.Ask(w.heir(t.Origin), app.TraceTransfer, id),
		Provider: ledgertest.Ask(w.Provider, transfer.PassageQuery, transfer.PassageRequest{TransferID: id, Destination: t.Destination}),
	}
	if to := w.heir(t.Destination); to != nil {
		s.Destination = ledgertest.Ask(to, app.TraceTransfer, id)
	}
	return s.Locate()
}

func (w *world) retire(l *ledgertest.Ledger) {
	w.Pass(provider.Motion{Retire: new(l.ID())})
	w.RunUntil(5*chain.Minute, func() bool { return w.line(l.ID()).State == provider.StateRetired })
}
