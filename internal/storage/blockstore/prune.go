package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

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

// Prune drops the blocks below a height for good, but never the last. Sweep then frees their space.
func (w *writer) Prune(below uint64) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	if err := w.sealUnsealed(); err != nil {
		return err
	}
	if below = min(below, w.Last()); below <= w.floor {
		return nil
	}
	if err := w.saveFloor(below); err != nil {
		return w.stopOn(err)
	}
	w.mutex.Lock()
	w.floor, w.hole = below, max(w.hole, below-1)
	w.mutex.Unlock()
	return nil
}

func (w *writer) saveFloor(floor uint64) error {
	name := fmt.Sprintf("%s%012d", floorPrefix, floor)
	if w.floorName != "" {
		old := w.floorName
		w.floorName = name
		return w.fs.Rename(old, name)
	}
	file, err := w.fs.Open(name)
	if err != nil {
		return err
	}
	w.floorName = name
	return file.Close()
}

const unfinishedSweep = "pruned.new"

// A sweeper frees the space of pruned blocks, and keeps what must outlast them.
type sweeper struct {
	*catalog
	ancestry *ancestry
	// thinning is held by whoever writes thin segments or their reserve.
	thinning sync.Mutex
	// horizon is the newest that Sweep was given. The catalog's mutex guards it.
	horizon uint64
}

// Sweep deletes one file that is no longer needed, and reports whether to call it again. A pruned segment
// leaves its headers, for good: see Ancestors. It also leaves its certificates and sets, until the
// provider's horizon has passed the stake that they rest on. A horizon of 0 passes none.
//
// Sweep holds up no writer, since none goes below the floor. One call may run at a time.
func (s *sweeper) Sweep(horizon uint64) (swept bool, err error) {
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

func (s *sweeper) nextToSweep(segments []*segment) *segment {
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
func (s *sweeper) putsOff(seg *segment, horizon uint64) bool {
	for top := seg.last; seg.misread.Load() && top >= seg.first; {
		kept, err := s.ancestry.readRun(top)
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
func (s *sweeper) isLiable(seg *segment, horizon uint64) bool {
	own := func(height uint64) (*segment, *entry, error) { return s.entryIn([]*segment{seg}, height) }
	for height := seg.last; height >= seg.first; height-- {
		if newest, err := s.headerBy(own, height); !errors.Is(err, ErrAbsent) {
			return err != nil || newest.Header.NextProviderHeight >= horizon
		}
	}
	return false
}

// removePruned deletes a segment only once all that must outlast it is durable elsewhere.
func (s *sweeper) removePruned(seg *segment, horizon uint64) error {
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

func (s *sweeper) keepThin(seg *segment) error {
	thinned, _, err := s.thinOut(seg)
	if err != nil {
		return err
	}
	return s.saveThin(seg.thinForm(), thinned)
}

func (s *sweeper) saveThin(thin *segment, thinned []byte) error {
	err := s.writeWhole(unfinishedSweep, thin.name(), thinned)
	if err == nil {
		s.listThin(thin)
	}
	return err
}

// keepHeadersOf gives the headers of a segment's heights files of their own, unless they have them.
func (s *sweeper) keepHeadersOf(seg *segment) error {
	return s.ancestry.writeRuns(unfinishedSweep, slices.DeleteFunc(s.ancestry.runsIn(seg), func(headers []chain.Header) bool {
		kept, err := s.ancestry.readRun(headers[0].Height)
		return err == nil && len(kept) >= len(headers)
	}))
}

func (c *catalog) unlist(list *[]*segment, seg *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*list, c.gap = slices.DeleteFunc(*list, func(other *segment) bool { return other == seg }), nil
}

func (s *sweeper) remove(list *[]*segment, seg *segment) error {
	s.unlist(list, seg)
	if !seg.sealed {
		// It may be a copy: see openCopy.
		if err := s.fs.Remove(segmentName(seg.first, seg.last, true)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.fs.Remove(seg.name())
}
