package blockstore_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

const reserveName = "pruned.reserve"

// A crowded disk is full, and other programs take whatever room is freed before the next file is opened.
type crowded struct{ *memdisk.Disk }

func (c crowded) Open(name string) (disk.File, error) {
	c.SetCapacity(c.Used())
	return c.Disk.Open(name)
}

func TestPruningClearsAFullDiskWhoseFreedRoomOthersTake(t *testing.T) {
	l := signed(t, 21)
	folder := l.stored(t)
	full := folder.Used()
	err := prune(open(t, crowded{folder}), 21, 0)
	require.Equal(t, heights(1, 21), l.certified(t, open(t, folder)))
	require.NoError(t, err)
	require.Less(t, folder.Used(), full/5)

	// The plain headers have no files of their own yet, so their thin segments must outlast the horizon.
	require.NoError(t, prune(open(t, crowded{folder}), 21, math.MaxUint64))
	folder.SetCapacity(0)
	store := open(t, folder)
	require.NoError(t, prune(store, 21, math.MaxUint64))
	require.Equal(t, heights(21, 21), l.certified(t, store))
	l.traced(t, store)
}

func TestPruningAFullDiskLosesNothingWhereverPowerFails(t *testing.T) {
	l := signed(t, 10)
	whole := l.stored(t)
	for changes, done := 0, false; !done; changes++ {
		folder := whole.Clone()
		store := open(t, folder)
		folder.SetCapacity(folder.Used())
		folder.FailAfter(changes)
		done = prune(store, 9, 0) == nil
		folder.Crash(rand.New(rand.NewPCG(1, uint64(changes))))
		store = open(t, crowded{folder})
		require.Equal(t, heights(1, 10), l.certified(t, store))
		require.NoError(t, prune(store, 9, 0), "after %d changes", changes)
		require.Equal(t, heights(1, 10), l.certified(t, store))
		require.NotContains(t, names(t, folder), "blocks-000000000005-000000000008.sealed")
	}
}

func TestAFullDiskWithoutAReserveKeepsItsSegments(t *testing.T) {
	l := signed(t, 10)
	folder := l.stored(t)
	// An earlier release made none.
	if slices.Contains(names(t, folder), reserveName) {
		require.NoError(t, folder.Remove(reserveName))
	}
	require.True(t, disk.IsFull(prune(open(t, crowded{folder}), 9, 0)))
	require.Equal(t, heights(1, 10), l.certified(t, open(t, folder)))
}

// recertify gives a store every certified header that it names, and returns their heights.
func (l ledger) recertify(t *testing.T, store *blockstore.Store) (named []uint64) {
	for top := uint64(math.MaxUint64); top > 0; {
		missing, next := store.MissingCertificates(top)
		var records []*blockstore.Record
		for _, link := range missing {
			require.Equal(t, l[link.Height].Header.Hash(), link.Hash)
			records, named = append(records, l[link.Height]), append(named, link.Height)
		}
		if top = next; len(records) > 0 {
			kept, err := store.KeepCertificates(records)
			require.NoError(t, err)
			require.True(t, kept)
		}
	}
	return named
}

func TestLostAndDamagedCertificatesAreNamedAsFarAsTheHorizon(t *testing.T) {
	const name = "certificates-000000000013-000000000016"
	l := signed(t, 21)
	folder := l.stored(t)
	require.NoError(t, prune(open(t, folder), 21, 6))
	require.NoError(t, folder.Remove("certificates-000000000005-000000000008"))
	damaged := readFile(t, folder, name)
	damaged[len(damaged)/2] ^= 1
	folder = withFile(t, folder, name, damaged)
	store := open(t, folder)
	require.NoError(t, prune(store, 21, 6))

	require.Equal(t, []uint64{8, 7, 6, 5}, l.recertify(t, store))
	require.Less(t, len(l.certified(t, store)), 17)
	require.NotEmpty(t, l.recertify(t, store))
	require.Empty(t, l.recertify(t, store))
	require.Equal(t, heights(5, 21), l.certified(t, open(t, folder)))
}

// A copying disk has no room but what is freed, and needs room for a write even over old bytes.
type copying struct {
	*memdisk.Disk
	capacity int64
}

type copyingFile struct {
	disk.File
	on copying
}

func (c copying) Open(name string) (disk.File, error) {
	file, err := c.Disk.Open(name)
	// A start writes its open segments again, which takes room only for a moment.
	if strings.HasSuffix(name, ".open") {
		return file, err
	}
	return copyingFile{file, c}, err
}

func (f copyingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.on.Used()+int64(len(data)) > f.on.capacity {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestPruningClearsAFullDiskThatCopiesOnWrite(t *testing.T) {
	l := signed(t, 21)
	folder := l.stored(t)
	full, reserve := folder.Used(), readFile(t, folder, reserveName)
	require.Less(t, bytes.Count(reserve, []byte{0}), len(reserve)/10, "such a disk often compresses")
	require.NoError(t, prune(open(t, copying{folder, full}), 21, 0))
	require.Equal(t, heights(1, 21), l.certified(t, open(t, folder)))
	require.Less(t, folder.Used(), full/5)
}
