package blockstore_test

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// worn has a disk fail to read one file from an offset on.
func worn(folder *memdisk.Disk, name string, from int64) *memdisk.Disk {
	folder.Wear(name, from, math.MaxInt64)
	return folder
}

const sectorBytes = 4096

// wide has several blocks to a sector, and several sectors to a segment.
func wide(t *testing.T) (l ledger, reopen func(disk.FS) *blockstore.Store, folder *memdisk.Disk) {
	const segment = 32
	s := small(segment + 2)
	s.txs = 6
	l, folder = s.ledger(t), memdisk.New()
	reopen = func(folder disk.FS) *blockstore.Store {
		store, err := blockstore.Open(folder, blockstore.Options{SegmentBlocks: segment})
		require.NoError(t, err)
		return store
	}
	l.appendTo(t, reopen(folder), 1, l.last())
	return l, reopen, folder
}

func TestAnyOneOrTwoBadSectorsOfASealedSegmentAreMended(t *testing.T) {
	l, reopen, whole := wide(t)
	name := firstSealed(t, whole)
	size := int64(len(readFile(t, whole, name)))
	require.Greater(t, size, int64(4*sectorBytes))
	for first := int64(0); first < size; first += sectorBytes {
		for second := first; second < size; second += sectorBytes {
			for _, restarts := range []bool{false, true} {
				folder := whole.Clone()
				store := reopen(folder)
				require.True(t, l.holds(t, store, 1))
				folder.Wear(name, first, first+sectorBytes)
				folder.Wear(name, second, second+sectorBytes)
				if restarts {
					store = reopen(folder)
				}
				l.held(t, store)
				l.repair(t, store)
				require.Equal(t, heights(1, l.last()), l.held(t, store), "sectors at %d and %d", first, second)
				require.Equal(t, heights(1, l.last()), l.held(t, reopen(folder)), "sectors at %d and %d", first, second)
			}
		}
	}
}

// Peers have only the block that was asked for, and the copy meets a sector that no read has come to.
func TestACopyThatLacksABlockNeverReplacesItsSegment(t *testing.T) {
	l, reopen, folder := wide(t)
	name := firstSealed(t, folder)
	store := reopen(folder)
	folder.Wear(name, sectorBytes, sectorBytes+1)
	held := l.held(t, store)
	folder.Wear(name, 3*sectorBytes, 4*sectorBytes)
	for height := uint64(1); height <= l.last(); height++ {
		if !slices.Contains(held, height) {
			require.NoError(t, store.Fill(l[height]))
		}
	}
	require.Contains(t, l.held(t, store), uint64(32), "what lies past the sectors is still served")
	folder.Heal()
	require.Equal(t, heights(1, l.last()), l.held(t, reopen(folder)))
}

func TestABadSectorInAnOpenSegmentStopsNoRunningStore(t *testing.T) {
	l, reopen, _ := wide(t)
	folder := memdisk.New()
	store := reopen(folder)
	l.appendTo(t, store, 1, 30)
	folder.Wear(names(t, folder)[0], sectorBytes, 2*sectorBytes)
	require.Less(t, len(l.held(t, store)), 30)
	l.repair(t, store)
	require.Equal(t, heights(1, l.last()), l.held(t, reopen(folder)))
}

func TestABadSectorInTheReserveStopsNeitherSealingNorPruning(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	folder := memdisk.New()
	l.appendTo(t, open(t, folder), 1, tinySegment)
	folder = worn(withFile(t, folder, reserveName, make([]byte, 10)), reserveName, 0)
	l.appendTo(t, open(t, folder), tinySegment+1, l.last())

	require.NoError(t, prune(open(t, crowded{worn(folder, reserveName, 1)}), l.last(), 0))
	require.Equal(t, heights(1, l.last()), l.certified(t, open(t, folder)))
}

