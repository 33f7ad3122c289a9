package disk

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// blockBytes returns the unit in which blocks are counted. Bsize is only the best size for a transfer,
// which on virtiofs is 256 times as large.
func blockBytes(stat *unix.Statfs_t) int64 {
	return int64(cmp.Or(stat.Frsize, stat.Bsize)) //nolint:unconvert // The fields' type depends on the processor.
}
