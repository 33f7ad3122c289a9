package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// The floor is kept in the name of an empty file, which a rename changes at once and no crash tears.
const floorPrefix = "blocks-pruned-below-"

func parseFloorName(name string) (floor uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, floorPrefix)
	floor, err := strconv.ParseUint(digits, 10, 64)
	return floor, ok && err == nil && floor > 0
}

// IsPruned reports whether a block is gone for good. Any other that is absent will be fetched.
func (s *Store) IsPruned(height uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return height < s.floor
}

// OlderThan returns the highest height up to top below which every block is known to be older than a time, or 0 if
// none that is held is. It reads only indexes. A gap does not hide the blocks below it.
func (s *Store) OlderThan(time chain.Time, top uint64) (below uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Times rise with height, so this holds from some height on.
	mayBeRecent := func(height int) bool {
		held, e, err := s.atOrBelow(uint64(height))
		return err != nil || held > 0 && e.Time >= time
	}
	if old, _, err := s.atOrBelow(uint64(max(sort.Search(int(top), mayBeRecent), 1) - 1)); err == nil && old > 0 {
		return old + 1
	}
	return 0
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

// Sweep deletes one file that is no longer needed, and reports whether to call it again. A pruned segment
// leaves its headers, for good: see Ancestors. It also leaves its certificates and sets, until the
// provider's horizon has passed the stake that they rest on. A horizon of 0 passes none.
//
// Sweep holds up no writer, since none goes below the floor. One call may run at a time.
func (s *Store) Sweep(horizon uint64) (swept bool, err error) {
	if err := s.failure(); err != nil {
		return false, err
	}
	s.thinning.Lock()
	defer s.thinning.Unlock()
	s.mutex.Lock()
	s.horizon = max(s.horizon, horizon)
	pruned, thin := s.nextToSweep(s.segments), s.nextToSweep(s.thin)
	s.mutex.Unlock()
	switch {
	case pruned != nil:
		err = s.removePruned(pruned, horizon)
	case thin != nil && !s.isLiable(thin, horizon):
		// On a disk that is still full the headers stay where they are.
		if err = s.keepHeadersOf(thin); disk.IsFull(err) {
			return false, nil
		} else if err == nil && !s.putsOff(thin, horizon) {
			err = s.remove(&s.thin, thin)
		}
	default:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, seg := range slices.Concat(s.segments, s.thin) {
			seg.putOff = false
		}
		return false, nil
	}
	return true, s.stopOn(err)
}

func (s *Store) nextToSweep(segments []*segment) *segment {
	place := slices.IndexFunc(segments, func(seg *segment) bool { return !seg.putOff })
	if place < 0 || segments[place].last >= s.floor {
		return nil
	}
	seg := segments[place]
	// A thin segment is looked at in every sweep, and may have holes for good.
	if !seg.thin || seg.misread.Load() {
		s.rereadDamaged(seg)
	}
	return seg
}

// putsOff leaves a segment to a later run of sweeps if a read of it has failed, since the failure may pass and the
// file be the only copy. One with a bad sector goes once peers have sent its headers, and the horizon has passed them.
func (s *Store) putsOff(seg *segment, horizon uint64) bool {
	for top := seg.last; seg.misread.Load() && top >= seg.first; {
		kept, err := s.readRun(top)
		if err != nil || kept[0].NextProviderHeight >= horizon {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			seg.putOff = true
			return true
		}
		top -= uint64(len(kept))
	}
	return false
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

// removePruned deletes a segment only once all that must outlast it is durable elsewhere.
func (s *Store) removePruned(seg *segment, horizon uint64) error {
	isLiable, err := s.isLiable(seg, horizon), s.keepHeadersOf(seg)
	// What the segment holds is served from it for as long as it stays.
	if err == nil && isLiable && !seg.misread.Load() {
		err = s.keepThin(seg)
	}
	if s.putsOff(seg, horizon) {
		return nil
	}
	if err == nil {
		return s.remove(&s.segments, seg)
	}
	if !disk.IsFull(err) {
		return err
	}
	// The thin form has the headers too, so it will do until there is room for their own file.
	thinned, _, err := s.thinOut(seg)
	if s.putsOff(seg, horizon) {
		return nil
	}
	if err == nil {
		err = s.thinInReserve(seg, thinned)
	}
	if err != nil {
		return err
	}
	if err := s.keepHeadersOf(seg); !disk.IsFull(err) {
		return err
	}
	return nil
}

func (s *Store) keepThin(seg *segment) error {
	thinned, _, err := s.thinOut(seg)
	if err != nil {
		return err
	}
	return s.saveThin(seg.thinForm(), thinned)
}

func (s *Store) saveThin(thin *segment, thinned []byte) error {
	err := s.writeWhole(unfinishedSweep, thin.name(), thinned)
	if err == nil {
		s.listThin(thin)
	}
	return err
}

// keepHeadersOf gives the headers of a segment's heights files of their own, unless they have them.
func (s *Store) keepHeadersOf(seg *segment) error {
	return s.writeRuns(unfinishedSweep, slices.DeleteFunc(s.runsIn(seg), func(headers []chain.Header) bool {
		kept, err := s.readRun(headers[0].Height)
		return err == nil && len(kept) >= len(headers)
	}))
}

func (s *Store) unlist(list *[]*segment, seg *segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*list, s.gap = slices.DeleteFunc(*list, func(other *segment) bool { return other == seg }), nil
}

func (s *Store) remove(list *[]*segment, seg *segment) error {
	s.unlist(list, seg)
	if !seg.sealed {
		// It may be a copy: see openCopy.
		if err := s.fs.Remove(segmentName(seg.first, seg.last, true)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.fs.Remove(seg.name())
}
