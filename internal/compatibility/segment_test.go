package compatibility

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

const firstSegment = "blocks-000000000001-000000000512"

// Each kept log is torn in its first segment, so that the rest is written in today's format, behind
// the old blocks. Then that write is torn too.
func TestAKeptLogThatIsTornGoesOnInTodaysFormat(t *testing.T) {
	eachLedger(t, func(t *testing.T, config engine.Config) {
		whole, err := blockstore.Open(config.Disk, blockstore.Options{})
		require.NoError(t, err)
		closeAfter(t, whole.Close)
		log := readFirstSegment(t, config.Disk)
		for _, keptPercent := range []int{2, 50} {
			folder := memdisk.New()
			file, err := folder.Open(firstSegment + ".open")
			require.NoError(t, err)
			_, err = file.WriteAt(log[:len(log)*keptPercent/100], 0)
			require.NoError(t, err)
			last := min(whole.Last(), 511)
			require.Less(t, extend(t, folder, whole, last), last)

			size, err := file.Size()
			require.NoError(t, err)
			require.NoError(t, file.Truncate(size-1))
			require.Equal(t, last-1, extend(t, folder, whole, whole.Last()))
			require.Equal(t, whole.Last(), extend(t, folder, whole, whole.Last()))
		}
	})
}

func readFirstSegment(t *testing.T, fs disk.FS) []byte {
	name, all := firstSegment+".sealed", sizes(t, fs)
	if all[name] == 0 {
		name = firstSegment + ".open"
	}
	file, err := fs.Open(name)
	require.NoError(t, err)
	closeAfter(t, file.Close)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, all[name]))
	require.NoError(t, err)
	return data
}

// extend checks the blocks that a folder holds, adds those up to last, and returns how many it found.
func extend(t *testing.T, folder disk.FS, whole *blockstore.Store, last uint64) (found uint64) {
	blocks, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(t, err)
	found = blocks.Last()
	for height := uint64(1); height <= last; height++ {
		want, err := whole.Record(height)
		require.NoError(t, err)
		if height > found {
			require.NoError(t, blocks.Append(want))
			continue
		}
		got, err := blocks.Record(height)
		require.NoError(t, err)
		require.Equal(t, want, got, "block %d", height)
	}
	require.NoError(t, blocks.Close())
	return found
}
