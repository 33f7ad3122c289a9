package voted

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/codec"
	"harbor/internal/storage/disk"
)

func TestAnOlderReleasesJournalGivesUpTheRoomThatItHadTakenAhead(t *testing.T) {
	path := t.TempDir()
	fs, err := disk.OpenDir(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, fs.Close()) }()
	for _, name := range []string{OldFileName, "control"} {
		journal, _, err := disk.OpenJournal(fs, name)
		require.NoError(t, err)
		require.NoError(t, journal.Append(codec.Encode(&record{Version: formatVersion})))
		require.NoError(t, journal.Close())
	}
	stat := func(name string) (found syscall.Stat_t) {
		require.NoError(t, syscall.Stat(filepath.Join(path, name), &found))
		return found
	}
	// The control shows how much this file system gives back.
	require.NoError(t, syscall.Truncate(filepath.Join(path, "control"), stat("control").Size))

	for range 2 {
		past, err := Past(fs)
		require.NoError(t, err)
		require.Len(t, past.Statements, 1)
		require.LessOrEqual(t, stat(OldFileName).Blocks, stat("control").Blocks)
	}
}
