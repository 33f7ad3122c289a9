package signer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"harbor/internal/storage/disk"
)

// A place holds one value, at the same offset in each half of the file. Both copies share a flush, and no page.
type place struct{ offset, size int64 }

const (
	pageBytes   = 4 << 10
	lengthBytes = 4
	// recordBytes has room for two certificates of chain.MaxValidators, and trustBytes for such a set.
	recordBytes = 48 << 10
	trustBytes  = 64 << 10
	halfBytes   = 2*recordBytes + trustBytes
)

var (
	recordPlaces = [2]place{{0, recordBytes}, {recordBytes, recordBytes}}
	trustPlace   = place{2 * recordBytes, trustBytes}
)

func (p place) offsets() [2]int64 { return [2]int64{p.offset, halfBytes + p.offset} }

// write fills whole pages, since Linux must read a page to write a part of it, and fails if that is bad.
func (p place) write(file disk.File, value []byte) error {
	end := lengthBytes + len(value)
	pages := make([]byte, (end+disk.ChecksumBytes+pageBytes-1)/pageBytes*pageBytes)
	if int64(len(pages)) > p.size {
		return fmt.Errorf("%d bytes do not fit in its place", len(value))
	}
	binary.BigEndian.PutUint32(pages, uint32(len(value)))
	copy(pages[lengthBytes:], value)
	for _, offset := range p.offsets() {
		copy(pages[end:], disk.Checksum(pages[:end], offset))
		if _, err := file.WriteAt(pages, offset); err != nil {
			return err
		}
	}
	return nil
}

// read returns the copies that are whole. It fails if there is none and one could not be read, since that may pass.
func (p place) read(file disk.File) (copies [][]byte, _ error) {
	var failed error
	for _, offset := range p.offsets() {
		value, err := p.readAt(file, offset)
		if value != nil {
			copies = append(copies, value)
		} else if err != nil && !errors.Is(err, io.EOF) {
			failed = err
		}
	}
	if len(copies) > 0 {
		return copies, nil
	}
	return nil, failed
}

func (p place) readAt(file disk.File, offset int64) ([]byte, error) {
	var prefix [lengthBytes]byte
	if _, err := file.ReadAt(prefix[:], offset); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(prefix[:]))
	if length == 0 || lengthBytes+length+disk.ChecksumBytes > p.size {
		return nil, nil
	}
	summed := make([]byte, lengthBytes+length+disk.ChecksumBytes)
	if _, err := file.ReadAt(summed, offset); err != nil {
		return nil, err
	}
	if whole, ok := disk.Checked(summed, offset); ok {
		return whole[lengthBytes:], nil
	}
	return nil, nil
}
