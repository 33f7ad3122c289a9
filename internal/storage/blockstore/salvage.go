package blockstore

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// A Candidate is a block that Stage stored, with its note.
type Candidate struct {
	Block *chain.Block
	Note  []byte
}

// Salvage returns that of the store's Options, and the newest candidate of each segment that is aside.
func (s *Store) Salvage() (*disk.Salvage, []Candidate) { return s.salvage, s.salvaged }

// setAside goes on without an open segment that has a bad sector, if that is why it could not be recovered.
func (s *Store) setAside(seg *segment, cause error) error {
	if err := s.salvage.SetAside(seg.name(), cause); err != nil {
		return err
	}
	s.segments = slices.DeleteFunc(s.segments, func(other *segment) bool { return other == seg })
	if s.staged.frame == seg.staged.frame {
		s.staged = staged{}
	}
	return nil
}

// ResumeFrom takes the height of the state from which the node starts. It has no need of the blocks below, so those
// past a bad sector may now be of use. It comes before any other write.
func (s *Store) ResumeFrom(height uint64) error {
	if len(s.heldBack) == 0 {
		return nil
	}
	return s.takeBack(height)
}

// takeBack stores the blocks that the log lacks and can read in the segments that are aside. It deletes such a
// file only once the log has all its heights again.
func (s *Store) takeBack(resumed uint64) error {
	s.salvaged, s.heldBack = nil, nil
	files, err := s.salvage.Files()
	for _, aside := range files {
		seg := parseSegmentName(aside.Was)
		if err != nil || seg == nil || seg.last < s.floor || seg.last != s.newSegment(seg.first).last {
			continue
		}
		if err = s.takeFrom(aside, seg, resumed); err == nil && s.isWhole(seg.first) {
			err = s.fs.Remove(aside.Name)
		}
	}
	return err
}

func (s *Store) isWhole(first uint64) bool {
	place, found := s.search(first)
	if !found || !s.segments[place].sealed {
		return false
	}
	x, err := s.indexOf(s.segments[place])
	return err == nil && x.isComplete()
}

func (s *Store) takeFrom(aside disk.Aside, seg *segment, resumed uint64) error {
	worn := &writer{catalog: &catalog{fs: aside, segmentBlocks: s.segmentBlocks, segments: []*segment{seg}, floor: 1}}
	seg.isAside = true
	var newest *Record
	for height := max(seg.first, s.floor); height <= seg.last; height++ {
		if _, err := s.Record(height); !errors.Is(err, ErrAbsent) {
			continue
		}
		record, isFound, err := s.wornRecord(worn.catalog, height)
		if errors.Is(err, ErrAbsent) {
			continue
		} else if err != nil {
			return err
		}
		// Operators may have given these blocks up meanwhile.
		if parent, err := s.Header(height - 1); err == nil && parent.Header.Hash() != record.Header.Parent {
			break
		}
		// With later blocks in the log, operators could not give up one that is lost for good.
		if isFound && height > max(resumed, s.Last())+1 {
			s.heldBack = append(s.heldBack, height)
			continue
		}
		if err := s.store(record, nil, noFlush); err != nil {
			return err
		}
		newest = record
	}
	if worn.staged = seg.staged; worn.staged.Header.Height > s.Last() {
		if block, note, _ := worn.Staged(); block != nil {
			s.salvaged = append(s.salvaged, Candidate{block, note})
		}
	}
	if newest == nil {
		return nil
	}
	// This flushes them all.
	return s.Append(newest)
}

// wornRecord reads a block of a file that is aside. isFound says that it lies past a sector at which the scan had to search.
func (s *Store) wornRecord(worn *catalog, height uint64) (record *Record, isFound bool, _ error) {
	seg, e, err := worn.entryOf(height)
	if err != nil {
		return nil, false, err
	}
	if isFound = e.Frame.Offset >= seg.searchedFrom; isFound {
		record, err = s.foundRecord(worn, height)
	} else {
		record, err = worn.Record(height)
	}
	return record, isFound, err
}
