package home

import (
	"os"
	"testing"
	"time"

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
	leaveFalseHistory(t, func(h Home, forked client.Profile) { require.NoError(t, h.RestoreProfile(forked, needsNoRoom)) })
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
	require.NoError(t, h.RestoreProfile(*began, needsNoRoom))
	requireEdits()
}

func needsNoRoom() error { return nil }

// earlierAndLater returns two profiles of one network.
func earlierAndLater(t *testing.T) (earlier, later client.Profile) {
	checkpoint, err := light.CheckpointOf(ledgertest.New(t, ledgertest.Config{}).Provider.Genesis)
	require.NoError(t, err)
	earlier = client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}
	later = earlier
	later.Checkpoint.ProviderHeight += 100
	return earlier, later
}

func requireCheckpointOf(t *testing.T, want client.Profile, h Home) {
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, want.Checkpoint.ProviderHeight, stored.Checkpoint.ProviderHeight)
}

func TestAWriteThatIsUnderWayDoesNotUndoAJoin(t *testing.T) {
	joined, forked := earlierAndLater(t)
	h := Home(t.TempDir())
	done := make(chan error, 1)
	require.NoError(t, h.RestoreProfile(forked, func() error {
		go func() { done <- h.SetProfile(joined) }()
		// This is a slow disk. A join that waits for the lock passes however long it takes to begin.
		time.Sleep(200 * time.Millisecond)
		return h.writeProfile(new(restored(forked, 0)))
	}))
	require.NoError(t, <-done)
	requireCheckpointOf(t, joined, h)
}

func restored(profile client.Profile, ago time.Duration) client.Profile {
	profile.RestoredAt = chain.TimeOf(time.Now().Add(-ago))
	return profile
}

func TestAJoinLongAfterAWriteBackMovesNothingBack(t *testing.T) {
	file, own := earlierAndLater(t)
	h := Home(t.TempDir())
	require.NoError(t, h.writeProfile(new(restored(own, 25*time.Hour))))
	require.NoError(t, h.SetProfile(file))
	requireCheckpointOf(t, own, h)
}
