package disk_test

import (
	"io"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func TestAFolderIsRefusedWhileItIsOpen(t *testing.T) {
	path := filepath.Join(t.TempDir(), "not", "yet", "there")
	first, err := disk.OpenDir(path)
	require.NoError(t, err)
	_, err = disk.OpenDir(path)
	require.ErrorIs(t, err, disk.ErrLocked)
	require.ErrorContains(t, err, path)

	require.NoError(t, first.Close())
	second, err := disk.OpenDir(path)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestTheRealDiskAndTheOneInMemoryBehaveAlike(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	for name, folder := range map[string]disk.FS{"real": dir, "memory": memdisk.New()} {
		t.Run(name, func(t *testing.T) {
			write(t, folder, "b", []byte("replaced"))
			write(t, folder, "c", nil)
			file, err := folder.Open("a")
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("harbor"), 2)
			require.NoError(t, err)
			require.NoError(t, disk.CutTo(file, 100))
			require.NoError(t, disk.CutTo(file, 5))
			require.NoError(t, folder.Rename("a", "b"))
			require.Equal(t, "\x00\x00har", string(read(t, folder, "b")))
			names, err := folder.List()
			require.NoError(t, err)
			require.Equal(t, []string{"b", "c"}, names)

			require.NoError(t, folder.Remove("b"))
			require.ErrorIs(t, folder.Remove("b"), fs.ErrNotExist)
			require.ErrorIs(t, folder.Rename("b", "c"), fs.ErrNotExist)
			count, err := file.ReadAt(make([]byte, 9), 2)
			require.Equal(t, 3, count, "an open file outlives its name")
			require.ErrorIs(t, err, io.EOF)
			require.NoError(t, file.Close())
			require.Error(t, file.Sync())
		})
	}
	require.NoError(t, dir.Close())
}

func read(t *testing.T, folder disk.FS, name string) []byte {
	file, err := folder.Open(name)
	require.NoError(t, err)
	size, err := file.Size()
	require.NoError(t, err)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, size))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return data
}

func write(t *testing.T, folder disk.FS, name string, data []byte) {
	file, err := folder.Open(name)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}
