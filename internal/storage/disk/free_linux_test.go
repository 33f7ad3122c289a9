package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFreeRoomIsCountedInFragments(t *testing.T) {
	require.EqualValues(t, 4096, blockBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}), "as on virtiofs")
	require.EqualValues(t, 512, blockBytes(&unix.Statfs_t{Bsize: 512}), "a file system that names no fragment size")
}
