package blockstore

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The floor is kept in the name of an empty file, which a rename changes at once and no crash tears.
const floorPrefix = "blocks-pruned-below-"

func parseFloorName(name string) (floor uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, floorPrefix)
	floor, err := strconv.ParseUint(digits, 10, 64)
	return floor, ok && err == nil && floor > 0
}

// Prune drops the blocks below a height for good, but never the last. Their space is freed a whole
// segment at a time.
func (s *Store) Prune(below uint64) error {
	if below = min(below, s.Last()); s.failed != nil || below <= s.floor {
		return s.failed
	}
	if err := s.saveFloor(below); err != nil {
		return s.stopOn(err)
	}
	s.mutex.Lock()
	s.floor, s.hole = below, max(s.hole, below-1)
	s.mutex.Unlock()
	return s.stopOn(s.removePruned())
}

func (s *Store) saveFloor(floor uint64) error {
	name := fmt.Sprintf("%s%012d", floorPrefix, floor)
	if s.floorName != "" {
		old := s.floorName
		s.floorName = name
		return s.fs.Rename(old, name)
	}
	file, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	s.floorName = name
	return file.Close()
}

// removePruned deletes the segments that lie wholly below the floor.
func (s *Store) removePruned() error {
	s.mutex.Lock()
	count, _ := s.search(s.floor)
	pruned := slices.Clone(s.segments[:count])
	s.segments = slices.Delete(s.segments, 0, count)
	s.mutex.Unlock()
	for _, seg := range pruned {
		if err := s.fs.Remove(seg.name()); err != nil {
			return err
		}
	}
	return nil
}
