package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFolderHangsWhileItsOldestCallIsLongUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, err := OpenDir(t.TempDir())
		require.NoError(t, err)
		opened, err := dir.Open("log")
		require.NoError(t, err)
		stuck := opened.(watchedFile).busy.begin()
		require.False(t, dir.Hangs())
		time.Sleep(2 * hangsAfter)
		require.NoError(t, opened.Sync())
		require.True(t, dir.Hangs())
		dir.busy.end(stuck)
		time.Sleep(2 * hangsAfter)
		require.False(t, dir.Hangs())
		require.NoError(t, opened.Close())
		require.NoError(t, dir.Close())
	})
}
