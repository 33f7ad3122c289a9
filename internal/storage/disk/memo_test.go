package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheMemosOfDeletedFoldersAreSwept(t *testing.T) {
	root := t.TempDir()
	remember := func(name string) (memo string) {
		folder, err := OpenDir(filepath.Join(root, name, "signed"))
		require.NoError(t, err)
		folder.SetMemo([]byte(name))
		require.NoError(t, folder.Close())
		if folder.Memo() == nil {
			t.Skip("this machine keeps no memos")
		}
		return folder.memoPath()
	}
	traces := func(memo string) []string {
		found, err := filepath.Glob(memo + "*")
		require.NoError(t, err)
		return found
	}
	kept, deleted, replaced := remember("kept"), remember("deleted"), remember("replaced")
	require.NoError(t, os.RemoveAll(filepath.Join(root, "deleted")))
	require.NoError(t, os.MkdirAll(filepath.Join(root, "new", "signed"), 0o700))
	require.NoError(t, os.RemoveAll(filepath.Join(root, "replaced")))
	require.NoError(t, os.Rename(filepath.Join(root, "new"), filepath.Join(root, "replaced")))
	SweepMemos()
	require.Empty(t, traces(deleted))
	require.Empty(t, traces(replaced))
	require.Equal(t, []byte("kept"), readMemo(kept))

	claim := traces(kept + claimInfix)[0]
	require.NoError(t, os.Rename(claim, claim+"0"))
	require.NoError(t, os.RemoveAll(filepath.Join(root, "kept")))
	SweepMemos()
	require.NotNil(t, readMemo(kept), "its folder is on another device, as another container's is")
	require.NoError(t, os.Rename(claim+"0", claim))
	SweepMemos()
}
