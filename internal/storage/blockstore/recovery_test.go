package blockstore_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/codec"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

// requireMends reads all that a disk has, repairs it, and checks that the repair lasts.
func (l ledger) requireMends(t *testing.T, folder *memdisk.Disk) (held []uint64) {
	store := open(t, folder)
	held = l.held(t, store)
	l.repair(t, store)
	store = open(t, folder)
	require.Equal(t, uint64(1), store.First())
	require.Equal(t, heights(1, l.last()), l.held(t, store))
	return held
}

func TestALogCutAtAnyByteKeepsItsWholeBlocks(t *testing.T) {
	t.Parallel()
	l, folder := small(tinySegment-1).ledger(t), memdisk.New()
	var ends []int64
	for height := range l.last() {
		l.appendTo(t, open(t, folder), height+1, height+1)
		ends = append(ends, folder.Used())
	}
	name := names(t, folder)[0]
	data := readFile(t, folder, name)
	for cut := range data {
		whole, _ := slices.BinarySearch(ends, int64(cut+1))
		require.Equal(t, heights(1, uint64(whole)), l.requireMends(t, withFile(t, folder, name, data[:cut])), "cut at %d", cut)
	}
}

func TestDamageAtAnyByteOfTheNewestSegmentIsFoundByOpen(t *testing.T) {
	t.Parallel()
	l := small(tinySegment - 1).ledger(t)
	folder := l.stored(t)
	name := names(t, folder)[0]
	data, reported := readFile(t, folder, name), 0
	secondBlock := int(l[:2].stored(t).Used())
	for at := range data {
		damaged := bytes.Clone(data)
		damaged[at] ^= 1 << (at % 8)
		store := open(t, withFile(t, folder, name, damaged))
		// The last block borrows from its parent's header, so it may fall with that.
		if at < secondBlock {
			require.Equal(t, l.last(), store.Last(), "damage at %d cost later blocks", at)
		}
		if len(l.repair(t, store)) > 0 {
			reported++
		}
		require.Equal(t, heights(1, l.last()), l.held(t, store), "damage at %d was not found before a read", at)
	}
	require.Greater(t, reported, secondBlock)
}

func TestDamageOrACutAtAnyByteOfAnOldSegmentIsFoundOnReadAndRepaired(t *testing.T) {
	t.Parallel()
	l := small(tinySegment + 1).ledger(t)
	folder := l.stored(t)
	name := names(t, folder)[0]
	data := readFile(t, folder, name)
	firstBlock := bytes.Index(data, codec.Encode(&l[1].Header))
	for at := range data {
		damaged := bytes.Clone(data)
		damaged[at] ^= 1 << (at % 8)
		// All of a segment's blocks rest on its first set. Other damage costs a block and its borrower at most.
		least := 3
		if at < firstBlock {
			least = 1
		}
		require.GreaterOrEqual(t, len(l.requireMends(t, withFile(t, folder, name, damaged))), least, "damage at %d", at)
		if at%16 == 0 {
			require.Contains(t, l.requireMends(t, withFile(t, folder, name, data[:at])), l.last(), "cut at %d", at)
		}
	}
}

func TestNoNewSetRestsOnADamagedOne(t *testing.T) {
	l := small(tinySegment).ledger(t)
	folder := memdisk.New()
	store := open(t, folder)
	l.appendTo(t, store, 1, 3)
	name := names(t, folder)[0]
	file, err := folder.Open(name)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("rot"), int64(bytes.Index(readFile(t, folder, name), l[1].Signers.Encode())))
	require.NoError(t, err)
	require.NoError(t, store.Append(l[4]))
	require.Equal(t, []uint64{4}, l.requireMends(t, folder))
}

func TestALastBlockThatRotsWhileTheStoreIsOpenIsMissing(t *testing.T) {
	l := small(6).ledger(t)
	folder := l.stored(t)
	store := open(t, folder)
	for _, name := range names(t, folder) {
		file, err := folder.Open(name)
		require.NoError(t, err)
		require.NoError(t, file.Truncate(0))
	}
	require.Empty(t, l.held(t, store))
	require.Equal(t, []uint64{6, 5, 4, 3, 2, 1}, l.repair(t, store))
	require.Equal(t, heights(1, 6), l.held(t, store))
	require.Equal(t, heights(1, 6), l.held(t, open(t, folder)))
}

func TestLostFilesAreFetchedAgain(t *testing.T) {
	l := small(14).ledger(t)
	whole := l.stored(t)
	for _, name := range names(t, whole) {
		folder := whole.Clone()
		require.NoError(t, folder.Remove(name))
		if name == reserveName {
			require.Len(t, l.requireMends(t, folder), 14)
			continue
		}
		require.Less(t, len(l.requireMends(t, folder)), 14)
	}
}

func TestAStoreThatLostAllAboveItsFloorStartsOver(t *testing.T) {
	l := small(14).ledger(t)
	folder := l.stored(t)
	require.NoError(t, prune(open(t, folder), 13, 0))
	require.NoError(t, folder.Remove("blocks-000000000013-000000000016.open"))
	require.Empty(t, l.requireMends(t, folder))
}

func TestABackupRestoredOverTheFolderLosesNothing(t *testing.T) {
	l := small(6).ledger(t)
	backup := l[:3].stored(t)
	name := names(t, backup)[0]
	require.Equal(t, heights(1, 6), l.requireMends(t, withFile(t, l.stored(t), name, readFile(t, backup, name))))
}