func TestABadSectorAtASealedSegmentsEndIsMendedAndStopsNoPruning(t *testing.T) {
	l := small(3*tinySegment + 1).ledger(t)
	folder := l.stored(t)
	name := firstSealed(t, folder)
	size := int64(len(readFile(t, folder, name)))
	for _, from := range []int64{size - 1, size / 2} {
		store := open(t, worn(folder.Clone(), name, from))
		require.Contains(t, l.held(t, store), uint64(1), "what lies before the sector is still served")
		l.repair(t, store)
		require.Equal(t, heights(1, l.last()), l.held(t, store))

		require.NoError(t, prune(open(t, worn(folder.Clone(), name, from)), l.last(), 0))
	}
}

func TestASegmentThatCannotBeReadAtAllIsTriedAgain(t *testing.T) {
	l := small(3*tinySegment + 1).ledger(t)
	folder := l.stored(t)
	store := open(t, worn(folder, firstSealed(t, folder), 0))
	// The second fault meets an index that is in memory.
	for range 2 {
		worn(folder, firstSealed(t, folder), 0)
		_, err := store.Record(1)
		require.Error(t, err)
		folder.Heal()
		require.Equal(t, heights(1, l.last()), l.held(t, store))
	}
}

func firstSealed(t *testing.T, folder disk.FS) string {
	all := names(t, folder)
	return all[slices.IndexFunc(all, func(name string) bool { return strings.HasSuffix(name, ".sealed") })]
}

func TestPruningKeepsTheCertificatesThatAPassingErrorHid(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	folder := l.stored(t)
	store := open(t, folder)
	require.True(t, l.holds(t, store, 1))
	worn(folder, firstSealed(t, folder), 1)
	_, err := store.Header(2)
	require.Error(t, err)
	folder.Heal()
	require.NoError(t, prune(store, l.last(), 0))
	require.Equal(t, heights(1, l.last()), l.certified(t, store))
}

// A fitful disk fails some reads of the files whose names have a prefix.
type fitful struct {
	*memdisk.Disk
	prefix string
	fails  func() bool
}

type fitfulFile struct {
	disk.File
	on *fitful
}

func (f *fitful) Open(name string) (disk.File, error) {
	file, err := f.Disk.Open(name)
	if strings.HasPrefix(name, f.prefix) {
		file = fitfulFile{file, f}
	}
	return file, err
}

func (f fitfulFile) ReadAt(into []byte, offset int64) (int, error) {
	if f.on.fails() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(into, offset)
}

func TestReadsThatFailAmidPruningLoseNothing(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	whole := l.stored(t)
	for _, horizon := range []uint64{0, math.MaxUint64} {
		for _, length := range []int{1, 3, 40} {
			for first, reads := 0, 1; first < reads; first++ {
				reads = 0
				folder := &fitful{whole.Clone(), firstSealed(t, whole), func() bool { return false }}
				store := open(t, folder)
				folder.fails = func() bool { reads++; return reads > first && reads <= first+length }
				// The node may stop, and is then started again.
				if prune(store, l.last(), horizon) != nil {
					store = open(t, folder.Disk)
				}
				folder.fails = func() bool { return false }
				require.NoError(t, prune(store, l.last(), horizon))
				require.NotContains(t, names(t, folder), folder.prefix)
				store = open(t, folder)
				for height := uint64(1); height <= l.last(); height++ {
					_, err := store.Ancestors(height, 1)
					require.NoError(t, err, "%d reads failed after the first %d", length, first)
				}
				if horizon == 0 {
					require.Equal(t, heights(1, l.last()), l.certified(t, store), "%d reads failed after the first %d", length, first)
				}
			}
		}
	}
}

