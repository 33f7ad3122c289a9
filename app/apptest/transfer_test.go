package apptest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/apps/payments"
	"harbor/chain"
)

const quill chain.Asset = 7

var errNoSuchTicket = app.NewFailure("no_such_ticket")

// boxOffice sends the change for a ticket back to its buyer's ledger.
var boxOffice = &app.Application{
	Name: "box-office", Version: 1,
	OnArrival: func(c *app.Context, t chain.Transfer) error {
		if t.Memo != "ticket" || t.Asset != quill || t.Amount <= 10 {
			return errNoSuchTicket
		}
		_, err := c.Send(t.To, app.Remittance{Ledger: t.Origin, To: t.From, Asset: t.Asset, Amount: t.Amount - 10})
		return err
	},
	OnReturn: func(*app.Context, chain.Transfer) error {
		return errNoSuchTicket
	},
}

func TestAnApplicationTakesRefusesAndSendsTransfers(t *testing.T) {
	ledger := apptest.New(t, boxOffice, nil)
	purchase := chain.Transfer{Origin: quill, Asset: quill, From: apptest.Address("alice"), To: apptest.Address("till"), Amount: 25}
	require.ErrorIs(t, ledger.Arrive(purchase).Err, errNoSuchTicket)
	require.Equal(t, "no_such_ticket", ledger.Sent()[0].Refusal)
	require.Zero(t, ledger.AssetBalance("till", quill))

	purchase.Memo = "ticket"
	require.NoError(t, ledger.Arrive(purchase).Err)
	change := ledger.Sent()
	require.Len(t, change, 1)
	require.EqualValues(t, 10, ledger.AssetBalance("till", quill))

	require.ErrorIs(t, ledger.Return(change[0], app.ErrStateFull).Err, errNoSuchTicket)
	require.EqualValues(t, 25, ledger.AssetBalance("till", quill), "a refund stays whatever OnReturn says")
	require.Zero(t, ledger.Balance("till"))
}

func TestOwnCurrencyLeavesOnlyALedgerThatLetsAnyonePay(t *testing.T) {
	send := func(asset chain.Asset) chain.Operation {
		return app.SendTransfer.With(app.Remittance{Ledger: quill, To: apptest.Address("bob"), Asset: asset, Amount: 5})
	}
	apptest.New(t, payments.Application, apptest.Funds{"alice": 5}).Must("alice", send(apptest.Own))

	closed := apptest.New(t, &app.Application{Name: "points", Version: 1}, apptest.Funds{"alice": 5})
	closed.MustFail(app.ErrNotAllowed, "alice", send(apptest.Own))
	closed.MustFail(app.ErrNotAllowed, "alice", app.PayAsset.With(app.AssetPayment{To: apptest.Address("bob"), Asset: apptest.Own, Amount: 5}))
	closed.Arrive(chain.Transfer{Origin: quill, Asset: quill, To: apptest.Address("carol"), Amount: 5})
	closed.Must("carol", send(quill))
}
