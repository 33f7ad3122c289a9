package home

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

func TestSavingACheckpointDoesNotUseUpTheSignsOfAMove(t *testing.T) {
	checkpoint, err := light.CheckpointOf(ledgertest.New(t, ledgertest.Config{}).Provider.Genesis)
	require.NoError(t, err)
	h, profile := Home(t.TempDir()), client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}
	require.NoError(t, h.SetProfile(profile))
	require.False(t, IsLookDue(&profile, checkpoint))

	profile.Checkpoint.ProviderHeight++
	profile.Checkpoint.Time = checkpoint.Time.Add(chain.DurationOf(LookEvery))
	require.NoError(t, (&Connection{home: h}).save(profile))
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, profile.Checkpoint.Time, stored.Checkpoint.Time)
	require.True(t, IsLookDue(stored, profile.Checkpoint))
}
