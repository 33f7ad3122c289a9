package state_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/internal/storage/state"
)

// keysThatShareTags returns some pairs of keys, each of which has one tag in the index.
func keysThatShareTags(pairs int) (keys [][]byte) {
	seen := map[uint32]uint64{}
	for account := uint64(0); len(keys) < 2*pairs; account++ {
		tag := state.TagOf(accountKey(account))
		if other, taken := seen[tag]; taken {
			keys = append(keys, accountKey(other), accountKey(account))
		}
		seen[tag] = account
	}
	return keys
}

// A history makes random changes to drafts and to their models.
type history struct {
	*testing.T
	*rand.Rand
	// Half of all changes go to a few busy keys.
	busy [][]byte
}

func (h history) key() []byte {
	if h.IntN(2) == 0 {
		return h.busy[h.IntN(len(h.busy))]
	}
	return accountKey(h.Uint64N(3000))
}

func (h history) change(draft *state.Draft, want model, times int) {
	for range times {
		key, value := h.key(), bytes.Repeat([]byte{byte(h.IntN(3))}, []int{0, 1, 1, 2, 40, 110, 300}[h.IntN(7)])
		held, existed := want[string(key)]
		var old []byte
		var found bool
		switch choice := h.IntN(500); {
		case choice == 0:
			q := query{seek: true, from: key}
			require.Equal(h, want.answer(q), q.ask(draft))
			continue
		case choice < 100:
			draft.Prefetch([][]byte{key, h.key()})
			old, found = draft.Get(key)
		case choice < 200:
			old, found = draft.Delete(key, nil)
			delete(want, string(key))
		default:
			old, found = draft.Set(key, value, nil)
			want[string(key)] = string(value)
		}
		if string(old) != held || found != existed {
			h.Fatalf("key %x had %x (%v), not %x (%v)", key, old, found, held, existed)
		}
	}
}

// The blocks are large enough to fill batches and to grow the indexes. Each is hashed in parts, has a
// rival that comes and goes, and may be given up, while readers check earlier states and their proofs.
func TestLongHistoriesMatchTheModelWhileOthersRead(t *testing.T) {
	t.Run("in memory", func(t *testing.T) {
		tree := state.New()
		committed := runHistory(t, tree)
		leaves, branches := tree.NodesInUse()
		require.Equal(t, []int{len(committed), len(committed) - 1}, []int{leaves, branches})
	})
	t.Run("on disk", func(t *testing.T) {
		fs := model{}.saved(t, smallPageBytes)
		tree := open(t, fs, state.Limits{CacheBytes: 50_000, DeltaBytes: 10_000}, smallPageBytes)
		committed := runHistory(t, tree)
		require.NoError(t, save(tree, ""))
		onDisk, _, err := readBack(fs, state.Limits{})
		require.NoError(t, err)
		require.Equal(t, committed, onDisk)
	})
}

func runHistory(t *testing.T, tree *state.Tree) model {
	h := history{t, rand.New(rand.NewPCG(1, 2)), keysThatShareTags(4)}
	committed := model{}
	var readers sync.WaitGroup
	const blocks = 24
	begun := make(chan *state.Checkpoint, blocks)
	readers.Go(func() {
		for checkpoint := range begun {
			assert.NoError(t, checkpoint.Write(nil))
		}
	})
	for block := range blocks {
		draft, want := tree.Draft(), maps.Clone(committed)
		for range 3 {
			version, before := tree.Pin(), committed
			readers.Go(func() {
				defer version.Release()
				recorder := version.Record()
				assert.Equal(t, before, scanAll(recorder))
				_, err := state.OpenProof(version.Root(), recorder.Proof())
				assert.NoError(t, err)
			})
			h.change(draft, want, h.IntN(2000))
			rival := tree.Draft()
			h.change(rival, maps.Clone(committed), 100)
			rival.Discard()
			require.Equal(t, want.root(), draft.Root())
		}
		if h.change(draft, want, 50); block%4 == 3 {
			draft.Discard()
		} else {
			draft.Commit()
			committed = want
		}
		require.Equal(t, committed.root(), tree.Root())
		if checkpoint, err := tree.Checkpoint(); err == nil {
			begun <- checkpoint
		}
	}
	close(begun)
	readers.Wait()
	requireNoLeak(t, tree)
	return committed
}

func TestALargeBuiltTreeHasTheModelsRootAndFindsEveryKey(t *testing.T) {
	want, builder := model{}, state.NewBuilder()
	for account := range uint64(20_000) {
		want[string(accountKey(account))] = string(make([]byte, account%300))
	}
	for _, key := range keysThatShareTags(2) {
		want[string(key)] = string(key)
	}
	for _, key := range want.keys() {
		require.NoError(t, builder.Add([]byte(key), []byte(want[key])))
	}
	want.requireEqual(t, builder.Tree().Draft())
}
