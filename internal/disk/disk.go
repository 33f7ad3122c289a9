// Package disk is the little that a node needs of a file system: one flat folder of files that are
// read and written at offsets and flushed. Dir is the real one, and package memdisk has one in
// memory that can lose power.
package disk

import "io"

// An FS is a flat folder. A change to its list of names is durable when the call returns. It is safe
// for concurrent use.
type FS interface {
	// Open opens a file for reading and writing, and creates it if it is absent.
	Open(name string) (File, error)
	// List returns the names of the files in order.
	List() ([]string, error)
	// Rename replaces any file called to. Open files stay usable.
	Rename(from, to string) error
	// Remove deletes a file. Open files stay usable.
	Remove(name string) error
}

// A File is an open file. A crash may keep, tear or drop each change since the last Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes every change to the file durable, whichever File made it.
	Sync() error
	Close() error
}

// CutTo drops whatever a file has past size. It does so durably, lest a crash put the old bytes
// back behind new ones.
func CutTo(file File, size int64) error {
	held, err := file.Size()
	if err != nil || held <= size {
		return err
	}
	if err := file.Truncate(size); err != nil {
		return err
	}
	return file.Sync()
}
