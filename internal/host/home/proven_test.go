package home

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

func TestJoiningKeepsTheFilesProvenBlocks(t *testing.T) {
	checkpoint, err := light.CheckpointOf(ledgertest.New(t, ledgertest.Config{}).Provider.Genesis)
	require.NoError(t, err)
	h, profile := Home(t.TempDir()), client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}
	for i := range 1024 {
		profile.ProvenBlocks = append(profile.ProvenBlocks, chain.Hash{1, byte(i), byte(i >> 8)})
	}
	require.NoError(t, h.SetProfile(profile))
	own := profile.ProvenBlocks
	profile.ProvenBlocks = []chain.Hash{{2}}
	require.NoError(t, h.SetProfile(profile))
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, append(own[1:], chain.Hash{2}), stored.ProvenBlocks)
}
