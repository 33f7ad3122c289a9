//go:build !linux

package disk

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// Only Linux can read a file unnoticed, so elsewhere a file's Stamp.Read would say nothing, and is left out.
const unnoticed = 0

func (f file) Stamp() (Stamp, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return Stamp{}, &fs.PathError{Op: "fstat", Path: f.Name(), Err: err}
	}
	return stampFrom(&stat, time.Time{}), nil
}

func linkStamp(path string) (Stamp, error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return Stamp{}, &fs.PathError{Op: "lstat", Path: path, Err: err}
	}
	return stampFrom(&stat, time.Unix(stat.Atim.Unix())), nil
}

func stampFrom(stat *unix.Stat_t, read time.Time) Stamp {
	return Stamp{Identity{stat.Ino, uint64(stat.Btim.Nano())}, time.Unix(stat.Mtim.Unix()), time.Unix(stat.Ctim.Unix()), uint64(stat.Nlink), read}
}

// isMountPoint serves only the sweep of memos, which only Linux keeps.
func isMountPoint(string) bool { return true }
