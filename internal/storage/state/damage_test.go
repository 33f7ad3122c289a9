package state_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/state"
)

// spoilLargestFile overwrites some pages of entries.
func spoilLargestFile(t *testing.T, fs *memdisk.Disk) {
	names, _ := fs.List()
	var largest disk.File
	var most int64
	for _, name := range names {
		file, _ := fs.Open(name)
		if size, _ := file.Size(); size > most {
			largest, most = file, size
		}
	}
	_, err := largest.WriteAt(make([]byte, 30_000), 50_000)
	require.NoError(t, errors.Join(err, largest.Sync()))
}

// damagedDisk returns a disk whose pages have changed at ten checkpoints, with its state at the fifth and the last.
func damagedDisk(t *testing.T) (fs *memdisk.Disk, earlier, last model) {
	const count = 5000
	last, rng := accounts(count), rand.New(rand.NewPCG(1, 2))
	fs = last.saved(t, usualPageBytes)
	tree := open(t, fs, state.Limits{DeltaBytes: 1 << 20}, usualPageBytes)
	for i := range 10 {
		changeSome(tree, last, rng, count)
		if require.NoError(t, save(tree, "the note")); i == 4 {
			earlier = maps.Clone(last)
		}
	}
	spoilLargestFile(t, fs)
	return fs, earlier, last
}

func openDamaged(t *testing.T, fs disk.FS, peer model) (*state.Tree, *state.Damage) {
	tree, theirs := open(t, fs, state.Limits{}, usualPageBytes), peer.tree().Pin()
	require.ErrorIs(t, tree.Verify(), pagestore.ErrDamaged)
	damage := tree.Damage()
	require.Greater(t, damage.Left(), 7)
	for more := true; more && damage.Left() > 0; {
		more = damage.Take(theirs.Spans(20_000))
	}
	return tree, damage
}

func TestDamagedPagesAreMadeAgainFromAnEarlierStateAndTheirOwnDeltas(t *testing.T) {
	spoiled, earlier, want := damagedDisk(t)
	for step := 0; ; step++ {
		fs := spoiled.Clone()
		tree, damage := openDamaged(t, fs, earlier)
		require.Zero(t, damage.Left())
		fs.FailAfter(step)
		err := damage.Mend()
		fs.Crash(rand.New(rand.NewPCG(uint64(step), 0)))
		if err != nil {
			// A cut leaves the pages mended, or as they were.
			if open(t, fs, state.Limits{}, usualPageBytes).Verify() != nil {
				_, damage = openDamaged(t, fs, earlier)
				require.NoError(t, damage.Mend())
			}
		}
		reopened, note, openErr := state.Open(fs, state.Limits{})
		require.NoError(t, openErr)
		require.Equal(t, "the note", string(note))
		if require.Equal(t, want, modelOf(reopened.Pin().Entries)); err == nil {
			require.Nil(t, tree.Damage())
			return
		}
	}
}

func TestAMendedTreeGoesOn(t *testing.T) {
	fs, earlier, want := damagedDisk(t)
	tree, damage := openDamaged(t, fs, earlier)
	require.NoError(t, damage.Mend())
	require.Equal(t, want, modelOf(tree.Pin().Entries))
	changeSome(tree, want, rand.New(rand.NewPCG(3, 4)), 5000)
	require.NoError(t, save(tree, ""))
	require.Equal(t, want, modelOf(open(t, fs, state.Limits{}, usualPageBytes).Pin().Entries))
}

func TestNoOtherEntriesPassForADamagedPage(t *testing.T) {
	fs, earlier, _ := damagedDisk(t)
	_, untouched := openDamaged(t, fs, model{})
	for _, value := range []string{"", "54321", "\xfe\xff\xfe\xff\xff\xff", strings.Repeat("x", 300)} {
		forged := model{}
		for key := range earlier {
			forged[key] = value
		}
		_, damage := openDamaged(t, fs, forged)
		require.Equal(t, untouched.Left(), damage.Left())
	}
}

func TestADamagedLargeValueIsMended(t *testing.T) {
	want := model{}
	for i := range 40 {
		want[strconv.Itoa(i)] = strings.Repeat("v", 3000)
	}
	fs := want.saved(t, usualPageBytes)
	spoilLargestFile(t, fs)
	tree, damage := openDamaged(t, fs, want)
	require.NoError(t, damage.Mend())
	require.Equal(t, want, modelOf(tree.Pin().Entries))
}
