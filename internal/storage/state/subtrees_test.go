package state_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

const manyAccounts = 12_000

// someKeys has absent keys too, and some twice.
func someKeys(rng *rand.Rand) (keys [][]byte) {
	for range 300 + rng.IntN(3000) {
		keys = append(keys, accountKey(rng.Uint64N(manyAccounts*9/8)))
	}
	return keys
}

func TestFetchingOnSeveralThreadsLeavesNothingToReadAndLosesNoPlace(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(5))
	want, rng := accounts(manyAccounts), rand.New(rand.NewPCG(1, 2))
	for account := range uint64(manyAccounts / 20) {
		want[string(accountKey(account))] = string(bytes.Repeat([]byte{byte(account)}, int(account)))
	}
	fs := &countingFS{FS: want.saved(t, smallPageBytes)}
	tree := open(t, fs, state.Limits{CacheBytes: 200 << 10}, smallPageBytes)
	for block := range 24 {
		parent := tree.Draft()
		draft, keys, isKept := parent, someKeys(rng), block%4 != 3
		if block%3 == 1 {
			parent.Prefetch(someKeys(rng))
			draft = parent.Draft()
		}
		draft.Prefetch(keys)
		reads := fs.reads.Load()
		for _, key := range keys {
			value, found := draft.Get(key)
			held, isHeld := want[string(key)]
			if found != isHeld || string(value) != held {
				t.Fatalf("in block %d, %x holds %x", block, key, value)
			}
		}
		require.Equal(t, reads, fs.reads.Load())
		for _, key := range keys[:100] {
			if draft.Set(key, []byte{byte(block)}, nil); isKept {
				want[string(key)] = string([]byte{byte(block)})
			}
		}
		if !isKept {
			parent.Discard()
			continue
		}
		if parent.Commit(); draft != parent {
			draft.Commit()
		}
		require.NoError(t, save(tree, ""))
		require.Equal(t, want.root(), tree.Root())
		requireNoLeak(t, tree)
	}
}

// A dyingFS fails every read after so many.
type dyingFS struct {
	disk.FS
	readsLeft atomic.Int64
}

type dyingFile struct {
	disk.File
	fs *dyingFS
}

func (d *dyingFS) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return dyingFile{file, d}, err
}

func (f dyingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.fs.readsLeft.Add(-1) < 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestAReadThatFailsOnAnotherThreadStopsItsDraftAndNoOther(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(5))
	want, rng := accounts(manyAccounts), rand.New(rand.NewPCG(1, 2))
	fs := &dyingFS{FS: want.saved(t, smallPageBytes)}
	fs.readsLeft.Store(1 << 30)
	tree := open(t, fs, state.Limits{CacheBytes: 200 << 10}, smallPageBytes)
	top := tree.Draft()
	top.Prefetch(someKeys(rng)[:100])
	top.Commit()
	for _, reads := range []int64{0, 1, 40, 150} {
		fs.readsLeft.Store(reads)
		draft := tree.Draft()
		require.ErrorIs(t, state.Caught(func() { draft.Prefetch(someKeys(rng)) }), syscall.EIO)
		require.Error(t, draft.Catch(func() error { draft.Root(); return nil }))
		draft.Discard()
		requireNoLeak(t, tree)
	}
	fs.readsLeft.Store(1 << 30)
	draft := tree.Draft()
	draft.Prefetch(someKeys(rng))
	require.Equal(t, want.root(), draft.Root())
}
