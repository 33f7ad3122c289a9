package home

import (
	"os"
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

func TestACommandThatBeganBeforeAJoinDoesNotUndoIt(t *testing.T) {
	leaveFalseHistory(t, func(Home, client.Profile) {})
}

func TestAProfileThatWasWrittenBackDoesNotUndoAJoin(t *testing.T) {
	leaveFalseHistory(t, func(h Home, forked client.Profile) { require.NoError(t, h.RestoreProfile(forked)) })
}

// leaveFalseHistory removes a false profile and joins, while a command runs.
func leaveFalseHistory(t *testing.T, beforeJoin func(h Home, forked client.Profile)) {
	checkpoint, err := light.CheckpointOf(ledgertest.New(t, ledgertest.Config{}).Provider.Genesis)
	require.NoError(t, err)
	h, joined := Home(t.TempDir()), client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}
	forked := joined
	forked.Checkpoint.ProviderHeight += 100
	forked.Checkpoint.Set, err = chain.NewSet([]chain.Validator{{Name: "stranger", Key: ledgertest.Key("stranger").Public(), Power: 1}})
	require.NoError(t, err)
	require.NoError(t, h.SetProfile(forked))
	command, err := h.Connect(client.Options{})
	require.NoError(t, err)

	require.NoError(t, os.Remove(h.ProfilePath()))
	beforeJoin(h, command.Profile())
	require.NoError(t, h.SetProfile(joined))
	require.NoError(t, command.Close())
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, checkpoint.Set.Hash(), stored.Checkpoint.Set.Hash())
}

func TestACommandStillSavesAfterAJoinThatRenewsOrAWriteBack(t *testing.T) {
	checkpoint, err := light.CheckpointOf(ledgertest.New(t, ledgertest.Config{}).Provider.Genesis)
	require.NoError(t, err)
	h, file := Home(t.TempDir()), client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}
	require.NoError(t, h.SetProfile(file))
	began, err := h.Profile()
	require.NoError(t, err)
	requireEdits := func() {
		edited := false
		require.NoError(t, h.EditProfileFrom(began.Origin, func(*client.Profile) { edited = true }))
		require.True(t, edited)
	}
	require.NoError(t, h.SetProfile(file))
	requireEdits()
	require.NoError(t, os.Remove(h.ProfilePath()))
	require.NoError(t, h.RestoreProfile(*began))
	requireEdits()
}
