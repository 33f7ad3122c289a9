package disk

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// unnoticed is the flag with which reading a file leaves its times alone.
const unnoticed = unix.O_NOATIME

func (f file) Stamp() (Stamp, error) { return stampAt(int(f.Fd()), "", unix.AT_EMPTY_PATH, f.Name()) }

func linkStamp(path string) (Stamp, error) {
	return stampAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, path)
}

func stampAt(base int, path string, flags int, name string) (Stamp, error) {
	var stat unix.Statx_t
	const wanted = unix.STATX_INO | unix.STATX_BTIME | unix.STATX_MTIME | unix.STATX_CTIME | unix.STATX_NLINK | unix.STATX_ATIME
	if err := unix.Statx(base, path, flags, wanted, &stat); err != nil {
		return Stamp{}, &fs.PathError{Op: "statx", Path: name, Err: err}
	}
	timeOf := func(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }
	stamp := Stamp{Identity{Inode: stat.Ino}, timeOf(stat.Mtime), timeOf(stat.Ctime), uint64(stat.Nlink), timeOf(stat.Atime)}
	if stat.Mask&unix.STATX_BTIME != 0 {
		stamp.Identity.Born = uint64(timeOf(stat.Btime).UnixNano())
	}
	return stamp, nil
}

// isMountPoint is true of every folder before Linux 5.8, which does not say. No memo is then swept.
func isMountPoint(folder string) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, folder, 0, 0, &stat)
	return err != nil || stat.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT == 0 || stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

func (f file) leaveNoTrace() {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unnoticed) // Only its owner may. Another's reading is then noticed, which errs on the safe side.
}
