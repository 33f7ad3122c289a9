package disk

import (
	"encoding/base64"
	"fmt"
	"os"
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
	if _ = os.Remove(path); len(memo) > 0 {
		_ = os.Symlink(base64.RawURLEncoding.EncodeToString(memo), path)
	}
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
	return fmt.Sprintf("/dev/shm/harbor-%d-%x-%x", os.Geteuid(), stamp.Identity.Inode, stamp.Identity.Born)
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
