package state_test

import (
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/state"
)

const smallPageBytes = 400

// readBack returns all that a folder's checkpoint holds.
func readBack(fs disk.FS, limits state.Limits) (all model, note string, err error) {
	tree, noted, err := state.Open(fs, limits)
	if err != nil {
		return nil, "", err
	}
	defer tree.Close()
	version, all := tree.Pin(), model{}
	defer version.Release()
	return all, string(noted), version.Catch(func() error {
		for key, value := range version.Entries {
			all[string(key)] = string(value)
		}
		return nil
	})
}

// A scene is a disk with two checkpoints behind it, and the same next block for any copy of it.
type scene struct {
	t      *testing.T
	disk   *memdisk.Disk
	limits state.Limits
	before model
}

func newScene(t *testing.T, deltaBytes int) scene {
	s := scene{t: t, limits: state.Limits{DeltaBytes: deltaBytes}, before: accounts(200)}
	s.disk = s.before.saved(t, smallPageBytes)
	tree, after := s.play(s.disk, 1)
	require.NoError(t, save(tree, "before"))
	s.before = after
	return s
}

func (s scene) play(fs disk.FS, seed uint64) (*state.Tree, model) {
	tree, want := open(s.t, fs, s.limits, smallPageBytes), maps.Clone(s.before)
	draft := tree.Draft()
	history{s.t, rand.New(rand.NewPCG(seed, 0)), [][]byte{accountKey(1), accountKey(2)}}.change(draft, want, 100)
	draft.Commit()
	return tree, want
}

// requireEither allows the state before a write that failed, and otherwise only the one after it.
func (s scene) requireEither(fs disk.FS, after model, failure error) {
	got, note, err := readBack(fs, state.Limits{})
	require.NoError(s.t, err)
	if note == "before" {
		require.Error(s.t, failure, "a checkpoint that was confirmed is lost")
		after = s.before
	}
	require.Equal(s.t, after, got)
}

func TestAPowerCutAtAnyStepLeavesOneWholeCheckpoint(t *testing.T) {
	// The first budget has every changed file written afresh, and the second has each appended to.
	for _, deltaBytes := range []int{0, 1 << 20} {
		s := newScene(t, deltaBytes)
		for _, write := range []func(disk.FS, *state.Tree, model) error{
			func(_ disk.FS, tree *state.Tree, _ model) error { return save(tree, "after") },
			func(fs disk.FS, _ *state.Tree, after model) error { return after.importTo(fs, smallPageBytes) },
		} {
			// Old files are deleted in the steps after a write can no longer fail.
			for steps, successes := 0, 0; successes < 20; steps++ {
				for seed := range uint64(4) {
					fs := s.disk.Clone()
					tree, after := s.play(fs, 2)
					fs.FailAfter(steps)
					err := write(fs, tree, after)
					if err == nil {
						require.Greater(t, steps, 8)
						successes++
					}
					fs.Crash(rand.New(rand.NewPCG(seed, uint64(steps))))
					s.requireEither(fs, after, err)

					next := s
					next.before, _, _ = readBack(fs, state.Limits{})
					tree, after = next.play(fs, 3)
					require.NoError(t, save(tree, "later"))
					s.requireEither(fs, after, nil)
				}
			}
		}
	}
}

func TestAFullDiskOrAFailedFlushCostsOnlyThatCheckpoint(t *testing.T) {
	for _, deltaBytes := range []int{0, 1 << 20} {
		s := newScene(t, deltaBytes)
		try := func(seed uint64, cause error, spoil func(*memdisk.Disk, *rand.Rand)) (failed bool) {
			fs, rng := s.disk.Clone(), rand.New(rand.NewPCG(seed, 0))
			tree, after := s.play(fs, 2)
			spoil(fs, rng)
			err := save(tree, "after")
			if s.requireEither(fs.Clone(), after, err); err != nil {
				require.ErrorIs(t, err, cause)
			}
			fs.SetCapacity(0)
			// This block evicts all that is believed to be on disk.
			tree.Draft().Commit()
			after.requireEqual(t, tree.Draft())
			require.NoError(t, save(tree, "again"))
			fs.Crash(rng)
			s.requireEither(fs, after, nil)
			return err != nil
		}
		free := int64(0)
		for try(1, syscall.ENOSPC, func(fs *memdisk.Disk, _ *rand.Rand) { fs.SetCapacity(fs.Used() + free) }) {
			free += 97
		}
		require.Positive(t, free)
		for seed := range uint64(10) {
			require.True(t, try(seed, syscall.EIO, (*memdisk.Disk).FailFlush))
		}
	}
}

// A doubtfulFS renames a file and then says that it has not, as when the folder's flush fails.
type doubtfulFS struct{ disk.FS }

func (d doubtfulFS) Rename(from, to string) error {
	_ = d.FS.Rename(from, to)
	return syscall.EIO
}

func TestNothingIsWrittenOverACheckpointThatMayCount(t *testing.T) {
	for _, deltaBytes := range []int{0, 1 << 20} {
		s := newScene(t, deltaBytes)
		tree, after := s.play(doubtfulFS{s.disk}, 2)
		require.Error(t, save(tree, "after"))
		draft := tree.Draft()
		draft.Set(accountKey(7), nil, nil)
		draft.Commit()
		require.Error(t, save(tree, "later"))
		s.requireEither(s.disk, after, nil)
	}
}

