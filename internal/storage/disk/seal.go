package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A folder's seal shows whether anybody has copied the folder. It is a symbolic link, whose time of reading is set to
// the epoch. A file can be cloned, or read with O_NOATIME, and keep its times. A link can be copied only by reading it,
// and no flag hides that. It is never flushed.
const sealName = "seal"

// Seal gives a folder an unbroken seal, if its file system has such links.
func Seal(folder FS) {
	if d, isReal := folder.(*Dir); isReal {
		_ = makeSeal(filepath.Join(d.path, sealName), time.Now()) // ShowsCopies is false without one.
	}
}

// HasBrokenSeal reports whether a folder has been copied, or overwritten by a copy, since it was sealed.
func HasBrokenSeal(folder FS) bool {
	d, isReal := folder.(*Dir)
	return isReal && PeekBrokenSeal(d.path)
}

// PeekBrokenSeal is HasBrokenSeal for a folder that another process may have open.
func PeekBrokenSeal(path string) bool {
	isBroken, err := checkSeal(filepath.Join(path, sealName))
	return isBroken || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// ShowsCopies reports whether a folder has a seal that a copy would break. It tries another, since the options of a
// mount are only one of the ways to turn times of reading off.
func ShowsCopies(path string) bool {
	trial := filepath.Join(path, sealName+"-"+rand.Text())
	defer func() { _ = os.Remove(trial) }() // One that is left over means nothing.
	if _, err := os.Lstat(filepath.Join(path, sealName)); err != nil || makeSeal(trial, time.Now()) != nil {
		return false
	}
	_, unread := os.Readlink(trial)
	read, err := linkStamp(trial)
	return unread == nil && err == nil && read.Read.Unix() != 0
}

func makeSeal(path string, now time.Time) error {
	info, notThere := os.Lstat(path)
	stamp, err := linkStamp(path)
	// A program that follows links leaves a plain file in its copy, and a backup of hard links shares the link's times.
	isOwnLink := notThere == nil && err == nil && info.Mode().Type() == fs.ModeSymlink && stamp.Links == 1
	if !isOwnLink || int64(stamp.Identity.Born) > now.UnixNano() {
		_ = os.Remove(path)
		// A program that follows links needs a target that exists.
		if err := os.Symlink(lockName, path); err != nil {
			return err
		}
		if stamp, err = linkStamp(path); err != nil {
			return err
		}
	}
	// The file system's clock may be ahead, and a link that was written before it was made looks restored.
	written := max(now.UnixNano(), int64(stamp.Identity.Born))
	return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{{}, unix.NsecToTimespec(written)}, unix.AT_SYMLINK_NOFOLLOW)
}

func checkSeal(path string) (isBroken bool, _ error) {
	stamp, err := linkStamp(path)
	if err != nil {
		return false, err
	}
	// A restore can put both times back, but only on a link that was made after them.
	return stamp.Read.Unix() != 0 || int64(stamp.Identity.Born) > stamp.Modified.UnixNano(), nil
}
