package state_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/internal/storage/state"
)

// A world is a tree with its open drafts and pinned versions, each beside its model.
type world struct {
	tree      *state.Tree
	committed model
	drafts    []modelled[*state.Draft]
	versions  []modelled[*state.Version]
}

type modelled[T any] struct {
	real  T
	model model
}

func (w *world) draft(t *rapid.T) int {
	if len(w.drafts) == 0 {
		w.OpenDraft(t)
	}
	return rapid.IntRange(0, len(w.drafts)-1).Draw(t, "draft")
}

func (w *world) OpenDraft(*rapid.T) {
	w.drafts = append(w.drafts, modelled[*state.Draft]{w.tree.Draft(), maps.Clone(w.committed)})
}

func (w *world) Change(t *rapid.T) {
	index := w.draft(t)
	d := w.drafts[index]
	for _, key := range rapid.SliceOfN(anyKeys, 1, 12).Draw(t, "keys") {
		if rapid.Bool().Draw(t, "read first") {
			require.Equal(t, d.model.answer(query{from: key}), query{from: key}.ask(d.real))
		}
		var previous []byte
		var existed bool
		want, held := d.model[string(key)]
		if rapid.IntRange(0, 2).Draw(t, "delete") == 0 {
			previous, existed = d.real.Delete(key, []byte("old:"))
			delete(d.model, string(key))
		} else {
			value := anyValues.Draw(t, "value")
			previous, existed = d.real.Set(key, value, []byte("old:"))
			d.model[string(key)] = string(value)
		}
		require.Equal(t, "old:"+want, string(previous))
		require.Equal(t, held, existed)
	}
}

func (w *world) Read(t *rapid.T) {
	index, q := w.draft(t), anyQueries.Draw(t, "query")
	require.Equal(t, w.drafts[index].model.answer(q), q.ask(w.drafts[index].real))
}

func (w *world) Hash(t *rapid.T) {
	index := w.draft(t)
	w.drafts[index].model.requireEqual(t, w.drafts[index].real)
}

func (w *world) Commit(t *rapid.T) {
	index := w.draft(t)
	w.drafts[index].real.Commit()
	for _, d := range w.drafts {
		d.real.Discard()
	}
	w.committed, w.drafts = w.drafts[index].model, nil
	require.Equal(t, w.committed.root(), w.tree.Root())
}

func (w *world) Discard(t *rapid.T) {
	index := w.draft(t)
	w.drafts[index].real.Discard()
	w.drafts = slices.Delete(w.drafts, index, index+1)
}

func (w *world) Pin(*rapid.T) {
	w.versions = append(w.versions, modelled[*state.Version]{w.tree.Pin(), w.committed})
}

func (w *world) Release(t *rapid.T) {
	if len(w.versions) == 0 {
		t.Skip("nothing is pinned")
	}
	index := rapid.IntRange(0, len(w.versions)-1).Draw(t, "version")
	w.versions[index].model.requireEqual(t, w.versions[index].real)
	w.versions[index].real.Release()
	w.versions = slices.Delete(w.versions, index, index+1)
}

func (w *world) Check(t *rapid.T) {
	for _, v := range w.versions {
		require.Equal(t, v.model, scanAll(v.real))
	}
}

func TestDraftsAndVersionsBehaveLikeMaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{tree: state.New(), committed: model{}}
		t.Repeat(rapid.StateMachineActions(w))
		for len(w.versions) > 0 {
			w.Release(t)
		}
		for _, d := range w.drafts {
			d.real.Discard()
		}
		w.tree.Draft().Discard()
		leaves, branches := w.tree.NodesInUse()
		require.Equal(t, len(w.committed), leaves, "leaves leaked or were freed twice")
		require.Equal(t, max(len(w.committed)-1, 0), branches, "branches leaked or were freed twice")
	})
}

func TestRootsNeverChange(t *testing.T) {
	for root, entries := range map[string]model{
		"e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855": {},
		"4638248ece56338f1958d6eb808f79033424da6c88292ba499a79411131d4309": {"a": "1"},
		"4535e3eb605abee2ad6e42748a782bb78da287faf52344f4cb8b1b795c665816": {"a": "1", "ab": "", "b": strings.Repeat("x", 257)},
	} {
		assert.Equal(t, root, entries.tree().Root().String())
		assert.Equal(t, root, entries.root().String())
	}
}

func TestBuilderMakesTheTreeThatADraftMakes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, builder := anyModels.Draw(t, "entries"), state.NewBuilder()
		for _, key := range entries.keys() {
			require.NoError(t, builder.Add([]byte(key), []byte(entries[key])))
			require.ErrorContains(t, builder.Add([]byte(key), nil), "not in order")
		}
		tree := builder.Tree()
		entries.requireEqual(t, tree.Pin())

		draft, key := tree.Draft(), anyKeys.Draw(t, "key")
		draft.Set(key, []byte("changed"), nil)
		entries[string(key)] = "changed"
		entries.requireEqual(t, draft)
	})
}

