package blockstore

import (
	"harbor/internal/storage/disk"
)

// sectorBytes is how much a disk fails to read at a time.
const sectorBytes = 4096

// segmentToWrite is segmentFor before a write, which would cut off all that a failed read has hidden from a scan.
func (s *Store) segmentToWrite(height uint64) (*segment, error) {
	seg, err := s.segmentFor(height)
	if err != nil || !seg.partlyScanned {
		return seg, err
	}
	defer s.findHole()
	// The failure may have passed. But only a start may find blocks above the last.
	if seg.last <= s.last {
		s.rereadDamaged(seg)
	}
	x, err := s.indexOf(seg)
	if err == nil && seg.partlyScanned && !x.isComplete() {
		err = s.openCopy(seg)
	}
	seg.partlyScanned = false
	return seg, err
}

// openCopy has a sealed segment mended in a copy, which takes the file's place once it is whole. Until then
// each start deletes the copy, and reads the sealed file again.
func (s *Store) openCopy(seg *segment) error {
	x := seg.index
	err := s.withFile(seg, func(sealed disk.File) error {
		seg.sealed = false
		return s.withFile(seg, func(open disk.File) error { return copyReadable(open, sealed, int64(x.End)) })
	})
	if err == nil {
		// The copy may lack more than the scan did.
		err = s.withFile(seg, seg.load)
	}
	if err != nil {
		seg.sealed, seg.index = true, x
	}
	return err
}

// copyReadable leaves zeros for the sectors that cannot be read.
func copyReadable(to, from disk.File, size int64) error {
	buffer := make([]byte, sectorBytes)
	for offset := int64(0); offset < size; offset += sectorBytes {
		sector := buffer[:min(sectorBytes, size-offset)]
		if _, err := from.ReadAt(sector, offset); err != nil {
			clear(sector)
		}
		if _, err := to.WriteAt(sector, offset); err != nil {
			return err
		}
	}
	return nil
}
