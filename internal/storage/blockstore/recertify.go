package blockstore

import (
	"slices"

	"harbor/light"
)

// A pruning node that started from a snapshot never held the older blocks, and so has no thin segments of
// them. It fetches their certified headers instead, and damaged ones too.

// MissingCertificates looks at the pruned heights of one segment: the highest up to top that is not known to be
// whole. It returns those whose certified header is absent, newest first, and the height at which to go on. That is 0
// at the horizon that Sweep was last given, and where the plain headers end.
func (s *sweeper) MissingCertificates(top uint64) (missing []light.Link, next uint64) {
	heights, top, horizon := s.uncertified(top)
	if top == 0 {
		return nil, 0
	}
	next = s.newSegment(top).first - 1
	for at := top; len(heights) > 0; {
		headers, err := s.ancestry.Ancestors(at, int(at-next))
		if err != nil || at == top && headers[0].NextProviderHeight < horizon {
			return missing, 0
		}
		for i := range headers {
			if len(heights) > 0 && headers[i].Height == heights[0] {
				missing, heights = append(missing, light.LinkOf(&headers[i])), heights[1:]
			}
		}
		at -= uint64(len(headers))
	}
	return missing, next
}

func (s *sweeper) uncertified(from uint64) (heights []uint64, top, horizon uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for top = min(from, s.floor-1); top > 0; top = s.newSegment(top).first - 1 {
		place, found := searchIn(s.thin, top)
		if found && s.thin[place].whole {
			continue
		}
		for height := top; height >= s.newSegment(top).first; height-- {
			if seg, e, err := s.certifiedEntryOf(height); err != nil || !seg.certifies(e) {
				heights = append(heights, height)
			}
		}
		if found && top == s.thin[place].last {
			s.thin[place].whole = len(heights) == 0
		}
		break
	}
	return heights, top, s.horizon
}

func (seg *segment) isSuspect(frames ...frame) bool {
	return slices.ContainsFunc(seg.suspects, func(s suspect) bool { return slices.Contains(frames, s.frame) })
}

// certifies reports whether no read has found fault with an entry's certified header or set.
func (seg *segment) certifies(e *entry) bool {
	return seg.index.holds(*e) && !seg.isSuspect(e.Frame, seg.index.Sets[e.Set].Frame)
}

// suspectPruned notes that a frame of a thin or a pruned segment could not be read. The index is left alone, since
// it may be dropped, and since the frame's header may be sound and the only copy.
func (c *catalog) suspectPruned(seg *segment, lost frame) {
	if (seg.thin || seg.last < c.floor) && !seg.isSuspect(lost) {
		seg.suspects, seg.whole, c.gap = append(seg.suspects, suspect{frame: lost}), false, nil
	}
}

// KeepCertificates stores the certified headers and sets of some pruned heights of one segment, which the caller
// has verified. It does not wait for a Sweep, and then reports that it has done nothing.
func (s *sweeper) KeepCertificates(records []*Record) (kept bool, err error) {
	if err := s.failure(); err != nil || !s.thinning.TryLock() {
		return false, err
	}
	defer s.thinning.Unlock()
	thin := s.thinAfresh(records[0].Header.Height)
	thinned, whole, err := s.thinOut(thin, records...)
	// The old file may be the only copy of what a failed read has left out. The next pass asks for that too.
	if err == nil && (whole || !thin.misread.Load()) {
		err = s.saveThin(thin.thinForm(), thinned)
	}
	return true, s.stopOn(err)
}

// thinAfresh returns the thin segment of a height, listed or not, with earlier failures to read it forgotten.
func (s *sweeper) thinAfresh(height uint64) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	place, listed := searchIn(s.thin, height)
	if !listed {
		return s.newSegment(height).thinForm()
	}
	s.rereadDamaged(s.thin[place])
	return s.thin[place]
}
