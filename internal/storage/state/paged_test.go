package state_test

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

const usualPageBytes = 4096

// saved returns a disk whose checkpoint holds the model.
func (m model) saved(t require.TestingT, pageBytes int) *memdisk.Disk {
	fs := memdisk.New()
	require.NoError(t, m.importTo(fs, pageBytes))
	return fs
}

func (m model) importTo(fs disk.FS, pageBytes int) error {
	importer := state.NewImporter(fs)
	defer importer.Abandon()
	importer.SetPageBytes(pageBytes)
	for _, key := range m.keys() {
		if err := importer.Add([]byte(key), []byte(m[key])); err != nil {
			return err
		}
	}
	return importer.Commit(m.root(), []byte("imported"))
}

func open(t require.TestingT, fs disk.FS, limits state.Limits, pageBytes int) *state.Tree {
	tree, _, err := state.Open(fs, limits)
	require.NoError(t, err)
	tree.SetPageBytes(pageBytes)
	return tree
}

func save(tree *state.Tree, note string) error {
	checkpoint, err := tree.Checkpoint()
	if err != nil {
		return err
	}
	return checkpoint.Write([]byte(note))
}

// The smallest of these evict all that they may in every block, and make a page of any two entries.
var (
	anyPageBytes = rapid.SampledFrom([]int{8, 100, 400, usualPageBytes})
	anyLimits    = rapid.Custom(func(t *rapid.T) state.Limits {
		sizes := rapid.SampledFrom([]int{0, 1000, 4000, 1 << 20})
		return state.Limits{CacheBytes: sizes.Draw(t, "cache"), DeltaBytes: sizes.Draw(t, "deltas")}
	})
)

func requireNoLeak(t require.TestingT, tree *state.Tree) {
	tree.Draft().Discard()
	leaves, branches := tree.NodesInUse()
	reachedLeaves, reachedBranches, entries := tree.NodesReached()
	require.Equal(t, []int{reachedLeaves, reachedBranches, entries}, []int{leaves, branches, tree.Indexed()}, "nodes leaked or were freed twice")
}

func chunksOf(version *state.Version, size int) (chunks []string) {
	for span, proof := range version.Spans(size) {
		chunks = append(chunks, string(span.First), string(span.Next), string(proof))
	}
	return chunks
}

func modelOf(entries iter.Seq2[[]byte, []byte]) model {
	m := model{}
	for key, value := range entries {
		m[string(key)] = string(value)
	}
	return m
}

func spansOf(version *state.Version, size int) (spans []state.Span) {
	for span := range version.Spans(size) {
		spans = append(spans, span)
	}
	return spans
}

func TestATreeOnDiskGivesTheAnswersProofsAndChunksOfOneInMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want, pageBytes := anyModels.Draw(t, "first"), anyPageBytes.Draw(t, "page")
		fs := want.saved(t, pageBytes)
		tree, onDisk := open(t, fs, anyLimits.Draw(t, "limits"), pageBytes), maps.Clone(want)
		t.Repeat(map[string]func(*rapid.T){
			"block": func(t *rapid.T) {
				draft := tree.Draft()
				for _, key := range rapid.SliceOfN(anyKeys, 0, 30).Draw(t, "keys") {
					switch rapid.IntRange(0, 3).Draw(t, "kind") {
					case 0:
						q := anyQueries.Draw(t, "query")
						require.Equal(t, want.answer(q), q.ask(draft))
					case 1:
						draft.Delete(key, nil)
						delete(want, string(key))
					case 2:
						draft.Prefetch(rapid.SliceOf(anyKeys).Draw(t, "hints"))
						fallthrough
					default:
						value := anyValues.Draw(t, "value")
						draft.Set(key, value, nil)
						want[string(key)] = string(value)
					}
				}
				draft.Commit()
			},
			"checkpoint": func(t *rapid.T) {
				require.NoError(t, save(tree, ""))
				onDisk = maps.Clone(want)
				sizes, stored := tree.PageSizes()
				require.Len(t, sizes, stored, "pages leaked")
			},
			"restart": func(t *rapid.T) {
				tree.Close()
				tree, want = open(t, fs, anyLimits.Draw(t, "limits"), pageBytes), maps.Clone(onDisk)
			},
			"": func(t *rapid.T) {
				paged, whole := tree.Pin(), want.tree().Pin()
				require.Equal(t, want.root(), paged.Root())
				got, reference, hasty := paged.Record(), whole.Record(), tree.Pin()
				hasty.TrustChecksums()
				for _, q := range rapid.SliceOfN(anyQueries, 1, 4).Draw(t, "queries") {
					require.Equal(t, slices.Repeat([]answer{want.answer(q)}, 4), []answer{q.ask(paged), q.ask(hasty), q.ask(got), q.ask(reference)})
					require.Equal(t, reference.Proof(), got.Proof())
				}
				size := rapid.IntRange(1, 3000).Draw(t, "chunk")
				require.Equal(t, chunksOf(whole, size), chunksOf(paged, size))
				require.Equal(t, spansOf(whole, size), slices.Collect(paged.Cuts(size)))
				for span, proof := range whole.Spans(size) {
					require.Equal(t, string(proof), string(paged.ProofFrom(span.First, size)))
				}
				paged.Release()
				hasty.Release()
				draft := tree.Draft()
				require.Equal(t, want, modelOf(draft.Skim))
				draft.Discard()
				requireNoLeak(t, tree)
			},
		})
	})
}

// A countingFS counts the reads of its files, the bytes written to them, and those that are open.
type countingFS struct {
	disk.FS
	reads, written, open atomic.Int64
}

