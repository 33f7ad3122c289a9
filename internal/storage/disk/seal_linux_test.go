package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestASealHoldsThoughTheClockHasGoneBack(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, makeSeal(filepath.Join(path, sealName), time.Now()))
	require.NoError(t, makeSeal(filepath.Join(path, sealName), time.Now().Add(-time.Hour)))
	require.False(t, PeekBrokenSeal(path))
}

func TestAFolderSharesNoSealWithABackupOfHardLinks(t *testing.T) {
	own, linked := filepath.Join(t.TempDir(), sealName), filepath.Join(t.TempDir(), sealName)
	require.NoError(t, makeSeal(own, time.Now()))
	if !ShowsCopies(filepath.Dir(own)) {
		t.Skip("this file system keeps no times of reading")
	}
	require.NoError(t, os.Link(own, linked))
	require.NoError(t, makeSeal(own, time.Now()))
	_, err := os.Readlink(linked)
	require.NoError(t, err)
	require.False(t, PeekBrokenSeal(filepath.Dir(own)), "only an older backup was copied")

	require.NoError(t, os.Remove(linked))
	require.NoError(t, os.Link(own, linked))
	_, err = os.Readlink(own)
	require.NoError(t, err)
	require.NoError(t, makeSeal(linked, time.Now()))
	require.True(t, PeekBrokenSeal(filepath.Dir(own)), "a backup's signer mends only its own")
}
