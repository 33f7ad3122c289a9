package blockstore

import (
	"errors"

	"harbor/chain"
	"harbor/light"
)

// Ancestors returns headers from top down, pruned ones too: at least one, and at most count or
// light.MaxAncestors. They are what links an old receipt to a header that a client believes.
func (s *Store) Ancestors(top uint64, count int) ([]chain.Header, error) {
	count = min(max(count, 1), light.MaxAncestors)
	headers, err := s.readRun(top)
	if err != nil {
		if headers, err = s.headersDown(top, count); len(headers) > 0 {
			err = nil
		}
	}
	return headers[:min(count, len(headers))], err
}

// headersDown reads segments as far as they are unbroken. If it ends early, the error says why.
func (s *Store) headersDown(top uint64, count int) (headers []chain.Header, err error) {
	for err == nil && len(headers) < count {
		var header *chain.CertifiedHeader
		if header, err = s.Header(top - uint64(len(headers))); err == nil {
			headers = append(headers, header.Header)
		}
	}
	return headers, err
}

// runsIn returns the headers that a segment holds, cut at its holes. A read that fails is a hole too, and marks the segment.
func (s *Store) runsIn(seg *segment) (runs [][]chain.Header) {
	for top := seg.last; top >= seg.first; {
		headers, err := s.headersDown(top, int(min(top-seg.first+1, light.MaxAncestors)))
		if err != nil && !errors.Is(err, ErrAbsent) {
			seg.misread.Store(true)
		}
		if len(headers) > 0 {
			runs = append(runs, headers)
		}
		top -= uint64(max(len(headers), 1))
	}
	return runs
}

// KeepAncestors stores headers that the caller has verified, newest first, without their blocks.
func (s *Store) KeepAncestors(headers []chain.Header) error {
	if err := s.failure(); err != nil {
		return err
	}
	return s.stopOn(s.writeRuns(unfinishedRun, [][]chain.Header{headers}))
}

// A gap is the highest header that is absent below a hole. Its height is 0 if there is none.
type gap struct {
	hole uint64
	light.Link
}

// MissingAncestor returns the highest header below First that Ancestors lacks.
func (s *Store) MissingAncestor() (light.Link, bool) {
	s.mutex.Lock()
	if s.gap == nil || s.gap.hole != s.hole {
		s.gap = &gap{s.hole, light.Link{Height: s.highestAbsent(s.hole)}}
	}
	asked := s.gap
	found := *asked
	s.mutex.Unlock()
	if found.Height == 0 || found.Hash != (chain.Hash{}) {
		return found.Link, found.Height > 0
	}
	above, err := s.Ancestors(found.Height+1, 1)
	if err != nil {
		return light.Link{}, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	asked.Hash = above[0].Parent
	return asked.Link, true
}

func (s *Store) highestAbsent(top uint64) uint64 {
	for top > 0 {
		place, found := s.search(top)
		if r, kept := s.runs.of(top); kept {
			top = r.first - 1
		} else if found && s.segments[place].index == nil {
			top = s.segments[place].first - 1
		} else if seg, e, err := s.entryIn(s.segments, top); err == nil && !seg.isSuspect(e.Frame) {
			top--
		} else {
			break
		}
	}
	return top
}
