package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestAFollowerDoesNotReadOnFromABlockThatHasBeenReplaced(t *testing.T) {
	w := foundWorld(t, time.Hour)
	holder, other := w.Serve("quill"), w.Serve("quill")
	other.Behave(servertest.Conduct{Lagging: true})
	var abandon func()
	var lost uint64
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		abandon = quill.Mark()
		quill.Send("alice", pay(bob, 500)...)
		n.Step()
		lost = quill.Head().Height
	})
	profile := w.profile()
	profile.URLs = map[string][]string{"quill": {holder.URL, other.URL}}
	quill := w.connect(profile, client.Options{Patience: time.Minute}).Open("quill", 1, 1)
	start := client.Cursor{Height: lost, Ledger: 1}
	amountAfterStart := func(then func()) (amount uint64, _ error) {
		for page, err := range quill.Events(t.Context(), client.EventFilter{Account: bob, After: start, Follow: true}) {
			if err != nil || page.Cursor.Height > lost+1 {
				return amount, err
			}
			amount = page.Events[0].Deposit.Amount
			then()
		}
		return amount, nil
	}
	amount, err := amountAfterStart(func() {
		holder.Behave(servertest.Conduct{Lagging: true})
		holder.Kill()
		w.Edit(func(n *ledgertest.Network) {
			abandon()
			n.Consumer("quill").Send("alice", pay(bob, 7000)...)
			n.Step()
			n.Step()
		})
		other.Behave(servertest.Conduct{})
	})
	require.EqualValues(t, 500, amount)
	require.ErrorIs(t, err, client.ErrCursorUndone)
	require.ErrorContains(t, err, start.String())
	amount, err = amountAfterStart(func() {})
	require.NoError(t, err)
	require.EqualValues(t, 7000, amount)
}
