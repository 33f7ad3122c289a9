package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func TestNoPoolKeepsAnUnpaidUndelegationThatFollowsAFailure(t *testing.T) {
	w, bonded := allIn(t)
	failed := w.Provider.Send("v0", undelegate("v1", 5))
	w.Step()
	require.NotEmpty(t, failed.Failure)
	tx, err := chain.SignTx(w.Provider.Genesis.Network, ledgertest.Key("alice"), chain.TxBody{
		MaxFee: 1, Operations: []chain.Operation{undelegate("v1", bonded)}, After: &failed.Tx.ID,
		Guard: chain.Guard{Expiry: w.Now.Add(chain.Minute)},
	})
	require.NoError(t, err)

	gate := w.Provider.Machine().OpenGate(w.Now)
	defer gate.Close()
	_, err = gate.Admit(tx)
	require.ErrorIs(t, err, ledger.ErrFeeTooLow)
	require.False(t, gate.Renew(tx, &ledger.Pledge{Amount: 1, Balance: 1}), "one that was admitted while its sender had funds stays")
}
