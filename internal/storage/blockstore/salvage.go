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

// takeBack stores the blocks that the log lacks and can read in the segments that are aside. It deletes such a
// file only once the log has all its heights again.
func (s *Store) takeBack() error {
	files, err := s.salvage.Files()
	for _, aside := range files {
		seg := parseSegmentName(aside.Was)
		if err != nil || seg == nil || seg.last < s.floor || seg.last != s.newSegment(seg.first).last {
			continue
		}
		if err = s.takeFrom(aside, seg); err == nil && s.isWhole(seg.first) {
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

func (s *Store) takeFrom(aside disk.Aside, seg *segment) error {
	worn := &writer{catalog: &catalog{fs: aside, segmentBlocks: s.segmentBlocks, segments: []*segment{seg}, floor: 1}}
	var newest *Record
	for height := max(seg.first, s.floor); height <= seg.last; height++ {
		if _, err := s.Record(height); !errors.Is(err, ErrAbsent) {
			continue
		}
		record, err := worn.Record(height)
		if errors.Is(err, ErrAbsent) {
			continue
		} else if err != nil {
			return err
		}
		// Operators may have given these blocks up meanwhile.
		if parent, err := s.Header(height - 1); err == nil && parent.Header.Hash() != record.Header.Parent {
			break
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