type countedFile struct {
	disk.File
	fs *countingFS
}

func (c *countingFS) Open(name string) (disk.File, error) {
	file, err := c.FS.Open(name)
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return countedFile{file, c}, nil
}

func (f countedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.fs.reads.Add(1)
	return f.File.ReadAt(data, offset)
}

func (f countedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.written.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f countedFile) Close() error {
	f.fs.open.Add(-1)
	return f.File.Close()
}

func accounts(count uint64) model {
	m := model{}
	for account := range count {
		m[string(accountKey(account))] = "12345"
	}
	return m
}

func TestMemoryAndFilesStayBoundedWhileAllOfALargeStateChanges(t *testing.T) {
	const count, cacheBytes = 30_000, 400 << 10
	want, rng := accounts(count), rand.New(rand.NewPCG(1, 2))
	memory := want.saved(t, usualPageBytes)
	fs, firstBytes := &countingFS{FS: memory}, memory.Used()
	tree := open(t, fs, state.Limits{CacheBytes: cacheBytes, DeltaBytes: 100 << 10}, usualPageBytes)
	for block := range 300 {
		draft := tree.Draft()
		set := func(key, value []byte) {
			draft.Set(key, value, nil)
			want[string(key)] = string(value)
		}
		for range 40 {
			set(accountKey(rng.Uint64N(count)), binary.AppendUvarint(nil, rng.Uint64N(1<<35)))
		}
		// Each large value has a neighbour that is always in use, so no branch above it grows old.
		set([]byte{'v', byte(block % 30), 0}, bytes.Repeat([]byte{byte(block)}, 20_000))
		for i := range byte(30) {
			set([]byte{'v', i, 1}, []byte{byte(block)})
		}
		if draft.Commit(); tree.NeedsCheckpoint() {
			require.NoError(t, save(tree, ""))
		}
		tree.Draft().Discard()
		require.Less(t, tree.CacheBytes(), cacheBytes*5/4)
		require.Less(t, memory.Used(), 2*(firstBytes+30*20_000)+200<<10)
	}
	require.Equal(t, want.root(), tree.Root())
	require.LessOrEqual(t, fs.open.Load(), int64(6))
	tree.Close()
	require.Zero(t, fs.open.Load())
}

func TestAColdEntryTakesOneReadAndItsChangeAFewBytes(t *testing.T) {
	fs := &countingFS{FS: accounts(50_000).saved(t, usualPageBytes)}
	tree := open(t, fs, state.Limits{CacheBytes: 1 << 20, DeltaBytes: 1 << 20}, usualPageBytes)
	draft := tree.Draft()
	var keys [][]byte
	for account := range uint64(200) {
		draft.Get(accountKey(account))
		keys = append(keys, accountKey(1000+account))
	}
	fs.reads.Store(0)
	draft.Prefetch(keys)
	require.LessOrEqual(t, fs.reads.Swap(0), int64(len(keys)))
	for _, key := range keys {
		draft.Set(key, []byte("12399"), nil)
	}
	draft.Commit()
	require.Zero(t, fs.reads.Load(), "a key was read again after its hint")
	require.NoError(t, save(tree, ""))
	require.Less(t, fs.written.Load(), int64(55*len(keys)))
}

func TestAStateThatFitsItsCacheIsReadOnlyOnce(t *testing.T) {
	want := accounts(2000)
	fs := &countingFS{FS: want.saved(t, usualPageBytes)}
	tree := open(t, fs, state.Limits{CacheBytes: 1 << 20}, usualPageBytes)
	fs.reads.Store(0)
	want.requireEqual(t, tree.Draft())
	want.requireEqual(t, tree.Pin())
	require.Zero(t, fs.reads.Load())
}

func TestNoChoiceOfKeysMakesTinyOrHugePages(t *testing.T) {
	sequential, combs := model{}, model{}
	for i := range uint64(8000) {
		sequential[string(binary.BigEndian.AppendUint64([]byte("log/"), i))] = "entry"
	}
	// A comb is more than a page of addresses that differ only at their ends, and one that leaves them at each earlier bit.
	for comb := range uint64(25) {
		for i := range 150 {
			tooth, spine := accountKey(comb), accountKey(comb)
			tooth[3+i/8] ^= 0x80 >> (i % 8)
			spine[22] = byte(i)
			combs[string(tooth)], combs[string(spine)] = "12345", "12345"
		}
	}
	for name, want := range map[string]model{"sequential": sequential, "combs": combs} {
		t.Run(name, func(t *testing.T) {
			requireSizes := func(tree *state.Tree, least int) {
				sizes, _ := tree.PageSizes()
				require.GreaterOrEqual(t, slices.Min(sizes[1:]), least, "only the root's page may be small")
				require.LessOrEqual(t, slices.Max(sizes), usualPageBytes)
			}
			requireSizes(open(t, want.saved(t, usualPageBytes), state.Limits{}, usualPageBytes), usualPageBytes/4)

			tree := open(t, model{}.saved(t, usualPageBytes), state.Limits{}, usualPageBytes)
			for _, change := range []func(*state.Draft, int, string){
				func(d *state.Draft, _ int, key string) { d.Set([]byte(key), []byte(want[key]), nil) },
				func(d *state.Draft, i int, key string) {
					if i%20 > 0 {
						d.Delete([]byte(key), nil)
					}
				},
			} {
				for keys := range slices.Chunk(want.keys(), 500) {
					draft := tree.Draft()
					for i, key := range keys {
						change(draft, i, key)
					}
					draft.Commit()
					require.NoError(t, save(tree, ""))
					requireSizes(tree, usualPageBytes/8)
				}
			}
		})
	}
}
