package disk_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
)

func TestReservedRoomIsNoPartOfAFile(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	file, err := dir.Open("log")
	require.NoError(t, err)
	var want []byte
	for i, size := range []int{10, 2<<20 - 10, 1, 5 << 20} {
		data := bytes.Repeat([]byte{byte(i + 1)}, size)
		require.NoError(t, disk.Extend(file, data, int64(len(want))))
		want = append(want, data...)
		require.True(t, bytes.Equal(want, read(t, dir, "log")))
	}
	require.NoError(t, file.Close())
	require.NoError(t, dir.Close())
}
