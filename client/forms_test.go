package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestSignRefusesABuiltInOperationThatTheLedgerReadsInAnotherOrder(t *testing.T) {
	t.Parallel()
	type priceFirst struct{ Price, Item uint64 }
	sell := app.NewOperation("sell", func(*app.Context, priceFirst) error { return nil })
	shop := &app.Application{Name: "shop", Version: 1, Operations: []app.AnyOperation{sell, payments.Pay}}
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}, Application: shop}))
	w.Run()
	quill := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1)
	sign := func(operations ...chain.Operation) error {
		_, err := quill.Sign(t.Context(), ledgertest.Key("alice"), client.Draft{Operations: operations})
		return err
	}
	builtIn, own := items.Sell.With(items.Offer{Item: 7, Price: 500}), sell.With(priceFirst{Price: 7, Item: 500})
	require.Equal(t, own, builtIn, "no ledger could tell the two apart")
	require.NoError(t, sign(own))
	require.NoError(t, sign(pay(bob, 1)...))
	require.ErrorIs(t, sign(builtIn), client.ErrOtherForm)
	require.ErrorIs(t, sign(append(pay(bob, 1), builtIn)...), client.ErrOtherForm)
	receipts, err := quill.SendSeries(t.Context(), ledgertest.Key("alice"), []client.Draft{{Operations: pay(bob, 1)}, {Operations: []chain.Operation{builtIn}}})
	require.ErrorIs(t, err, client.ErrOtherForm)
	require.Empty(t, receipts)
}
