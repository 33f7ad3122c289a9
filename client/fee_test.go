package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

type minting struct {
	To []chain.Address `json:"to" max:"500"`
}

type holding struct {
	Owner chain.Address
	Item  uint64
}

var (
	owners   = app.NewMap[uint64, chain.Address]("owners")
	holdings = app.NewMap[holding, struct{}]("holdings")
	mint     = app.NewOperation("mint", func(c *app.Context, m minting) error {
		for i, to := range m.To {
			owners.Set(c, uint64(i), to)
			holdings.Set(c, holding{to, uint64(i)}, struct{}{})
			c.OpenAccount(to)
		}
		return nil
	})
)

func TestTheDefaultFeeCoversAMintToManyNewPlayers(t *testing.T) {
	game := &app.Application{Name: "game", Version: 1, Operations: []app.AnyOperation{mint}}
	for _, players := range []int{10, 100} {
		w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Minute)), Consumers: []string{"quill"}, Application: game}))
		w.Edit(func(n *ledgertest.Network) {
			launch := n.NewLedger("tessel")
			launch.StateTerms.Price = 3
			n.LaunchAs(launch)
		})
		node := w.Serve("tessel")
		w.Run()
		var order minting
		for i := range players {
			order.To = append(order.To, ledgertest.Address(fmt.Sprint("player", i)))
		}
		tessel := w.connect(w.profile(), client.Options{}).Open("tessel", 2, 2).At(node.URL)
		tx, err := tessel.Sign(t.Context(), alice, client.Draft{Operations: []chain.Operation{mint.With(order)}})
		require.NoError(t, err)
		receipt, err := tessel.Send(t.Context(), tx)
		require.NoError(t, err)
		require.Empty(t, receipt.Failure)
	}
}

func TestAFalseStatusDoesNotLowerWhatAPaymentOffers(t *testing.T) {
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Minute)), Consumers: []string{"quill"}, Fee: 2}))
	w.Edit(func(n *ledgertest.Network) {
		launch := n.NewLedger("tessel")
		launch.Terms.Fee, launch.StateTerms.Price = 5, 3
		n.LaunchAs(launch)
		n.Step()
	})
	c := w.connect(w.profile(), client.Options{})
	for ledger, want := range map[*client.Ledger]uint64{c.Provider(): 2, c.Open("tessel", 2, 2): 5 + 4*3} {
		liar := w.Serve(ledger.Name())
		lieIn(func(r *harborv1.GetStatusResponse) { r.Terms.Fee, r.StatePrice = 0, 0 })(liar)
		// The proof gets only a moment.
		require.Eventually(t, func() bool {
			tx, err := ledger.At(liar.URL).Sign(t.Context(), alice, client.Draft{Operations: pay(bob, 1)})
			return err == nil && tx.MaxFee == want
		}, 30*time.Second, 100*time.Millisecond, ledger.Name())
	}
}
