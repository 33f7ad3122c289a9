package disk

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A folder's memo is like its label, but lies in the machine's memory. So it outlasts a rollback of the file system, and
// no reboot. It may be gone at any time, as in a new container, and that is no error.
type memorable interface {
	Memo() []byte
	SetMemo([]byte)
}

// MemoOf returns a folder's memo, or nil.
func MemoOf(folder FS) []byte {
	if m, can := folder.(memorable); can {
		return m.Memo()
	}
	return nil
}

// SetMemo replaces a folder's memo, or else leaves none.
func SetMemo(folder FS, memo []byte) {
	if m, can := folder.(memorable); can {
		m.SetMemo(memo)
	}
}

// PeekMemo is MemoOf for a folder that another process may have open.
func PeekMemo(path string) []byte { return readMemo(memoPath(path)) }

// Memo returns the folder's memo, or nil.
func (d *Dir) Memo() []byte { return readMemo(d.memoPath()) }

// SetMemo keeps it as the target of a symbolic link, which takes no page and is never seen half written.
func (d *Dir) SetMemo(memo []byte) {
	path := d.memoPath()
	if path == "" {
		return
	}
	draft, target := path+draftSuffix, base64.RawURLEncoding.EncodeToString(memo)
	if os.Symlink(target, draft) != nil || os.Rename(draft, path) != nil {
		_, _, _ = os.Remove(draft), os.Remove(path), os.Symlink(target, path)
	}
}

const (
	memoFolder  = "/dev/shm"
	draftSuffix = ".new"
	// claimInfix is followed by the name of a mount. A link of that name leads to the memo's folder there.
	claimInfix = ".on-"
)

// claimMemo is memoPath, and says whose memo that is, so that SweepMemos can tell when it is nobody's.
func claimMemo(folder string) string {
	path := memoPath(folder)
	if whole, err := filepath.Abs(folder); err == nil && path != "" {
		claim := path + claimInfix + mountOf(whole)
		_, _ = os.Remove(claim), os.Symlink(whole, claim) // Without it the memo stays until the next reboot.
	}
	return path
}

// SweepMemos removes this user's memos of folders that have been deleted. It spares those on a mount that it does not
// see, as in another container. A memo that is removed by mistake makes its signer unsure, and never too sure.
func SweepMemos() {
	claims, _ := filepath.Glob(fmt.Sprintf("%s/harbor-%d-*%s*", memoFolder, os.Geteuid(), claimInfix))
	for _, claim := range claims {
		memo, mount, _ := strings.Cut(claim, claimInfix)
		if folder, err := os.Readlink(claim); err == nil && mountOf(folder) == mount && isGone(folder, memo) {
			_, _, _ = os.Remove(memo), os.Remove(memo+draftSuffix), os.Remove(claim)
		}
	}
}

func isGone(folder, memo string) bool {
	_, err := os.Stat(folder)
	present := memoPath(folder)
	return errors.Is(err, fs.ErrNotExist) || present != "" && present != memo
}

// mountOf names the mount that a path is on, or would be on if it were made. It goes by the folder that is mounted, since
// containers' volumes share a device.
func mountOf(path string) string {
	resolved, err := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return mountOf(parent)
	} else if err != nil {
		return ""
	}
	for resolved != "/" && !isMountPoint(resolved) {
		resolved = filepath.Dir(resolved)
	}
	info, err := os.Stat(resolved)
	if err != nil {
		return ""
	}
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%x-%x", stat.Dev, stat.Ino)
}

// memoPath goes by the folder's identity, since containers give different folders one path. Without one it is empty.
func memoPath(folder string) string {
	opened, err := os.Open(folder)
	if err != nil {
		return ""
	}
	stamp, err := file{opened}.Stamp()
	_ = opened.Close() // Nothing was written.
	if err != nil || stamp.Identity.Born == 0 {
		return ""
	}
	return fmt.Sprintf("%s/harbor-%d-%x-%x", memoFolder, os.Geteuid(), stamp.Identity.Inode, stamp.Identity.Born)
}

// readMemo takes none that another user has made.
func readMemo(path string) []byte {
	info, err := os.Lstat(path)
	if err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil
	}
	target, _ := os.Readlink(path)
	memo, err := base64.RawURLEncoding.DecodeString(target)
	if err != nil {
		return nil
	}
	return memo
}
