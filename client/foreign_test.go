package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
)

func TestWhatWasSignedForAnotherLedgerIsNeverCalledExpired(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	own, past := quill.Domain(), chain.TimeOf(time.Now().Add(-time.Minute))
	signed := func(domain chain.Domain) *chain.Tx {
		tx, err := chain.SignTx(domain.Network, alice, chain.TxBody{Ledger: domain.Ledger, Guard: chain.Guard{Expiry: past}, Operations: pay(bob, 1)})
		require.NoError(t, err)
		return tx
	}
	abroad := signed(chain.Domain{Network: chain.Hash{1}, Ledger: own.Ledger})
	misread, err := chain.ParseTx(own.Network, abroad.Raw)
	require.NoError(t, err)
	for tx, want := range map[*chain.Tx]string{
		signed(chain.Domain{Network: own.Network, Ledger: 2}): "signed for ledger 2", abroad: "another network", misread: "another network",
	} {
		_, err := quill.Send(t.Context(), tx)
		require.NotErrorIs(t, err, client.ErrExpired)
		require.ErrorContains(t, err, want)
	}
	_, err = quill.Send(t.Context(), signed(own))
	require.ErrorIs(t, err, client.ErrExpired)
}

func TestAGlanceTakesNoWordFromAnotherLedgerAtThePort(t *testing.T) {
	w := runningWorld(t)
	c, id := w.connect(w.profile(), client.Options{}), w.payment(w.quill(), 1, 0).ID
	_, err := c.Open("quill", 1, 1).At(w.good.URL).Glance(t.Context(), id)
	require.NoError(t, err)
	_, err = c.Open("former", 7, 1).At(w.good.URL).Glance(t.Context(), id)
	require.ErrorContains(t, err, "serves another ledger")
}
