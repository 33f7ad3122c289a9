package catchup

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"harbor/codec"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/snapshot"
)

const (
	downloadName = "state.download"
	// Each chunk follows its size in so many bytes.
	sizeBytes = 4
	// mostRecordBytes adds a chunk's height and number to its bytes.
	mostRecordBytes = snapshot.MaxChunkBytes + 64
)

// A download gathers one snapshot's chunks, and copies them to a file so that a restart need not fetch them again.
// The file is only a cache. It needs no checksum, since each chunk is checked against the root, and
// if the disk fails or fills the download goes on without it.
type download struct {
	height   uint64
	manifest []byte
	chunks   *snapshot.Restore
	// pages is where the chunks of a large state go, and otherwise nil.
	pages *largestate.Import
	batch *batch
	// patience grows each time that it is given up, since the link may need that long for one chunk.
	patience time.Duration

	fs   disk.FS
	log  *slog.Logger
	file disk.File
	// size is how much of the file has been read or written, and replayed means that none is left to read.
	size     int64
	replayed bool
}

func (d *download) open() {
	var err error
	d.file, err = d.fs.Open(downloadName)
	d.abandonOn(err)
}

// fileBytes is the room that the file has taken already.
func (d *download) fileBytes() (size int64) {
	if d.file != nil {
		size, _ = d.file.Size()
	}
	return size
}

func (d *download) isStoring() bool { return d != nil && d.batch != nil }

func (d *download) mayReplay() bool { return d.file != nil && !d.replayed }

// replay takes up to so many chunks of what an earlier try left, and reports whether it took any.
func (d *download) replay(most int) (took bool) {
	for ; most > 0 && d.mayReplay(); most-- {
		chunk, size, err := d.readNext()
		if err != nil || chunk.Height != d.height || d.chunks.Add(int(chunk.Piece)-1, chunk.Data) != nil {
			d.replayed = true
			d.abandonOn(disk.CutTo(d.file, d.size))
			break
		}
		d.size, took = d.size+size, true
	}
	return took
}

func (d *download) readNext() (chunk wire.Chunk, size int64, err error) {
	rest := io.NewSectionReader(d.file, d.size, sizeBytes+mostRecordBytes)
	var length uint32
	if err := binary.Read(rest, binary.BigEndian, &length); err != nil {
		return chunk, 0, err
	}
	record := make([]byte, min(length, mostRecordBytes))
	if _, err := io.ReadFull(rest, record); err != nil {
		return chunk, 0, err
	}
	chunk, err = codec.DecodeShared[wire.Chunk](record)
	return chunk, int64(sizeBytes + len(record)), err
}

func (d *download) keep(chunk *wire.Chunk) {
	if d.file == nil {
		return
	}
	record := codec.Append(make([]byte, sizeBytes), chunk)
	binary.BigEndian.PutUint32(record, uint32(len(record)-sizeBytes))
	err := disk.Extend(d.file, record, d.size)
	if d.size += int64(len(record)); err == nil && d.pages == nil {
		err = d.file.Sync()
	} else if err == nil {
		// A large state has too many chunks to wait for each.
		err = disk.StartFlush(d.file)
	}
	d.abandonOn(err)
}

func (d *download) abandonOn(err error) {
	if err != nil {
		d.log.Warn("the snapshot's chunks cannot be kept on the disk, so a restart would fetch them again", "cause", err)
		d.remove()
	}
}

func (d *download) hasPagesOf(height uint64) bool {
	return d != nil && d.pages != nil && d.height == height
}

// dropPages deletes what has been made of a large state's chunks, unless that has replaced the node's own.
func (d *download) dropPages() {
	if d != nil && d.pages != nil {
		d.pages.Abandon()
	}
}

func (d *download) close() error {
	if d == nil || d.file == nil {
		return nil
	}
	file := d.file
	d.file = nil
	return file.Close()
}

func (d *download) remove() {
	if err := errors.Join(d.close(), d.fs.Remove(downloadName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.log.Warn("a file that is no longer needed cannot be deleted", "name", downloadName, "cause", err)
	}
}
