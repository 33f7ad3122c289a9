package snapshot

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

const (
	headBytes = int64(len(magic) + 1 + disk.ChecksumBytes)
	tailBytes = 4 + disk.ChecksumBytes
)

// A File is an open snapshot. It is safe for concurrent use.
type File struct {
	source   io.ReaderAt
	footer   footer
	manifest *manifest
	// offsets holds the start of each chunk, and then that of the footer.
	offsets []int64
}

// Open reads a snapshot's footer. Until Load or Verify has succeeded, Root is only what the file claims.
func Open(r io.ReaderAt, size int64) (*File, error) {
	f := &File{source: r}
	if size < headBytes+tailBytes {
		return nil, fmt.Errorf("%w, or no snapshot: it has only %d bytes", ErrDamaged, size)
	}
	head, err := f.readPart(nil, 0, headBytes)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the file does not start as a snapshot does: %w", err)
	case string(head[:len(magic)]) != magic:
		return nil, fmt.Errorf("%w, or no snapshot", ErrDamaged)
	case head[len(magic)] != formatVersion:
		return nil, fmt.Errorf("the snapshot has format version %d, not %d; use the version of Harbor that wrote it",
			head[len(magic)], formatVersion)
	}
	if err := f.readFooter(size - tailBytes); err != nil {
		return nil, err
	}
	return f, nil
}

// Load opens a snapshot and builds its state, for a caller that needs nothing else of the file.
func Load(r io.ReaderAt, size int64) (*state.Tree, error) {
	f, err := Open(r, size)
	if err != nil {
		return nil, err
	}
	return f.Load()
}

func (f *File) readFooter(end int64) error {
	tail, err := f.readPart(nil, end, end+tailBytes)
	if err != nil {
		return err
	}
	start := end - disk.ChecksumBytes - int64(binary.BigEndian.Uint32(tail))
	if start < headBytes || end-start > maxFooterBytes {
		return fmt.Errorf("%w: its footer has an impossible length", ErrDamaged)
	}
	encoded, err := f.readPart(nil, start, end)
	if err != nil {
		return err
	}
	if err = codec.DecodeInto(encoded, &f.footer); err == nil {
		f.manifest, err = decodeManifest(f.footer.Manifest)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	sizes := f.footer.ChunkSizes
	f.offsets = []int64{headBytes}
	for i, size := range sizes {
		f.offsets = append(f.offsets, f.offsets[i]+int64(size)+disk.ChecksumBytes)
	}
	if len(sizes) != f.manifest.chunks() || slices.Max(sizes) > MaxChunkBytes || f.offsets[len(sizes)] != start {
		return fmt.Errorf("%w: its footer does not fit its chunks", ErrDamaged)
	}
	return nil
}

// readPart reads one part and its checksum, into buffer if that has room.
func (f *File) readPart(buffer []byte, start, end int64) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(end-start))[:end-start]
	if _, err := io.ReadFull(io.NewSectionReader(f.source, start, end-start), buffer); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	part, ok := disk.Checked(buffer, start)
	if !ok {
		return nil, fmt.Errorf("%w: bytes %d to %d do not match their checksum", ErrDamaged, start, end)
	}
	return part, nil
}

// Note returns what was given to Write.
func (f *File) Note() []byte { return f.footer.Note }

// Root returns the hash of the state.
func (f *File) Root() chain.Hash { return f.footer.Root }

// Manifest returns what NewRestore takes.
func (f *File) Manifest() []byte { return f.footer.Manifest }

// Chunks returns the number of chunks, which is at least 1.
func (f *File) Chunks() int { return f.manifest.chunks() }

// RoughBytes returns about the size of all chunks, as a Restore of them would.
func (f *File) RoughBytes() int64 { return f.manifest.roughBytes() }

// LastingBytes is RoughBytes without recent transactions' ids, which a node holds in memory wherever its state lies.
func (f *File) LastingBytes() int64 { return f.manifest.lastingBytes() }

// Chunk returns what Restore.Add takes.
func (f *File) Chunk(index int) ([]byte, error) {
	if err := f.manifest.checkIndex(index); err != nil {
		return nil, err
	}
	return f.readPart(nil, f.offsets[index], f.offsets[index+1])
}

// Load builds the state, and checks that it has the root that the file claims. That can take several
// times the file's size in memory, so Verify a file from someone else first.
func (f *File) Load() (*state.Tree, error) { return f.LoadInto(newInMemory()) }

// LoadInto is Load for a state that is to lie elsewhere than in memory.
func (f *File) LoadInto(sink Sink) (*state.Tree, error) {
	if err := f.eachChunk(sink.AddSpan); err != nil {
		return nil, err
	}
	return confirm(sink, f.Root())
}

// Verify accepts exactly the files that Load does, in the memory of one chunk. It shows visit each
// entry in order, which is unproven until Verify has succeeded.
func (f *File) Verify(visit func(key, value []byte)) error {
	var hasher state.Hasher
	if err := f.eachChunk(func(span state.Span, chunk []byte) error { return hasher.AddSpan(span, chunk, visit) }); err != nil {
		return err
	}
	return checkRoot(hasher.Root(), f.Root())
}

func (f *File) eachChunk(add func(state.Span, []byte) error) error {
	buffer := make([]byte, slices.Max(f.footer.ChunkSizes)+disk.ChecksumBytes)
	for i := range f.Chunks() {
		chunk, err := f.readPart(buffer, f.offsets[i], f.offsets[i+1])
		if err != nil {
			return err
		}
		if err := add(f.manifest.span(i), chunk); err != nil {
			return fmt.Errorf("%w: in chunk %d, %w", ErrDamaged, i, err)
		}
	}
	return nil
}
