package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
)

// ErrLocked says that a folder is open already.
var ErrLocked = errors.New("another process is using the data folder")

// lockName is the file whose lock guards a folder. The system drops the lock when its process ends.
const lockName = "lock"

// A Dir is a folder on the real disk, which one process has to itself.
type Dir struct {
	path string
	lock *flock.Flock
	busy busyCalls
	// memoPath is worked out once, and only for a folder that keeps a memo.
	memoPath func() string
}

// OpenDir opens a folder, and makes it if it is absent.
func OpenDir(path string) (*Dir, error) {
	if err := MakeDir(filepath.Clean(path)); err != nil {
		return nil, fmt.Errorf("cannot make the data folder: %w", err)
	}
	lock := flock.New(filepath.Join(path, lockName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("cannot lock the data folder %s: %w", path, err)
	}
	if !locked {
		return nil, fmt.Errorf("%w %s; stop that process, or use another folder", ErrLocked, path)
	}
	// A killed process may have made or renamed a file and never flushed its name.
	if err := SyncDir(path); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Dir{path: path, lock: lock, memoPath: sync.OnceValue(func() string { return claimMemo(path) })}, nil
}

// MakeDir is os.MkdirAll, but durable: flushed files are of no use in a folder that a crash undoes.
func MakeDir(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a folder durable. Flushing a file, or renaming it, does not.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Open opens a file for reading and writing, and creates it if it is absent.
func (d *Dir) Open(name string) (File, error) {
	path := filepath.Join(d.path, name)
	opened, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if opened, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err == nil {
			if err := SyncDir(d.path); err != nil {
				return nil, errors.Join(err, opened.Close())
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return watchedFile{file{opened}, &d.busy}, nil
}

// List returns the names of the files in order, without the lock and without folders.
func (d *Dir) List() ([]string, error) { return PeekNames(d.path) }

// PeekNames is List for a folder that another process may have open.
func PeekNames(folder string) ([]string, error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() && entry.Name() != lockName && entry.Name() != sealName {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// Rename replaces any file called to.
func (d *Dir) Rename(from, to string) error {
	if err := os.Rename(filepath.Join(d.path, from), filepath.Join(d.path, to)); err != nil {
		return err
	}
	return SyncDir(d.path)
}

// Remove deletes a file.
func (d *Dir) Remove(name string) error {
	if err := os.Remove(filepath.Join(d.path, name)); err != nil {
		return err
	}
	return SyncDir(d.path)
}

// Close lets another process open the folder.
func (d *Dir) Close() error { return d.lock.Close() }

type file struct{ *os.File }

func (f file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// WasOpened reports whether a folder has been opened since it was made or emptied.
func WasOpened(path string) bool { return !FirstOpened(path).IsZero() }

// FirstOpened returns when that was, or when the folder was last copied without its times. It is zero for never.
func FirstOpened(path string) time.Time {
	info, err := os.Stat(filepath.Join(path, lockName))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}
