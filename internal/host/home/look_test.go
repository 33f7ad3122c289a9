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
	c, err := h.Connect(client.Options{})
	require.NoError(t, err)
	require.NoError(t, c.save(profile))
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, profile.Checkpoint.Time, stored.Checkpoint.Time)
	require.True(t, IsLookDue(stored, profile.Checkpoint))
}

func TestACommandLeavesTheLooksToItsHome(t *testing.T) {
	checkpoint, err := light.CheckpointOf(ledgertest.New(t, ledgertest.Config{}).Provider.Genesis)
	require.NoError(t, err)
	h, old, moved := Home(t.TempDir()), []string{"http://old.invalid:1"}, []string{"http://moved.invalid:1"}
	// A library has stored this profile, long ago.
	require.NoError(t, h.SetProfile(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: old, Published: old, LookedAt: 1}))
	c, err := h.Connect(client.Options{})
	require.NoError(t, err)
	require.Greater(t, c.Profile().LookedAt, chain.Time(1), "no look is due as the command starts")
	require.NoError(t, h.EditProfile(func(stored *client.Profile) { stored.Follow(moved) }))
	require.NoError(t, c.Close())
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, moved, stored.Providers)
}
