package app_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/apps/items"
	"harbor/apps/payments"
	"harbor/chain"
)

func TestMarkingAnotherPackagesOperationLeavesItAsItWas(t *testing.T) {
	shared := items.Burn
	require.EqualValues(t, 2, shared.Since(2).Vital().FirstVersion())
	shared.Vital()
	shared.SinceRules(chain.FairRules)
	shared.FreeingFunds()
	shared.Spending(func(*app.View, items.Choice) uint64 { return 1 })

	step, err := shared.Decode(shared.With(items.Choice{Item: 1}).Body)
	require.NoError(t, err)
	require.EqualValues(t, 1, shared.FirstVersion())
	require.False(t, step.IsVital())
	require.Zero(t, step.FirstRules())
	require.Zero(t, step.Spends(nil))
	closed := apptest.New(t, &app.Application{Name: "closed", Version: 1, Operations: []app.AnyOperation{shared}}, apptest.Funds{"alice": 5})
	closed.MustFail(app.ErrNotAllowed, "alice", payOwn)
}

func TestAPackageMayMarkItsOwnOperationInAStatement(t *testing.T) {
	own := newGift()
	own.FreeingFunds()
	apptest.New(t, &app.Application{Name: "open", Version: 1, Operations: []app.AnyOperation{own}}, apptest.Funds{"alice": 5}).Must("alice", payOwn)
}

func newGift() *app.Operation[chain.Address] {
	return app.NewOperation("give", func(c *app.Context, to chain.Address) error { return c.Transfer(c.Sender, to, 1) })
}

var (
	payOwn  = app.PayAsset.With(app.AssetPayment{To: apptest.Address("bob"), Asset: apptest.Own, Amount: 1})
	sendOwn = app.SendTransfer.With(app.Remittance{Ledger: 7, To: apptest.Address("bob"), Asset: apptest.Own, Amount: 1})
)

func TestAClosedCurrencyStaysClosedUntilTheVersionThatOpensIt(t *testing.T) {
	for name, opening := range map[string]app.AnyOperation{
		"a new operation": newGift().FreeingFunds().Since(2), "a shared one": payments.Pay.Since(2), "an old one": newGift().FreeingFundsSince(2),
	} {
		t.Run(name, func(t *testing.T) {
			ledger := apptest.New(t, &app.Application{Name: "points", Version: 2, Operations: []app.AnyOperation{opening}}, apptest.Funds{"alice": 5})
			ledger.SetVersion(1)
			ledger.MustFail(app.ErrNotAllowed, "alice", payOwn)
			ledger.MustFail(app.ErrNotAllowed, "alice", sendOwn)
			ledger.SetVersion(2)
			ledger.Must("alice", payOwn, sendOwn)
		})
	}
}

type withdrawal struct{ Amount uint64 }

func (w *withdrawal) Check() error {
	if w.Amount > 10 {
		return errors.New("over 10")
	}
	return nil
}

func TestArgumentsAreCheckedBehindAPointerToo(t *testing.T) {
	draw := app.NewOperation("draw", func(*app.Context, *withdrawal) error { return nil })
	ledger := apptest.New(t, &app.Application{Name: "faucet", Version: 1, Operations: []app.AnyOperation{draw}}, apptest.Funds{"alice": 0})
	ledger.Must("alice", draw.With(&withdrawal{10}))
	ledger.MustFail(app.ErrInvalid, "alice", draw.With(&withdrawal{900}))
	ledger.MustFail(app.ErrInvalid, "alice", draw.With(nil))
}
