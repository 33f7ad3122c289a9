package disk

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAFolderThatKeepsNoTimesOfReadingShowsNoCopies(t *testing.T) {
	path := t.TempDir()
	folder, err := OpenDir(path)
	require.NoError(t, err)
	require.False(t, ShowsCopies(path), "it has no seal yet")
	Seal(folder)
	require.NoError(t, folder.Close())

	// This is `chattr +A`, which does to new links in the folder what a noatime mount does.
	const noTimesOfReading = 0x80
	opened, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	flags, err := unix.IoctlGetUint32(int(opened.Fd()), unix.FS_IOC_GETFLAGS)
	if err != nil || !ShowsCopies(path) || unix.IoctlSetPointerInt(int(opened.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noTimesOfReading)) != nil {
		t.Skip("this file system cannot turn its times of reading off and on")
	}
	var mount unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &mount))
	if mount.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("only ext4 is known to pass that flag on to links")
	}
	require.False(t, ShowsCopies(path))
	require.False(t, PeekBrokenSeal(path), "the trial leaves the seal alone")
}
