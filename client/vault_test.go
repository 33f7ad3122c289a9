package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
)

func TestAReceiptOfReplacedValidatorsVerifiesOffline(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	receipt, forged := s.paidOn("quill", 1), s.fork.paidOn("quill", 1_000_000)
	s.foundersArePaid()
	stored := s.freshProfile()
	online := s.connect(s.freshProfile(), client.Options{Save: stored.Merge})
	require.NoError(t, online.VerifyReceipt(t.Context(), receipt))
	require.Error(t, online.VerifyReceipt(t.Context(), forged))

	stored.Providers, stored.URLs = nil, nil
	vault := s.connect(stored, client.Options{})
	require.NoError(t, vault.VerifyReceipt(t.Context(), receipt))
	require.ErrorContains(t, vault.VerifyReceipt(t.Context(), forged), "have been replaced")
	receipt.Certificate.Signatures[0][0]++
	require.Error(t, vault.VerifyReceipt(t.Context(), receipt), "the certificate is still checked")
}

func TestAProfileKeepsOnlyTheBlocksThatWereProvenLast(t *testing.T) {
	var stored, learned client.Profile
	for i := range 1500 {
		learned.ProvenBlocks = []chain.Hash{{byte(i), byte(i >> 8)}}
		stored.Merge(learned)
		stored.Merge(learned)
	}
	require.Len(t, stored.ProvenBlocks, 1024)
	require.Equal(t, learned.ProvenBlocks, stored.ProvenBlocks[1023:])
	require.NotEqual(t, stored.ProvenBlocks[1022], stored.ProvenBlocks[1023])
}

func TestNodesOverruleABlockThatTheProfileCallsProven(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	receipt, forged := s.paidOn("quill", 1), s.fork.paidOn("quill", 1_000_000)
	s.foundersArePaid()
	misled := s.freshProfile()
	misled.ProvenBlocks = []chain.Hash{receipt.Header.Hash(), forged.Header.Hash()}
	online := s.connect(misled, client.Options{})
	require.NoError(t, online.VerifyReceipt(t.Context(), receipt))
	require.ErrorContains(t, online.VerifyReceipt(t.Context(), forged), "it is forged")
}
