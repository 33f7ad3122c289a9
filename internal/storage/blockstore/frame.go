package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"harbor/internal/storage/disk"
)

// A frame is a head, the same head again, and up to four parts. Each has its own checksum, so a part
// is read without the others. The second head lets a scan step over a frame whose first is damaged;
// a search for the next frame can be fooled by a transaction that looks like one: see search.go.
//
// A head is the magic, the version, the kind, and the size of each part with its checksum. Later
// versions only add kinds, and forms that the parts themselves announce, so one reader serves them all.
const (
	frameMagic    = "HB"
	formatVersion = 3
	maxParts      = 4
	headBytes     = len(frameMagic) + 2 + 4*maxParts + disk.ChecksumBytes
	// maxFrameBytes is far above the largest block with its results.
	maxFrameBytes = 1 << 30
)

// The kinds of frame.
const (
	kindBlock = iota + 1
	kindSet
	kindIndex
	kindPiece
	kindCandidate
)

// errDamaged says that a part is not what was written.
var errDamaged = errors.New("damaged")

// An extent is where a part and its checksum lie in a file.
type extent struct{ Offset, Size uint64 }

func (e extent) end() uint64 { return e.Offset + e.Size }

// A frame is where a frame's parts lie. The zero value is no frame.
type frame struct {
	Offset uint64
	Sizes  [maxParts]uint32
}

func (f frame) exists() bool { return f.Sizes[0] > 0 }
func (f frame) end() uint64  { return f.part(maxParts - 1).end() }

func (f frame) part(number int) extent {
	offset := f.Offset + 2*uint64(headBytes)
	for _, size := range f.Sizes[:number] {
		offset += uint64(size)
	}
	return extent{offset, uint64(f.Sizes[number])}
}

// A batch is frames that one write adds to a file at offset.
type batch struct {
	offset uint64
	bytes  []byte
}

func (b *batch) end() uint64 { return b.offset + uint64(len(b.bytes)) }

// add appends a frame, each of whose parts is what one function appends.
func (b *batch) add(kind byte, parts ...func(out []byte) []byte) frame {
	f, heads := frame{Offset: b.end()}, len(b.bytes)
	b.bytes = append(b.bytes, make([]byte, 2*headBytes)...)
	for i, appendPart := range parts {
		start, offset := len(b.bytes), b.end()
		b.bytes = appendPart(b.bytes)
		b.bytes = append(b.bytes, disk.Checksum(b.bytes[start:], int64(offset))...)
		f.Sizes[i] = uint32(len(b.bytes) - start)
	}
	copy(b.bytes[heads:], f.heads(kind))
	return f
}

// heads states version 3 only in the frames that are new to it.
func (f frame) heads(kind byte) []byte {
	version := byte(2)
	if kind > kindIndex || kind == kindBlock && f.Sizes[partResults] == 0 {
		version = formatVersion
	}
	head := append([]byte(frameMagic), version, kind)
	for _, size := range f.Sizes {
		head = binary.BigEndian.AppendUint32(head, size)
	}
	head = append(head, disk.Checksum(head, int64(f.Offset))...)
	return append(head, head...)
}

// readHead returns the frame at offset, or errDamaged if neither of its heads is intact.
func readHead(file io.ReaderAt, offset uint64) (kind byte, f frame, err error) {
	heads, err := readBytes(file, nil, extent{offset, 2 * uint64(headBytes)})
	if err != nil {
		return 0, f, err
	}
	head, ok := disk.Checked(heads[:headBytes], int64(offset))
	if !ok {
		head, ok = disk.Checked(heads[headBytes:], int64(offset))
	}
	if !ok || string(head[:len(frameMagic)]) != frameMagic {
		return 0, f, errDamaged
	}
	head = head[len(frameMagic):]
	if head[0] == 0 || head[0] > formatVersion {
		return 0, f, fmt.Errorf("it has format version %d, not 1 to %d; run the version of Harbor that wrote it", head[0], formatVersion)
	}
	f.Offset = offset
	for i := range f.Sizes {
		f.Sizes[i] = binary.BigEndian.Uint32(head[2+4*i:])
	}
	return head[1], f, nil
}

// readPart returns a part, in buffer if that has room, or errDamaged.
func readPart(file io.ReaderAt, buffer []byte, at extent) ([]byte, error) {
	summed, err := readBytes(file, buffer, at)
	if err != nil {
		return nil, err
	}
	if _, ok := disk.Checked(summed, int64(at.Offset)); !ok {
		return nil, errDamaged
	}
	return summed[:len(summed)-disk.ChecksumBytes], nil
}

func readBytes(file io.ReaderAt, buffer []byte, at extent) ([]byte, error) {
	if at.Size > maxFrameBytes || int64(at.Offset) < 0 {
		return nil, errDamaged
	}
	buffer = slices.Grow(buffer[:0], int(at.Size))[:at.Size]
	read, err := file.ReadAt(buffer, int64(at.Offset))
	switch {
	case read == len(buffer):
		return buffer, nil
	case errors.Is(err, io.EOF):
		return nil, errDamaged
	default:
		return nil, err
	}
}
