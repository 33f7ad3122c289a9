package blockstore_test

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// A worn disk cannot read one file from an offset on, until that part is written again.
type worn struct {
	*memdisk.Disk
	name string
	from int64
}

type wornFile struct {
	disk.File
	on *worn
}

func (w *worn) Open(name string) (disk.File, error) {
	file, err := w.Disk.Open(name)
	// A segment has its open name while it is mended.
	if strings.HasPrefix(name, strings.TrimSuffix(w.name, "sealed")) {
		file = wornFile{file, w}
	}
	return file, err
}

func (f wornFile) ReadAt(into []byte, offset int64) (int, error) {
	if offset+int64(len(into)) > f.on.from {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(into, offset)
}

func (f wornFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= f.on.from {
		f.on.from = max(f.on.from, offset+int64(len(data)))
	}
	return f.File.WriteAt(data, offset)
}

func TestABadSectorAtASealedSegmentsEndIsMendedAndStopsNoPruning(t *testing.T) {
	l := small(3*tinySegment + 1).ledger(t)
	folder := l.stored(t)
	name := firstSealed(t, folder)
	size := int64(len(readFile(t, folder, name)))
	for _, from := range []int64{size - 1, size / 2} {
		store := open(t, &worn{folder.Clone(), name, from})
		require.Contains(t, l.held(t, store), uint64(1), "what lies before the sector is still served")
		l.repair(t, store)
		require.Equal(t, heights(1, l.last()), l.held(t, store))

		require.NoError(t, prune(open(t, &worn{folder.Clone(), name, from}), l.last(), 0))
	}
}

func TestASegmentThatCannotBeReadAtAllIsTriedAgain(t *testing.T) {
	l := small(3*tinySegment + 1).ledger(t)
	folder := l.stored(t)
	failing := &worn{folder, firstSealed(t, folder), 0}
	store := open(t, failing)
	// The second fault meets an index that is in memory.
	for range 2 {
		failing.from = 0
		_, err := store.Record(1)
		require.Error(t, err)
		failing.from = math.MaxInt64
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
	failing := &worn{folder, firstSealed(t, folder), math.MaxInt64}
	store := open(t, failing)
	require.True(t, l.holds(t, store, 1))
	failing.from = 1
	_, err := store.Header(2)
	require.Error(t, err)
	failing.from = math.MaxInt64
	require.NoError(t, prune(store, l.last(), 0))
	require.Equal(t, heights(1, l.last()), l.certified(t, store))
}
