package largestate

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// fill has some ledgers on one machine fill all the cache that they get, for so many seconds, and returns what each then has.
func fill(caches []Cache, memory, rate, seconds int) (size int) {
	folder, sizes := Usual, make([]int, len(caches))
	for range seconds {
		// All look before any has taken its share.
		spare := memory
		for _, used := range sizes {
			spare -= used
		}
		folder.Spare = func() uint64 { return uint64(max(spare, 0)) }
		for i := range caches {
			sizes[i] = min(caches[i].Fit(folder, rate, sizes[i], sizes[i]).CacheBytes, sizes[i]+rate<<10)
		}
	}
	return sizes[0]
}

func TestACacheGrowsOnlyUnderLoadAndLeavesAThirdOfTheMemory(t *testing.T) {
	calm := Usual.Limits.CacheBytes
	require.Equal(t, calm, fill(make([]Cache, 1), 32<<30, calmRate, 1000))
	require.Equal(t, calm, fill(make([]Cache, 1), 768<<20, 100_000, 1000))
	require.Equal(t, state.MostCacheBytes, fill(make([]Cache, 1), 32<<30, 100_000, 1000))
	require.InDelta(t, 4<<30, fill(make([]Cache, 1), 6<<30, 100_000, 1000), 1<<20)
	require.InDelta(t, 20<<30, 13*fill(make([]Cache, 13), 30<<30, 30_000, 1000), 1<<29)
	require.Equal(t, Usual.Limits, new(Cache).Fit(Usual, 100_000, calm, calm), "a folder that cannot tell what is spare")

	caches := make([]Cache, 1)
	size := fill(caches, 32<<30, 100_000, 20)
	require.Equal(t, size, caches[0].Fit(Usual, 0, size, 2*size).CacheBytes, "a pause evicts nothing")
}

func TestRecentIDsMakeNoStateLarge(t *testing.T) {
	for prefix, isLarge := range map[string]bool{state.RecentIDsPrefix: false, "a/values/": true} {
		builder := state.NewBuilder()
		for i := range uint32(32) {
			require.NoError(t, builder.Add(binary.BigEndian.AppendUint32([]byte(prefix), i), make([]byte, 128<<10)))
		}
		var file bytes.Buffer
		require.NoError(t, snapshot.Write(&file, builder.Tree().Pin(), nil))
		dir, err := disk.OpenDir(t.TempDir())
		require.NoError(t, err)
		tree, err := Folder{FS: dir, FromBytes: 1 << 20, Limits: Usual.Limits}.LoadFirst(bytes.NewReader(file.Bytes()), int64(file.Len()))
		require.NoError(t, err)
		require.Equal(t, isLarge, tree.IsOnDisk())
		tree.Close()
		require.NoError(t, dir.Close())
	}
}