func TestASegmentWithABadSectorStaysOnlyUntilItsHeadersAreFetched(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	folder := l.stored(t)
	name := firstSealed(t, folder)
	headers, err := open(t, folder).Ancestors(tinySegment, tinySegment)
	require.NoError(t, err)
	store := open(t, worn(folder, name, int64(len(readFile(t, folder, name)))/2))
	require.NoError(t, prune(store, l.last(), math.MaxUint64))
	require.Equal(t, []string{name}, slices.DeleteFunc(names(t, folder), func(name string) bool { return !strings.HasSuffix(name, ".sealed") }))

	require.NoError(t, store.KeepAncestors(headers))
	require.NoError(t, prune(store, l.last(), 0))
	require.Contains(t, names(t, folder), name, "its certificates may be needed")
	require.NoError(t, prune(store, l.last(), math.MaxUint64))
	require.NotContains(t, names(t, folder), name)
}

func TestKeptHeadersOutlastAReadThatFails(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	failing := false
	store := open(t, &fitful{l.stored(t), "headers-", func() bool { return failing }})
	require.NoError(t, prune(store, l.last(), math.MaxUint64))
	failing = true
	_, err := store.Ancestors(1, 1)
	require.Error(t, err)
	_, isMissing := store.MissingAncestor()
	require.False(t, isMissing, "the file above it cannot be read either")
	failing = false
	_, isMissing = store.MissingAncestor()
	require.True(t, isMissing, "the sector may stay bad")
	for height := uint64(1); height <= l.last(); height++ {
		_, err = store.Ancestors(height, 1)
		require.NoError(t, err)
	}
	_, isMissing = store.MissingAncestor()
	require.False(t, isMissing)
}

// The peer has pruned all but the segment's last block, so this disk has the only copy of the others.
func TestMendingASegmentKeepsTheBlocksThatAPassingErrorHid(t *testing.T) {
	l := small(3*tinySegment + 1).ledger(t)
	for _, passesFirst := range []bool{true, false} {
		folder := l.stored(t)
		name := firstSealed(t, folder)
		failing := worn(folder, name, int64(len(readFile(t, folder, name)))/4)
		store := open(t, failing)
		require.NotContains(t, l.held(t, store), uint64(tinySegment-1))
		if passesFirst {
			folder.Heal()
		}
		require.NoError(t, store.Fill(l[tinySegment]))
		require.True(t, l.holds(t, store, tinySegment))
		if !passesFirst {
			folder.Heal()
			store = open(t, folder)
		}
		require.Equal(t, heights(1, l.last()), l.held(t, store))
	}
}

func TestWritingOnKeepsWhatAPassingErrorHidInTheNewestSegment(t *testing.T) {
	l := small(tinySegment).ledger(t)
	folder := l.stored(t)
	name := firstSealed(t, folder)
	store := open(t, worn(folder, name, int64(len(readFile(t, folder, name)))/2))
	require.Less(t, store.Last(), l.last())
	require.NoError(t, store.Tidy())
	require.Equal(t, heights(1, l.last()), l.held(t, open(t, folder.Clone())))
	l.repair(t, store)
	require.Equal(t, heights(1, l.last()), l.held(t, open(t, folder)))
}

func TestMendingAThinSegmentKeepsTheCertificatesThatAPassingErrorHid(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	whole := l.stored(t)
	require.NoError(t, prune(open(t, whole), l.last(), 0))
	for first, reads := 0, 1; first < reads; first++ {
		reads = 0
		folder := &fitful{whole.Clone(), "certificates-", func() bool { return false }}
		store := open(t, folder)
		folder.fails = func() bool { reads++; return reads == first+1 }
		// The node may stop.
		_, _ = store.KeepCertificates(l[1:2])
		require.Equal(t, heights(1, l.last()), l.certified(t, open(t, folder.Disk)), "after %d reads", first)
	}
}

func TestAThinSegmentWithABadSectorIsMended(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	folder := l.stored(t)
	require.NoError(t, prune(open(t, folder), l.last(), 0))
	all := names(t, folder)
	name := all[slices.IndexFunc(all, func(name string) bool { return strings.HasPrefix(name, "certificates-") })]
	failing := worn(folder, name, int64(len(readFile(t, folder, name)))/2)
	store := open(t, failing)
	require.NotEmpty(t, l.recertify(t, store))
	folder.Heal()
	require.Equal(t, heights(1, l.last()), l.certified(t, store))
}

