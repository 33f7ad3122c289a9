package waypoint

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"harbor/app"
	"harbor/internal/storage/disk"
)

// A file is entries in order of key. Each is the key's length in one byte, the value's in four, the key and the value.
const entryHeadBytes = 1 + 4

const bufferBytes = 256 << 10

// An entryWriter stops at the first error.
type entryWriter struct {
	file disk.File
	out  *bufio.Writer
	err  error
}

func createEntries(fs disk.FS, name string, pace func(io.Writer) io.Writer) *entryWriter {
	file, err := fs.Open(name)
	if err != nil {
		return &entryWriter{err: err}
	}
	return &entryWriter{file: file, out: bufio.NewWriterSize(pace(disk.Trickle(file)), bufferBytes)}
}

func (w *entryWriter) add(key, value []byte) {
	if w.err == nil {
		head := binary.BigEndian.AppendUint32(append(w.out.AvailableBuffer(), byte(len(key))), uint32(len(value)))
		// The second write repeats an error of the first.
		_, _ = w.out.Write(append(head, key...))
		_, w.err = w.out.Write(value)
	}
}

// finish makes the file durable.
func (w *entryWriter) finish() error {
	if w.file == nil {
		return w.err
	}
	if w.err = w.out.Flush(); w.err == nil {
		w.err = w.file.Sync()
	}
	return errors.Join(w.err, w.file.Close())
}

// readEntries shows each entry of a file, in bytes that are valid until the next.
func readEntries(fs disk.FS, name string, each func(key, value []byte) error) error {
	file, err := fs.Open(name)
	if err == nil {
		err = errors.Join(eachEntry(bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), bufferBytes), each), file.Close())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func eachEntry(in io.Reader, each func(key, value []byte) error) error {
	var entry []byte
	for head := make([]byte, entryHeadBytes); ; {
		if _, err := io.ReadFull(in, head); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		keyBytes, valueBytes := int(head[0]), binary.BigEndian.Uint32(head[1:])
		if valueBytes > app.MaxValueBytes {
			return errors.New("an entry is too long")
		}
		size := keyBytes + int(valueBytes)
		entry = slices.Grow(entry[:0], size)[:size]
		if _, err := io.ReadFull(in, entry); err != nil {
			return err
		}
		if err := each(entry[:keyBytes], entry[keyBytes:]); err != nil {
			return err
		}
	}
}
