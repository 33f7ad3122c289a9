package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbor/internal/storage/disk"
)

// The floor is kept in the name of an empty file, which a rename changes at once and no crash tears.
const floorPrefix = "blocks-pruned-below-"

func parseFloorName(name string) (floor uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, floorPrefix)
	floor, err := strconv.ParseUint(digits, 10, 64)
	return floor, ok && err == nil && floor > 0
}

// Prune drops the blocks below a height for good, but never the last. Sweep then frees their space.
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
	return nil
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

const unfinishedSweep = "pruned.new"

// Sweep deletes one file that is no longer needed, and reports whether it found one. A pruned segment
// leaves its headers, for good: see Ancestors. It also leaves its certificates and sets, until the
// provider's horizon has passed the stake that they rest on. A horizon of 0 passes none.
//
// Sweep holds up no writer, since none goes below the floor. One call may run at a time.
func (s *Store) Sweep(horizon uint64) (swept bool, err error) {
	if err := s.failure(); err != nil {
		return false, err
	}
	var pruned, thin *segment
	s.mutex.Lock()
	if len(s.segments) > 0 && s.segments[0].last < s.floor {
		pruned = s.segments[0]
	}
	if len(s.thin) > 0 {
		thin = s.thin[0]
	}
	s.mutex.Unlock()
	switch {
	case pruned != nil:
		err = s.removePruned(pruned, s.isLiable(pruned, horizon))
	case thin != nil && !s.isLiable(thin, horizon):
		err = s.remove(&s.thin, thin)
	default:
		return false, nil
	}
	return true, s.stopOn(err)
}

// isLiable reports whether the newest header of a segment names a set that the horizon has not passed.
func (s *Store) isLiable(seg *segment, horizon uint64) bool {
	own := func(height uint64) (*segment, *entry, error) { return s.entryIn([]*segment{seg}, height) }
	for height := seg.last; height >= seg.first; height-- {
		if newest, err := s.headerBy(own, height); !errors.Is(err, ErrAbsent) {
			return err != nil || newest.Header.NextProviderHeight >= horizon
		}
	}
	return false
}

func (s *Store) removePruned(seg *segment, isLiable bool) (err error) {
	var thinned []byte
	if isLiable {
		if thinned, err = s.thinOut(seg); err != nil {
			return err
		}
	}
	runs, thin := s.runsIn(seg), &segment{first: seg.first, last: seg.last, sealed: true, thin: true}
	leave := func() error {
		if err := s.writeRuns(unfinishedSweep, runs); err != nil || !isLiable {
			return err
		}
		if err := s.writeWhole(unfinishedSweep, thin.name(), thinned); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.addThin(thin)
		return nil
	}
	failure := leave()
	if failure != nil && !disk.IsFull(failure) {
		return failure
	}
	// Pruning must be able to free a disk that is full.
	if err := s.remove(&s.segments, seg); err != nil || failure == nil {
		return err
	}
	return leave()
}

func (s *Store) remove(list *[]*segment, seg *segment) error {
	s.mutex.Lock()
	*list, s.gap = slices.DeleteFunc(*list, func(other *segment) bool { return other == seg }), nil
	s.mutex.Unlock()
	return s.fs.Remove(seg.name())
}
