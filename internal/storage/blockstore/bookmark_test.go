package blockstore_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

const bookmarkBytes, bookmarked = 2000, "blocks-000000000001-000000000064.open"

var bookmarking = blockstore.Options{SegmentBlocks: 64, BookmarkBytes: bookmarkBytes}

func openBookmarking(t *testing.T, folder disk.FS) *blockstore.Store {
	store, err := blockstore.Open(folder, bookmarking)
	require.NoError(t, err)
	return store
}

func (l ledger) withBookmark(t *testing.T) *memdisk.Disk {
	folder := memdisk.New()
	l.appendTo(t, openBookmarking(t, folder), 1, l.last())
	require.Contains(t, names(t, folder), "bookmark")
	return folder
}

func TestAStartTouchesOnlyTheEndOfALongSegment(t *testing.T) {
	l := small(60).ledger(t)
	folder := l.withBookmark(t)
	size := int64(len(readFile(t, folder, bookmarked)))
	require.Greater(t, size, int64(10*bookmarkBytes))
	folder.Wear(bookmarked, 4096, size-4*bookmarkBytes)
	store := openBookmarking(t, folder)
	require.Equal(t, l.last(), store.Last())
	folder.Heal()
	require.Equal(t, heights(1, 60), l.held(t, store))
}

func TestDamageBeforeABookmarkIsFoundOnReadAndAfterItByOpen(t *testing.T) {
	t.Parallel()
	l := small(24).ledger(t)
	whole := l.withBookmark(t)
	data := readFile(t, whole, bookmarked)
	for at := 0; at < len(data); at += 23 {
		damaged := bytes.Clone(data)
		damaged[at] ^= 1 << (at % 8)
		for _, harmed := range [][]byte{damaged, data[:at]} {
			folder := withFile(t, whole, bookmarked, harmed)
			store := openBookmarking(t, folder)
			if at < len(data)-bookmarkBytes {
				l.held(t, store)
			}
			l.repair(t, store)
			require.Equal(t, heights(1, 24), l.held(t, store), "at %d", at)
			require.Equal(t, heights(1, 24), l.held(t, openBookmarking(t, folder)), "at %d", at)
		}
	}
}

func TestABookmarkThatIsDamagedOrOfAnotherFileIsDropped(t *testing.T) {
	l := small(24).ledger(t)
	whole := l.withBookmark(t)
	mark := readFile(t, whole, "bookmark")
	other := memdisk.New()
	l.appendTo(t, openBookmarking(t, other), 2, 24)
	require.Equal(t, heights(2, 24), l.held(t, openBookmarking(t, withFile(t, other, "bookmark", mark))))
	for _, harmed := range [][]byte{nil, mark[:len(mark)/2], append([]byte{9}, mark[1:]...)} {
		folder := withFile(t, whole, "bookmark", harmed)
		require.Equal(t, heights(1, 24), l.held(t, openBookmarking(t, folder)))
		require.NotContains(t, names(t, folder), "bookmark")
	}
}

func TestNoBookmarkForgetsABlockWhoseReadFailedOnce(t *testing.T) {
	l, folder := small(60).ledger(t), memdisk.New()
	store := openBookmarking(t, folder)
	l.appendTo(t, store, 1, 30)
	folder.Wear(bookmarked, 4096, 5000)
	require.Less(t, len(l[:31].held(t, store)), 30)
	folder.Heal()
	l.appendTo(t, store, 31, 60)
	require.Equal(t, heights(1, 60), l.held(t, openBookmarking(t, folder)))
}

func TestBookmarkedBlocksSurviveCrashesAndFailedFlushes(t *testing.T) {
	t.Parallel()
	l := small(150).ledger(t)
	for seed := range uint64(40) {
		folder, rng := memdisk.New(), rand.New(rand.NewPCG(seed, 0))
		var saved []uint64
		for range 8 {
			folder.FailAfter(rng.IntN(80))
			store, err := blockstore.Open(folder, bookmarking)
			for err == nil && store.Last() < l.last() {
				if rng.IntN(30) == 0 {
					folder.FailFlush(rng)
				}
				if missing, _, isMissing := store.Missing(); isMissing && rng.IntN(2) == 0 {
					err = store.Fill(l[missing])
					continue
				}
				height := min(store.Last()+1+uint64(rng.IntN(12)/11*3), l.last())
				if err = store.Append(l[height]); err == nil {
					saved = append(saved, height)
				}
			}
			if rng.IntN(2) == 0 {
				folder.Crash(rng)
			}
			cut := folder.Clone()
			cut.Crash(rng)
			held := l.held(t, openBookmarking(t, cut))
			require.Empty(t, slices.DeleteFunc(slices.Clone(saved), func(height uint64) bool { return slices.Contains(held, height) }), "seed %d", seed)
		}
	}
}
