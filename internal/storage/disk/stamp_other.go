//go:build !linux

package disk

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

func (f file) Stamp() (Stamp, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return Stamp{}, &fs.PathError{Op: "fstat", Path: f.Name(), Err: err}
	}
	return Stamp{Identity{stat.Ino, uint64(stat.Btim.Nano())}, time.Unix(stat.Mtim.Unix()), time.Unix(stat.Ctim.Unix()), uint64(stat.Nlink)}, nil
}
