package disk

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FreeBytes returns the room that is left for a folder, which need not exist yet, or 0 if the system
// does not say.
func FreeBytes(folder string) int64 {
	var stat unix.Statfs_t
	for unix.Statfs(folder, &stat) != nil {
		parent := filepath.Dir(folder)
		if parent == folder {
			return 0
		}
		folder = parent
	}
	return int64(stat.Bavail) * blockBytes(&stat)
}

// FreeBytes returns the room that is left for the folder, or 0 if the system does not say.
func (d *Dir) FreeBytes() int64 { return FreeBytes(d.path) }

// IsUnreadable reports whether an error may be that of a bad sector. A write to part of one fails so too.
func IsUnreadable(err error) bool { return errors.Is(err, unix.EIO) }

// IsFull reports whether an error is for lack of room.
func IsFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
