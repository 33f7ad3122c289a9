package disk

import (
	"errors"
	"io/fs"
	"syscall"
)

// Sync flushes the file's content and size but, unlike os.File's, does not wait for its timestamps.
func (f file) Sync() error {
	err := syscall.Fdatasync(int(f.Fd()))
	for errors.Is(err, syscall.EINTR) {
		err = syscall.Fdatasync(int(f.Fd()))
	}
	if err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}
