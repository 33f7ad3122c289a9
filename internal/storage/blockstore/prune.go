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
// segment at a time, and their headers stay: see Ancestors.
func (s *Store) Prune(below uint64) error {
	s.writer.Lock()
	defer s.writer.Unlock()
	if err := s.sealUnsealed(); err != nil {
		return err
	}
	if below = min(below, s.Last()); below <= s.floor {
		return nil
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

// sweptAtOnce bounds the segments that one call deletes, since each one's headers are read first.
const sweptAtOnce = 16

// Sweep deletes more of the pruned segments, if Prune has left any.
func (s *Store) Sweep() error {
	if err := s.failure(); err != nil {
		return err
	}
	return s.stopOn(s.removePruned())
}

// removePruned deletes segments that lie wholly below the floor, and keeps their headers.
func (s *Store) removePruned() error {
	s.mutex.Lock()
	count, _ := s.search(s.floor)
	pruned := slices.Clone(s.segments[:min(count, sweptAtOnce)])
	s.mutex.Unlock()
	for _, seg := range pruned {
		runs := s.runsIn(seg)
		noRoom := s.writeRuns(runs)
		s.mutex.Lock()
		s.segments, s.gap = slices.Delete(s.segments, 0, 1), nil
		s.mutex.Unlock()
		err := s.fs.Remove(seg.name())
		// Pruning must be able to free a disk that is full.
		if err == nil && noRoom != nil {
			err = s.writeRuns(runs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
