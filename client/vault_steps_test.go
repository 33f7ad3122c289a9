package client_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

// vaultOf returns a client without nodes, whose profile has come through a file.
func (w *world) vaultOf(profile client.Profile) *client.Client {
	text, err := json.Marshal(profile)
	require.NoError(w.t, err)
	var read client.Profile
	require.NoError(w.t, json.Unmarshal(text, &read))
	read.Providers, read.URLs = nil, nil
	return w.connect(read, client.Options{})
}

func TestAReceiptVerifiesOfflineAfterItsLedgersNameHasPassedOn(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	receipt := s.paidOn("quill", 1)
	for _, order := range [][]chain.LedgerID{{1, 2}, {2, 1}} {
		stored := s.profile()
		online := s.connect(s.profile(), client.Options{})
		for _, id := range order {
			online.Open("quill", id, 1)
		}
		stored.Merge(online.Profile())
		require.EqualValues(t, 2, stored.Ledgers["quill"].ID)
		vault, renamed := s.vaultOf(stored), *receipt
		require.NoError(t, vault.VerifyReceipt(t.Context(), receipt))
		renamed.Ledger = "tessel"
		require.ErrorContains(t, vault.VerifyReceipt(t.Context(), &renamed), "is from ledger quill")
	}
}

func TestAHomeThatHasNotHeardOfNewValidatorsProvesAReceiptForItsVault(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	receipt, forged := s.paidOn("quill", 1), s.fork.paidOn("quill", 1_000_000)
	s.foundersArePaid()
	// A look-up of the ledger would move the checkpoint by itself.
	quiet := s.profile()
	quiet.Ledgers = map[string]client.Known{"quill": {ID: 1, Slot: 1}}
	online := s.connect(quiet, client.Options{})
	require.NoError(t, online.VerifyReceiptAnew(t.Context(), receipt))
	exported := s.freshProfile()
	exported.Merge(online.Profile())
	require.ErrorIs(t, s.vaultOf(exported).VerifyReceiptAnew(t.Context(), receipt), client.ErrUnchecked, "only a true receipt gets that")
	require.ErrorContains(t, s.connect(quiet, client.Options{}).VerifyReceiptAnew(t.Context(), forged), "does not verify")

	// No node has such a block. The second forgery would also move the checkpoint past the provider's newest block.
	for _, height := range []*uint64{&forged.Header.Height, &forged.Header.ProviderHeight} {
		*height = 1_000_000
		forged.Height, *forged.Certificate = forged.Header.Height, ledgertest.Certify(forged.Header, forged.Signers).Certificate
		c := s.connect(quiet, client.Options{})
		assert.ErrorContains(t, c.VerifyReceiptAnew(t.Context(), forged), "does not verify")
		assert.Len(t, c.Profile().Checkpoint.Set.Members(), 1, "the checkpoint is the new validator's")
	}
}
