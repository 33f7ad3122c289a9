package state_test

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/state"
)

// changeSome commits a block that gives new balances to some of the first accounts, and adds one.
func changeSome(tree *state.Tree, want model, rng *rand.Rand, count uint64) {
	draft := tree.Draft()
	for i := range 40 {
		key, value := accountKey(rng.Uint64N(count)), binary.AppendUvarint(nil, rng.Uint64N(1<<36))
		if i == 0 {
			key = accountKey(rng.Uint64())
		}
		draft.Set(key, value, nil)
		want[string(key)] = string(value)
	}
	draft.Commit()
}

func TestASavedStateGivesItsChunksLongAfterItsFilesWereReplaced(t *testing.T) {
	const count, size = 20_000, 64 << 10
	want, rng := accounts(count), rand.New(rand.NewPCG(1, 2))
	fs := &countingFS{FS: want.saved(t, usualPageBytes)}
	tree := open(t, fs, state.Limits{DeltaBytes: 3000}, usualPageBytes)
	changeSome(tree, want, rng, count)
	checkpoint, err := tree.Checkpoint()
	require.NoError(t, err)
	require.NoError(t, checkpoint.Write(nil))
	saved, then := checkpoint.Saved(), want.tree().Pin()
	saved.Forget()
	namesThen, _ := fs.List()
	for range 30 {
		changeSome(tree, want, rng, count)
		require.NoError(t, save(tree, ""))
	}
	tree.Close()
	names, _ := fs.List()
	require.NotContains(t, names, namesThen[1])

	old := saved.Tree()
	saved.Close()
	fs.reads.Store(0)
	cuts := slices.Collect(old.Pin().Cuts(size))
	require.Equal(t, spansOf(then, size), cuts)
	require.Less(t, fs.reads.Load(), int64(3*len(cuts)), "finding the cuts has read whole spans")
	require.Equal(t, chunksOf(then, size), chunksOf(old.Pin(), size))
	old.Close()
	require.Zero(t, fs.open.Load())
}

func TestCheckpointsThatBeginTogetherEachSaveTheirOwnState(t *testing.T) {
	const count = 3000
	want, rng := accounts(count), rand.New(rand.NewPCG(1, 2))
	memory := want.saved(t, usualPageBytes)
	fs := &countingFS{FS: memory}
	tree := open(t, fs, state.Limits{}, usualPageBytes)
	var waiting []*state.Checkpoint
	var states []model
	for range 60 {
		changeSome(tree, want, rng, count)
		checkpoint, err := tree.Checkpoint()
		require.NoError(t, err)
		waiting, states = append(waiting, checkpoint), append(states, maps.Clone(want))
		for ; len(waiting) > rng.IntN(4); waiting, states = waiting[1:], states[1:] {
			require.NoError(t, waiting[0].Write(nil))
			reopened := open(t, memory.Clone(), state.Limits{}, usualPageBytes)
			require.Equal(t, states[0].root(), reopened.Root())
			require.NoError(t, reopened.Verify())
		}
	}
	tree.Close()
	require.Zero(t, fs.open.Load())
}

func TestALongReadGetsACheckpointOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := accounts(3000)
		tree := open(t, want.saved(t, usualPageBytes), state.Limits{CacheBytes: 1 << 20}, usualPageBytes)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Nil(t, tree.Pin().AwaitSaved(brief), "no block has come")
		require.False(t, tree.NeedsCheckpoint())

		var saved *state.Saved
		go func() { saved = tree.Pin().AwaitSaved(t.Context()) }()
		synctest.Wait()
		changeSome(tree, want, rand.New(rand.NewPCG(1, 2)), 3000)
		require.True(t, tree.NeedsCheckpoint())
		require.NoError(t, save(tree, "its header"))
		synctest.Wait()
		tree.Close()
		require.Equal(t, "its header", string(saved.Note))
		require.Equal(t, want, modelOf(saved.Tree().Pin().Entries))
	})
}
