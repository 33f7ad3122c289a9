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
	// Reserve hints that a range will be written. It changes neither content nor size, and Truncate
	// gives back what it took past the end.
	Reserve(offset, length int64)
	// Sync makes every change to the file durable, whichever File made it. If it fails, those changes
	// may stay readable and yet never reach the disk, however many later calls succeed.
	Sync() error
	Close() error
}

// settleBytes is how much Settle holds in memory at a time.
const settleBytes = 1 << 20

// Settle makes all that a file reads as durable, whatever became of the process that wrote it.
//
// A flush alone would not: after one has failed, Linux takes those pages for written and goes on
// serving them from memory. So Settle writes every byte again. A crash meanwhile harms none, since
// the old and the new are the same.
func Settle(file File) error { return SettleFrom(file, 0) }

// SettleFrom is Settle for a file whose first bytes are known to have been flushed.
func SettleFrom(file File, start int64) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	content := io.NewSectionReader(file, start, size-start)
	if _, err := io.CopyBuffer(io.NewOffsetWriter(file, start), content, make([]byte, min(size-start+1, settleBytes))); err != nil {
		return err
	}
	return file.Sync()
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

// reserveStep is how far ahead Extend takes room, and cachedBytes how much behind it stays in memory.
const reserveStep, cachedBytes = 2 << 20, 16 << 20

// Extend writes at the end of a file that grows by many flushed writes. It takes room in large steps.
// Otherwise files that grow side by side interleave, and each flush has more places to write to.
func Extend(file File, data []byte, end int64) error {
	roundUp := func(size int64) int64 { return (size + reserveStep - 1) / reserveStep * reserveStep }
	if had, needs := roundUp(end), roundUp(end+int64(len(data))); had < needs {
		file.Reserve(had, needs-had)
		evict(file, had-cachedBytes, needs-cachedBytes)
	}
	_, err := file.WriteAt(data, end)
	return err
}
