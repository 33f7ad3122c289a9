package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestASweepSparesAnotherContainersVolumeOnTheSameDisk(t *testing.T) {
	// The thread ends with the test, and so do its mounts.
	runtime.LockOSThread()
	if unix.Unshare(unix.CLONE_NEWNS) != nil || unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") != nil {
		t.Skip("this user cannot mount")
	}
	home, north, south := t.TempDir(), t.TempDir(), t.TempDir()
	inContainer := func(volume string, run func()) {
		require.NoError(t, unix.Mount(volume, home, "", unix.MS_BIND, ""))
		defer func() { require.NoError(t, unix.Unmount(home, unix.MNT_DETACH)) }()
		run()
	}
	var memo string
	inContainer(north, func() {
		folder, err := OpenDir(filepath.Join(home, "signed"))
		require.NoError(t, err)
		folder.SetMemo([]byte("north"))
		memo = folder.memoPath()
		require.NoError(t, folder.Close())
	})
	if readMemo(memo) == nil {
		t.Skip("this machine keeps no memos")
	}
	require.NoError(t, os.Mkdir(filepath.Join(south, "signed"), 0o700))
	inContainer(south, SweepMemos)
	require.NotNil(t, readMemo(memo), "another volume is at that path")
	SweepMemos()
	require.NotNil(t, readMemo(memo), "the host has nothing at that path")

	require.NoError(t, os.RemoveAll(filepath.Join(north, "signed")))
	inContainer(north, SweepMemos)
	require.Nil(t, readMemo(memo))
}
