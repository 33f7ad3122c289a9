package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestALedgerThatWaitsSaysHowFarItHasReadOnceItHasRunItsLog(t *testing.T) {
	w := newWorld(t, 0)
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Send("alice", app.SendTransfer.With(app.Remittance{To: bob, Asset: quill.ID(), Amount: 5}))
		for range 5 {
			n.Step()
		}
	})
	c := w.connect(w.profile(), client.Options{})
	provider, quill := c.Open("provider", chain.ProviderID, 0), c.Open("quill", 1, 1)
	w.bad.Behave(servertest.Conduct{CatchingUp: true, Lagging: true})
	for _, reader := range []struct {
		*client.Ledger
		node *servertest.Port
		read chain.LedgerID
	}{{provider, w.provider, 1}, {quill, w.good, chain.ProviderID}} {
		reader.node.Behave(servertest.Conduct{CatchingUp: true})
		before, err := reader.HeightRead(t.Context(), reader.read)
		require.NoError(t, err)
		require.Positive(t, before, reader.String())

		reader.node.Behave(servertest.Conduct{CatchingUp: true, Replaying: true})
		w.Step()
		_, err = reader.HeightRead(t.Context(), reader.read)
		require.ErrorContains(t, err, "yet to run")
	}
}