func TestPruningASegmentThatIsBeingMendedDeletesBothItsFiles(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	folder := l.stored(t)
	name := firstSealed(t, folder)
	headers, err := open(t, folder).Ancestors(tinySegment, tinySegment)
	require.NoError(t, err)
	store := open(t, worn(folder, name, 1))
	require.NotContains(t, l.held(t, store), uint64(1))
	require.NoError(t, store.Fill(l[tinySegment]))
	require.NoError(t, store.KeepAncestors(headers))
	require.NoError(t, prune(store, l.last(), math.MaxUint64))
	require.NotContains(t, names(t, folder), name)
}

func TestWhatABadSectorHidesFromPruningIsNamedAndFetched(t *testing.T) {
	l := signed(t, 3*tinySegment+1)
	whole := l.stored(t)
	name, peer := firstSealed(t, whole), open(t, whole)
	for from := int64(0); from < int64(len(readFile(t, whole, name))); from += 400 {
		folder := whole.Clone()
		folder.Wear(name, from, from+400)
		// The second round follows a restart.
		for range 2 {
			store := open(t, folder)
			require.NoError(t, prune(store, l.last(), 0))
			for link, ok := store.MissingAncestor(); ok; link, ok = store.MissingAncestor() {
				headers, err := peer.Ancestors(link.Height, 1)
				require.NoError(t, err)
				require.NoError(t, store.KeepAncestors(headers))
			}
			// The first pass may come upon a set that no read has needed.
			l.recertify(t, store)
			l.recertify(t, store)
			require.Equal(t, heights(1, l.last()), l.certified(t, store), "from byte %d", from)
			require.Empty(t, l.recertify(t, store))
		}
		store := open(t, folder)
		require.NoError(t, prune(store, l.last(), math.MaxUint64))
		require.NotContains(t, names(t, folder), name, "from byte %d", from)
		l.traced(t, store)
	}
}

func TestBlocksThatAPassingErrorHidComeBackWithoutAPeerOrARestart(t *testing.T) {
	l, reopen, sealed := wide(t)
	unsealed := memdisk.New()
	l.appendTo(t, reopen(unsealed), 1, 30)
	for top, whole := range map[uint64]*memdisk.Disk{l.last(): sealed, 30: unsealed} {
		name := names(t, whole)[0]
		// A sealed file's end has its index. That of an open one must take the next block.
		end := int64(len(readFile(t, whole, name)))
		if whole == unsealed {
			end -= sectorBytes
		}
		for from := int64(0); from < end; from += sectorBytes {
			folder := whole.Clone()
			store := reopen(folder)
			folder.Wear(name, from, from+sectorBytes)
			folder.Wear(name, sectorBytes, 2*sectorBytes)
			require.Less(t, len(l.held(t, store)), int(top))
			require.False(t, store.Reread())
			require.True(t, store.HasDoubts())

			l.appendTo(t, store, top+1, l.last())
			folder.Heal()
			require.False(t, store.Reread())
			require.Equal(t, heights(1, l.last()), l.held(t, store), "from byte %d of %s", from, name)
			require.EqualValues(t, 1, store.First())
			require.False(t, store.HasDoubts())
			require.NoError(t, store.Tidy())
			require.Equal(t, heights(1, l.last()), l.held(t, reopen(folder)))
		}
	}
}

func TestAStoreTellsWhenTheBlocksAboveItsLastCanBeReadAgain(t *testing.T) {
	l := small(tinySegment).ledger(t)
	folder := l.stored(t)
	name := firstSealed(t, folder)
	store := open(t, worn(folder, name, int64(len(readFile(t, folder, name)))/2))
	require.False(t, store.Reread())
	folder.Heal()
	require.True(t, store.Reread())
}
