package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Loose is the path of a folder that is made with its first file, and whose names are never flushed. It is an FS only for
// what a power cut may take, and lies within a Dir, whose lock guards it.
type Loose string

func (l Loose) path(name string) string { return filepath.Join(string(l), name) }

// Open opens a file for reading and writing, and creates it if it is absent.
func (l Loose) Open(name string) (File, error) {
	if err := os.Mkdir(string(l), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	opened, err := os.OpenFile(l.path(name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return file{opened}, nil
}

// List returns the names of the files in order.
func (l Loose) List() ([]string, error) {
	names, err := PeekNames(string(l))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Rename replaces any file called to.
func (l Loose) Rename(from, to string) error { return os.Rename(l.path(from), l.path(to)) }

// Remove deletes a file.
func (l Loose) Remove(name string) error { return os.Remove(l.path(name)) }
