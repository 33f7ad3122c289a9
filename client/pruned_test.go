package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

func TestTheOneNodeThatKeepsEveryBlockIsFoundAmongManyThatPrune(t *testing.T) {
	w := newWorld(t, 10*time.Minute)
	var saved *ledgertest.Sent
	w.Edit(func(n *ledgertest.Network) { saved = n.Consumer("quill").Send("alice", pay(bob, 7)...) })
	w.Edit(func(n *ledgertest.Network) { n.Run(10 * chain.Minute) })
	require.NoError(t, w.bad.Blocks().Prune(550))
	never := saved.Tx.ID
	never[len(never)-1]++
	among := func(last string) *client.Ledger {
		profile := w.profile()
		profile.URLs["quill"] = []string{w.bad.URL, w.bad.URL, w.bad.URL, w.bad.URL, last}
		l := w.connect(profile, client.Options{}).Open("quill", 1, 1)
		l.Prefer(0)
		return l
	}

	found, err := among(w.good.URL).Transaction(t.Context(), saved.Tx.ID, 0)
	require.NoError(t, err)
	require.Equal(t, api.StatusSucceeded, found.Status)
	found, err = among(w.good.URL).Transaction(t.Context(), never, 0)
	require.NoError(t, err)
	require.Equal(t, api.StatusExpired, found.Status)
	_, amounts := depositsOf(t, among(w.good.URL), client.Cursor{})
	require.Equal(t, []uint64{7}, amounts)

	found, err = among(w.bad.URL).Transaction(t.Context(), saved.Tx.ID, 0)
	require.NoError(t, err)
	require.Equal(t, api.StatusUnknown, found.Status)
}
