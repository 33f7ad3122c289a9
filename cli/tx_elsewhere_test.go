package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestAPaymentInARetiredNamesakesUnreadBlocksIsNotCalledExpired(t *testing.T) {
	w := newWorld(t)
	w.Edit((*ledgertest.Network).Step)
	w.quill.Behave(servertest.Conduct{Lagging: true})
	var paid *chain.Tx
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		var err error
		paid, err = client.Sign(quill.Genesis.Domain, ledgertest.Key("alice"), client.Draft{Operations: []chain.Operation{payBob(5)}, Expiry: n.Now.Add(chain.MaxTxLifetime)})
		require.NoError(t, err)
		quill.Pool(paid)
		takeOverQuill(n)
		require.Less(t, n.Now, paid.ID.Expiry(), "it could have been signed for either")
		n.Run(3 * chain.Minute)
	})
	w.join(w.Serve("quill").URL)
	show := "tx show --ledger quill " + paid.ID.String()
	const doubt = "ledger 1 has had that name too, and cannot rule it out"
	w.refuse(doubt, show)
	w.quill.Behave(servertest.Conduct{})
	w.refuse("saved on the retired ledger", show)
	w.quill.Kill()
	w.refuse(doubt, show)
}

func TestAPaymentOnASilentPredecessorOfAnotherNameIsNotCalledExpired(t *testing.T) {
	w := newWorld(t)
	var paid *chain.Tx
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		var err error
		paid, err = client.Sign(quill.Genesis.Domain, ledgertest.Key("alice"), client.Draft{Operations: []chain.Operation{payBob(5)}, Expiry: n.Now.Add(chain.MaxTxLifetime)})
		require.NoError(t, err)
		quill.Pool(paid)
		n.Step()
		launch := n.NewSuccessor("heir", quill)
		retireQuill(n)
		n.LaunchAs(launch)
		n.Run(3 * chain.Minute)
	})
	profile, err := w.home.Profile()
	require.NoError(t, err)
	profile.URLs["heir"] = []string{w.Serve("heir").URL}
	require.NoError(t, home.WriteJSON(w.home.ProfilePath(), profile))
	show := "tx show --ledger heir " + paid.ID.String()
	w.refuse("saved on the retired ledger", show)
	w.quill.Kill()
	w.refuse("ledger 1 has had its currency too, and cannot rule it out", show)
}
