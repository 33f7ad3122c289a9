package disk

import "io"

// An earlyWriter can write changes to the device without making them durable.
type earlyWriter interface{ writeBack(wait bool) error }

// StartFlush sets a file's changes on their way to the disk, so that a later Sync has less to wait for.
func StartFlush(file File) error {
	if early, can := file.(earlyWriter); can {
		return early.writeBack(false)
	}
	return nil
}

// trickleBytes is how much of a large file a flush of another may find ahead of it.
const trickleBytes = 512 << 10

// Trickle returns a writer that fills a large file from its start, and sends it to the disk a little at
// a time. Left to the final Sync, all of it would stand in the way of every other flush on the machine.
func Trickle(file File) io.Writer { return &trickle{file: file} }

type trickle struct {
	file       File
	size, sent int64
}

func (t *trickle) Write(data []byte) (int, error) {
	written, err := t.file.WriteAt(data, t.size)
	t.size += int64(written)
	if early, can := t.file.(earlyWriter); can && err == nil && t.size-t.sent >= trickleBytes {
		t.sent, err = t.size, early.writeBack(true)
	}
	return written, err
}
