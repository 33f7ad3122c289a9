package signer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
	"harbor/internal/storage/disk"
)

func TestANewGroupAfterAKillMakesNoCopy(t *testing.T) {
	path := t.TempDir()
	folder := must(disk.OpenDir(path))
	b := (&bench{t: t}).on(folder, founders)
	b.commit(1)
	file := must(disk.Peek(filepath.Join(path, recordName)))
	t.Cleanup(func() {
		require.NoError(t, file.Close())
		require.NoError(t, b.Close())
		require.NoError(t, folder.Close())
	})
	// The signer is still open, so its file is as a kill would leave it. The mount comes once its own writes cannot explain the change.
	require.Eventually(t, func() bool {
		err := os.Chown(filepath.Join(path, recordName), -1, os.Getgid())
		stamp := must(disk.StampOf(file))
		return err == nil && stamp.Changed.Sub(stamp.Modified) > 6*time.Second
	}, time.Minute, 100*time.Millisecond)
	require.False(t, must(Inspect(path)).Copied)
	require.False(t, IsUnsure(path, ""), "a copy would have broken the seal")

	folder.SetMemo(nil) // As in a new container.
	found := must(Inspect(path))
	knownbug.Expect(t, "new-group-after-kill-stops-network", func(t require.TestingT) { require.False(t, found.Copied) })
}