func TestEntriesUpToTheLimitsAreKeptAndLargerOnesRefused(t *testing.T) {
	draft := state.New().Draft()
	key, value := bytes.Repeat([]byte{7}, app.MaxKeyBytes), bytes.Repeat([]byte{9}, app.MaxValueBytes)
	draft.Set(key, value, nil)
	model{string(key): string(value)}.requireEqual(t, draft)
	require.Panics(t, func() { draft.Set(append(key, 0), nil, nil) })
	require.Panics(t, func() { draft.Set(key, append(value, 0), nil) })
	require.Error(t, state.NewBuilder().Add(append(key, 0), nil))
}

func TestADraftMayBeGivenBackWhatItReturned(t *testing.T) {
	draft := state.New().Draft()
	draft.Set([]byte("key"), []byte("value"), nil)
	key, value, _ := draft.Seek(nil, nil)
	previous, _ := draft.Set(key, value[1:], nil)
	require.Equal(t, "value", string(previous))
	model{"key": "alue"}.requireEqual(t, draft)

	key, _, _ = draft.Seek(nil, nil)
	_ = append(key, "overrun"...)
	previous, _ = draft.Delete(key, nil)
	require.Equal(t, "alue", string(previous))
	model{}.requireEqual(t, draft)
}

func TestUseAfterTheEndPanics(t *testing.T) {
	tree := state.New()
	winner, loser, version := tree.Draft(), tree.Draft(), tree.Pin()
	second := version.Pin()
	winner.Commit()
	version.Release()
	version.Release()
	require.Panics(t, func() { winner.Set(nil, nil, nil) })
	require.Panics(t, loser.Commit)
	require.Panics(t, func() { version.Get(nil) })
	model{}.requireEqual(t, second)
}

func TestMemoryStaysFlatOverManyBlocks(t *testing.T) {
	tree, rng, settled := state.New(), rand.New(rand.NewPCG(1, 1)), 0
	for block := range uint64(600) {
		version, rival, draft := tree.Pin(), tree.Draft(), tree.Draft()
		for range 100 {
			rival.Set(accountKey(rng.Uint64N(2000)), []byte("rival"), nil)
			draft.Set(accountKey(rng.Uint64N(2000)), binary.AppendUvarint(nil, block), nil)
		}
		draft.Set(accountKey(1e6+block), make([]byte, 1000), nil)
		draft.Delete(accountKey(1e6+block-20), nil)
		draft.Commit()
		version.Release()
		if block == 200 {
			settled = tree.Places()
		}
	}
	require.InEpsilon(t, settled, tree.Places(), 0.02)
}

func TestVersionsAreReadWhileCommitsGoOn(t *testing.T) {
	const keys = 300
	tree := state.New()
	commit := func(block int) {
		draft := tree.Draft()
		for key := range uint64(keys) {
			draft.Set(accountKey(key), bytes.Repeat([]byte{byte(block)}, 1+int(key)), nil)
		}
		draft.Commit()
	}
	commit(0)
	var readers sync.WaitGroup
	var reads atomic.Int64
	for range 3 {
		readers.Go(func() {
			for ; reads.Load() < 100; reads.Add(1) {
				version := tree.Pin()
				entries := scanAll(version)
				assert.Len(t, entries, keys)
				assert.Equal(t, version.Root(), entries.root())
				version.Release()
			}
		})
	}
	for block := 1; reads.Load() < 100; block++ {
		commit(block)
	}
	readers.Wait()
}

func TestEntriesComeInOrderWithADraftsChanges(t *testing.T) {
	listed := func(entries func(func(key, value []byte) bool)) (all []string) {
		for key, value := range entries {
			all = append(all, string(key)+"="+string(value))
		}
		return all
	}
	tree := state.New()
	draft := tree.Draft()
	require.Empty(t, listed(draft.Entries))
	for _, key := range []string{"b", "ab", "", "a"} {
		draft.Set([]byte(key), []byte("1"), nil)
	}
	draft.Commit()
	version := tree.Pin()
	defer version.Release()
	draft = tree.Draft()
	draft.Set([]byte("a"), []byte("2"), nil)
	draft.Set([]byte("c"), []byte("3"), nil)
	draft.Delete([]byte("ab"), nil)
	require.Equal(t, []string{"=1", "a=2", "b=1", "c=3"}, listed(draft.Entries))
	require.Equal(t, []string{"=1", "a=1", "ab=1", "b=1"}, listed(version.Entries))
	for range version.Entries {
		break
	}
}
