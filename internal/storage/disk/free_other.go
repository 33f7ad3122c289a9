//go:build !linux

package disk

import "golang.org/x/sys/unix"

// blockBytes returns the unit in which blocks are counted.
func blockBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