func TestABlockThatHoldsAFrameIsNeverTakenForOne(t *testing.T) {
	l := small(2).ledger(t)
	both := l.stored(t)
	name := names(t, both)[0]
	first := int(l[:2].stored(t).Used())
	// The carrier's body ends with the second block's frame, at the very offset for which its checksums hold.
	frame, carrier := readFile(t, both, name)[first:], *l[1]
	carrier.Results, carrier.Header.TxCount = carrier.Results[2:], 0
	for padding := 0; ; padding++ {
		carrier.Body = append(make([]byte, padding), frame...)
		data := readFile(t, ledger{nil, &carrier}.stored(t), name)
		if at := bytes.Index(data, frame); at >= first {
			require.Equal(t, first, at)
			torn := withFile(t, both, name, data[:len(data)-1])
			store := open(t, torn)
			require.Zero(t, store.Last())
			// The true first block ends just where that frame starts.
			require.NoError(t, store.Append(l[1]))
			require.Equal(t, uint64(1), open(t, torn).Last())
			return
		}
	}
}

func TestAppendedBlocksSurviveACrashAtAnyMoment(t *testing.T) {
	t.Parallel()
	l := small(60).ledger(t)
	for seed := range uint64(150) {
		folder, rng := memdisk.New(), rand.New(rand.NewPCG(seed, 0))
		saved, floor := map[uint64]bool{}, uint64(1)
		for range 6 {
			folder.FailAfter(rng.IntN(30))
			store, err := blockstore.Open(folder, blockstore.Options{SegmentBlocks: tinySegment})
			for err == nil && store.Last() < l.last() {
				missing, _, ok := store.Missing()
				switch action := rng.IntN(20); {
				case action == 0:
					floor = max(floor, store.Last()/2)
					err = prune(store, floor, 0)
				case action < 10 && ok:
					err = store.Fill(l[missing])
				default:
					height := min(store.Last()+1+uint64(action/18*6), l.last())
					err = store.Append(l[height])
					saved[height] = err == nil
				}
			}
			if rng.IntN(4) > 0 {
				folder.Crash(rng)
			}
			held := l.held(t, open(t, folder.Clone()))
			for height := floor; height <= l.last(); height++ {
				require.True(t, !saved[height] || slices.Contains(held, height), "seed %d lost block %d", seed, height)
			}
		}
		folder.Crash(rng)
		store := open(t, folder)
		l.repair(t, store)
		require.Subset(t, l.held(t, store), heights(floor, l.last()), "seed %d", seed)
	}
}

func TestManyDamagedBytesAreAllRepaired(t *testing.T) {
	t.Parallel()
	l := small(90).ledger(t)
	whole := l.stored(t)
	for seed := range uint64(60) {
		folder, rng := whole.Clone(), rand.New(rand.NewPCG(seed, 0))
		for range 30 {
			folder.Damage(rng)
		}
		require.Less(t, len(l.requireMends(t, folder)), 90, "seed %d", seed)
	}
}

func TestWhatOpenShowsIsDurable(t *testing.T) {
	l := small(2).ledger(t)
	for seed := range uint64(20) {
		folder := l[:2].stored(t)
		store := open(t, folder)
		folder.FailAfter(1)
		require.Error(t, store.Append(l[2]))
		require.Equal(t, uint64(1), store.Last(), "a block is not shown before its flush")
		folder.FailAfter(-1)
		require.Equal(t, uint64(2), open(t, folder).Last())
		folder.Crash(rand.New(rand.NewPCG(seed, 0)))
		require.Equal(t, uint64(2), open(t, folder).Last())
	}
}

func TestAFullDiskStopsTheStoreUntilItIsOpenedWithRoom(t *testing.T) {
	l := small(tinySegment + 2).ledger(t)
	for capacity := l.stored(t).Used() - 1; capacity > 0; capacity -= 23 {
		folder := memdisk.New()
		folder.SetCapacity(capacity)
		store := open(t, folder)
		var err error
		for err == nil {
			err = store.Append(l[store.Last()+1])
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorContains(t, err, "free some space")
		folder.SetCapacity(0)
		require.ErrorIs(t, store.Append(l[l.last()]), syscall.ENOSPC)
		require.Equal(t, heights(1, store.Last()), l.held(t, store), "reads go on")
		require.Equal(t, heights(1, store.Last()), l.requireMends(t, folder))
	}
}

func FuzzSegment(f *testing.F) {
	l := mixed(tinySegment + 2).ledger(f)
	folder := l.stored(f)
	files := names(f, folder)
	f.Add(readFile(f, folder, files[0]), false)
	f.Add(readFile(f, folder, files[1]), true)
	f.Fuzz(func(t *testing.T, data []byte, newest bool) {
		name := files[0]
		if newest {
			name = files[1]
		}
		l.requireMends(t, withFile(t, folder, name, data))
	})
}

func TestAStoreOpenedAfterAFailedFlushKeepsAllThatItThenShowsOrTakes(t *testing.T) {
	l := small(2*tinySegment + 1).ledger(t)
	for seed := range uint64(200) {
		folder, rng := memdisk.New(), rand.New(rand.NewPCG(seed, 0))
		store, failing := open(t, folder), 1+seed%l.last()
		l.appendTo(t, store, 1, failing-1)
		folder.FailFlush(rng)
		require.ErrorIs(t, store.Append(l[failing]), syscall.EIO)

		store = open(t, folder)
		require.GreaterOrEqual(t, store.Last(), failing-1)
		l.appendTo(t, store, store.Last()+1, l.last())
		folder.Crash(rng)
		require.Equal(t, heights(1, l.last()), l.held(t, open(t, folder)), "seed %d", seed)
	}
}
