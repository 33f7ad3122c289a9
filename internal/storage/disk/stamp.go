package disk

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// A Stamp is what the file system says of a file. A program that copies files can set only Modified and Read.
type Stamp struct {
	Identity Identity
	// Changed is when the file's content, name, owner or other times last changed.
	Modified, Changed time.Time
	// Links counts the file's names.
	Links uint64
	// Read is later than Modified if a program has read the file since, unless the file system keeps no such times.
	Read time.Time
}

// An Identity tells a file from its copies. Born is 0 where the file system does not keep it, and an inode's
// number alone may be used again.
type Identity struct{ Inode, Born uint64 }

// StampOf returns the stamp of a file of a Dir or of package memdisk.
func StampOf(f File) (Stamp, error) {
	if stamped, can := f.(interface{ Stamp() (Stamp, error) }); can {
		return stamped.Stamp()
	}
	return Stamp{}, errors.ErrUnsupported
}

// Peek opens a file for reading, though another process may have its folder open. For its owner, that leaves Stamp.Read as it is.
func Peek(path string) (File, error) {
	opened, err := os.OpenFile(path, os.O_RDONLY|unnoticed, 0)
	if errors.Is(err, fs.ErrPermission) {
		opened, err = os.Open(path)
	}
	if err != nil {
		return nil, err
	}
	return file{opened}, nil
}

// LeaveNoTrace has later reads of an open file leave its Stamp alone, where the system can.
func LeaveNoTrace(opened File) {
	if onDisk, can := opened.(interface{ leaveNoTrace() }); can {
		onDisk.leaveNoTrace()
	}
}
