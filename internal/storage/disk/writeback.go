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

// An evicter can give back the memory that holds what has reached the device.
type evicter interface{ evict(offset, length int64) }

// evict lets the next writes use the same pages again. Otherwise the system's cache grows into memory that has
// never been touched, which a virtual machine must first get from its host.
func evict(file File, from, to int64) {
	if cache, can := file.(evicter); can && to > 0 {
		cache.evict(max(from, 0), to-max(from, 0))
	}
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
		// A page that the last step left half full is only now complete.
		from := t.sent - trickleBytes
		t.sent, err = t.size, early.writeBack(true)
		evict(t.file, from, t.size)
	}
	return written, err
}