func TestDamageIsNoticedOrHarmless(t *testing.T) {
	s, noticed := newScene(t, 1<<20), 0
	for seed := range uint64(400) {
		fs := s.disk.Clone()
		switch name := fs.Damage(rand.New(rand.NewPCG(seed, 0))); seed % 20 {
		case 0:
			file, err := fs.Open(name)
			require.NoError(t, err)
			require.NoError(t, file.Truncate(int64(seed/20)))
		case 1:
			if name != "checkpoint" {
				require.NoError(t, fs.Remove(name))
			}
		}
		if got, _, err := readBack(fs, state.Limits{CacheBytes: int(seed % 3 << 20)}); err == nil {
			require.Equal(t, s.before, got)
		} else {
			require.ErrorIs(t, err, pagestore.ErrDamaged)
			noticed++
		}
	}
	require.Greater(t, noticed, 300)
}

func TestAPageOfAnotherStateIsRefusedThoughItsChecksumHolds(t *testing.T) {
	ours, theirs := accounts(200), accounts(200)
	theirs[string(accountKey(7))] = "99999"
	fs, other := ours.saved(t, smallPageBytes), theirs.saved(t, smallPageBytes)
	whole := open(t, fs, state.Limits{CacheBytes: 1 << 20}, smallPageBytes)
	// The bytes change in place, under the open tree.
	names, _ := other.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "checkpoint" }) {
		from, _ := other.Open(name)
		to, _ := fs.Open(name)
		_, err := io.Copy(io.NewOffsetWriter(to, 0), io.NewSectionReader(from, 0, math.MaxInt32))
		require.NoError(t, err)
	}
	_, _, err := readBack(fs, state.Limits{})
	require.ErrorIs(t, err, pagestore.ErrDamaged)

	draft := whole.Draft()
	for account := range uint64(190) {
		draft.Set(accountKey(10+account), nil, nil)
	}
	draft.Commit()
	if err = save(whole, ""); err == nil {
		_, _, err = readBack(fs, state.Limits{})
	}
	require.ErrorIs(t, err, pagestore.ErrDamaged, "a checkpoint gave the false page a new hash")
}

func TestAnImportWithAnotherRootOrDisorderedKeysLeavesNothing(t *testing.T) {
	fs := memdisk.New()
	importer := state.NewImporter(fs)
	require.NoError(t, importer.Add([]byte("b"), make([]byte, 1000)))
	require.Error(t, importer.Add([]byte("b"), nil))
	require.Error(t, importer.Add([]byte("a"), nil))
	require.Error(t, importer.Commit(chain.Hash{1}, nil))
	_, _, err := state.Open(fs, state.Limits{})
	require.ErrorIs(t, err, pagestore.ErrNoCheckpoint)
	names, _ := fs.List()
	require.Empty(t, names)
}

func requireReadError(t *testing.T, uses ...func()) {
	t.Helper()
	for i, use := range uses {
		func() {
			defer func() { require.IsType(t, new(state.ReadError), recover(), "use %d", i) }()
			use()
		}()
	}
}

func TestAFailedReadEndsItsDraftOrVersionEvenIfThePanicIsRecovered(t *testing.T) {
	want, key := accounts(200), accountKey(7)
	fs := want.saved(t, smallPageBytes)
	tree := open(t, fs, state.Limits{}, smallPageBytes)
	onBadDisk := func(read func()) {
		names, _ := fs.List()
		for _, name := range names {
			fs.Wear(name, 0, math.MaxInt32)
		}
		requireReadError(t, read)
		fs.Heal()
	}
	var draft *state.Draft
	draftReads := []func(){
		func() { draft.Get(key) },
		func() { draft.Seek(nil, key) },
		func() { draft.Set(key, nil, nil) },
		func() { draft.Delete(key, nil) },
		func() { draft.Prefetch([][]byte{key, accountKey(8)}) },
		func() { draft.Entries(func(_, _ []byte) bool { return true }) },
	}
	for _, read := range draftReads {
		draft = tree.Draft()
		onBadDisk(read)
		requireReadError(t, slices.Concat(draftReads, []func(){func() { draft.Root() }, func() { draft.Draft() }, draft.Commit, draft.Discard})...)
		require.ErrorIs(t, draft.Err(), syscall.EIO)
	}
	var version *state.Version
	versionReads := []func(){
		func() { version.Get(key) },
		func() { version.Seek(nil, key) },
		func() { version.Record().Get(key) },
		func() { chunksOf(version, 1000) },
	}
	for _, read := range versionReads {
		version = tree.Pin()
		onBadDisk(read)
		requireReadError(t, slices.Concat(versionReads, []func(){func() { version.Record().Proof() }, version.Release})...)

		version = tree.Pin()
		require.ErrorIs(t, version.Catch(func() error { onBadDisk(read); return nil }), syscall.EIO)
		version.Release()
	}
	requireNoLeak(t, tree)
	want.requireEqual(t, tree.Draft())
}
