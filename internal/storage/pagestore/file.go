package pagestore

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"harbor/internal/storage/disk"
)

// ErrDamaged says that the disk gave other bytes than were written.
var ErrDamaged = errors.New("the stored state is damaged")

const (
	fileNames    = "pages-%d"
	maxFileBytes = math.MaxInt32
)

// An extent is where some bytes lie in a file. Their checksum follows them.
type extent struct{ offset, size uint32 }

func (e extent) end() int { return int(e.offset) + int(e.size) + disk.ChecksumBytes }

// A file is shared by the editions that use it, and closed by the last.
type file struct {
	disk.File
	serial int
	users  atomic.Int32
}

func fileName(serial int) string { return fmt.Sprintf(fileNames, serial) }

func serialOf(name string) (serial int, ok bool) {
	_, err := fmt.Sscanf(name, fileNames, &serial)
	return serial, err == nil && name == fileName(serial)
}

func openFile(fs disk.FS, serial int) (*file, error) {
	opened, err := fs.Open(fileName(serial))
	if err != nil {
		return nil, err
	}
	disk.ExpectScatteredReads(opened)
	f := &file{File: opened, serial: serial}
	f.users.Store(1)
	return f, nil
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		// All that counts has been flushed, so a failure loses nothing.
		_ = f.Close()
	}
}

// seed starts a checksum, so that good bytes fail in another place or another file.
func (f *file) seed(offset uint32) int64 {
	const scatter = 0x9e3779b1
	return int64(f.serial)*scatter + int64(offset)
}

// read returns checked bytes, in room if that is large enough.
func (f *file) read(at extent, room []byte) ([]byte, error) {
	size := int(at.size) + disk.ChecksumBytes
	room = slices.Grow(room[:0], size)[:size]
	got, err := f.ReadAt(room, int64(at.offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("cannot read %s at byte %d: %w", fileName(f.serial), at.offset, err)
	}
	_, ok := disk.Checked(room, f.seed(at.offset))
	if got < size || !ok {
		return nil, f.damagedAt(at)
	}
	return room[:at.size], nil
}

func (f *file) damagedAt(at extent) error {
	return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, fileName(f.serial), at.offset)
}
