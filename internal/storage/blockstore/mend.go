package blockstore

import (
	"io"

	"harbor/internal/storage/disk"
)

// sectorBytes is how much a disk fails to read at a time.
const sectorBytes = 4096

// segmentToWrite is segmentFor before a write. A sealed file of which a read has failed takes none: a write would cut off
// all that the failure has hidden from a scan, and one to part of a bad sector fails too.
func (w *writer) segmentToWrite(height uint64) (*segment, error) {
	seg, err := w.segmentFor(height)
	if err != nil || !seg.sealed || !seg.misread.Load() {
		return seg, err
	}
	defer w.findHole()
	// The failure may have passed. But only a start may find blocks above the last.
	if seg.partlyScanned && seg.last <= w.last {
		w.rereadDamaged(seg)
	}
	x, err := w.indexOf(seg)
	if err == nil && seg.misread.Load() && !x.isComplete() {
		err = w.openCopy(seg)
	}
	seg.partlyScanned = false
	return seg, err
}

// openCopy has a sealed segment mended in a copy, which takes the file's place once it is whole. Until then
// each start deletes the copy, and reads the sealed file again.
func (w *writer) openCopy(seg *segment) error {
	err := w.withFile(seg, func(sealed disk.File) error {
		seg.sealed, seg.copies = false, seg.copies+1
		return w.withFile(seg, func(open disk.File) error {
			whole, err := copyReadable(open, sealed, int64(seg.index.End))
			if err == nil && !whole {
				seg.forgetDamaged(open)
			}
			return err
		})
	})
	seg.sealed = err != nil
	return err
}

// copyReadable leaves zeros for the sectors that cannot be read, and reports whether there were none.
func copyReadable(to, from disk.File, size int64) (whole bool, _ error) {
	whole, buffer := true, make([]byte, sectorBytes)
	for offset := int64(0); offset < size; offset += sectorBytes {
		sector := buffer[:min(sectorBytes, size-offset)]
		if _, err := from.ReadAt(sector, offset); err != nil {
			whole = false
			clear(sector)
		}
		if _, err := to.WriteAt(sector, offset); err != nil {
			return false, err
		}
	}
	return whole, nil
}

// forgetDamaged takes from the index all that a copy lacks. A scan would end at the first sector that took a frame's heads.
func (seg *segment) forgetDamaged(file io.ReaderAt) {
	for i := range seg.index.Sets {
		if set := &seg.index.Sets[i]; set.Frame.exists() {
			if _, err := readSet(file, set.Frame); err != nil {
				seg.forgetSet(set)
			}
		}
	}
	for i := range seg.index.Blocks {
		if e := &seg.index.Blocks[i]; e.Frame.exists() {
			if at, err := placementOf(file, e.Frame); err != nil || at.check(file, e.Frame) != nil {
				seg.forgetBlock(e, at)
			}
		}
	}
}

// check reads every part that a block needs, and unpacks none.
func (at placement) check(file io.ReaderAt, block frame) error {
	parts := []extent{block.part(partHeader), at.Frame.part(partFingerprints), at.Frame.part(partResults)}
	for _, piece := range at.Pieces {
		parts = append(parts, piece.part(0))
	}
	for _, part := range parts {
		if _, err := readPart(file, nil, part); err != nil {
			return err
		}
	}
	_, err := at.body(file)
	return err
}

func (seg *segment) forgetSet(set *storedSet) {
	seg.hasLost = true
	set.Frame, seg.suspects = frame{}, append(seg.suspects, suspect{kindSet, set.Frame})
}

// forgetBlock takes the block's placement, or the zero value if that is not known.
func (seg *segment) forgetBlock(e *entry, at placement) {
	seg.hasLost = true
	seg.suspects = append(seg.suspects, suspect{kindBlock, e.Frame})
	if at.Frame.exists() && at.Frame != e.Frame {
		seg.suspects = append(seg.suspects, suspect{kindCandidate, at.Frame})
	}
	for _, piece := range at.Pieces {
		seg.suspects = append(seg.suspects, suspect{kindPiece, piece})
	}
	*e = entry{}
}
