package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

func TestATakeoverGivesARetiredLedgersLastTransactionsAFinalStatus(t *testing.T) {
	w := newRetiredWorld(t)
	w.Edit(func(n *ledgertest.Network) { n.LaunchAs(n.NewSuccessor("heir", n.Consumer("quill"))) })
	require.Equal(t, client.StatusVoid, w.lookUp(w.good, w.lost).Status, "no quorum has signed that no later block holds it")
	_, err := w.through(w.good).Send(t.Context(), w.lost)
	require.ErrorIs(t, err, client.ErrVoid)
	require.Equal(t, api.StatusSucceeded, w.lookUp(w.good, w.saved).Status)
	require.Equal(t, api.StatusUnknown, w.lookUp(w.bad, w.saved).Status, "that node lacks a block that the successor has")
}
