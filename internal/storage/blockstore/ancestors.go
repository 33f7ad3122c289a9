package blockstore

import (
	"errors"

	"harbor/chain"
	"harbor/light"
)

// An ancestry keeps the headers of the blocks that are gone. The catalog's mutex guards it.
type ancestry struct {
	*catalog
	// runs lists the files of kept headers, but for those whose last read the disk failed.
	runs, misreadRuns runList
}

// Ancestors returns headers from top down, pruned ones too: at least one, and at most count or
// light.MaxAncestors. They are what links an old receipt to a header that a client believes.
func (a *ancestry) Ancestors(top uint64, count int) ([]chain.Header, error) {
	count = min(max(count, 1), light.MaxAncestors)
	headers, err := a.readRun(top)
	if err != nil {
		if headers, err = a.headersDown(top, count); len(headers) > 0 {
			err = nil
		}
	}
	return headers[:min(count, len(headers))], err
}

// headersDown reads segments as far as they are unbroken. If it ends early, the error says why.
func (a *ancestry) headersDown(top uint64, count int) (headers []chain.Header, err error) {
	for err == nil && len(headers) < count {
		var header *chain.CertifiedHeader
		if header, err = a.Header(top - uint64(len(headers))); err == nil {
			headers = append(headers, header.Header)
		}
	}
	return headers, err
}

// runsIn returns the headers that a segment holds, cut at its holes. A read that fails is a hole too, and marks the segment.
func (a *ancestry) runsIn(seg *segment) (runs [][]chain.Header) {
	for top := seg.last; top >= seg.first; {
		headers, err := a.headersDown(top, int(min(top-seg.first+1, light.MaxAncestors)))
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
func (a *ancestry) KeepAncestors(headers []chain.Header) error {
	if err := a.failure(); err != nil {
		return err
	}
	return a.stopOn(a.writeRuns(unfinishedRun, [][]chain.Header{headers}))
}

// A gap is the highest header that is absent below a hole. Its height is 0 if there is none.
type gap struct {
	hole uint64
	light.Link
}

// MissingAncestor returns the highest header below First that Ancestors lacks.
func (a *ancestry) MissingAncestor() (light.Link, bool) {
	a.mutex.Lock()
	if a.gap == nil || a.gap.hole != a.hole {
		a.gap = &gap{a.hole, light.Link{Height: a.highestAbsent(a.hole)}}
	}
	asked := a.gap
	found := *asked
	a.mutex.Unlock()
	if found.Height == 0 || found.Hash != (chain.Hash{}) {
		return found.Link, found.Height > 0
	}
	above, err := a.Ancestors(found.Height+1, 1)
	if err != nil {
		return light.Link{}, false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	asked.Hash = above[0].Parent
	return asked.Link, true
}

func (a *ancestry) highestAbsent(top uint64) uint64 {
	for top > 0 {
		place, found := a.search(top)
		if r, kept := a.runs.of(top); kept {
			top = r.first - 1
		} else if found && a.segments[place].index == nil {
			top = a.segments[place].first - 1
		} else if seg, e, err := a.entryIn(a.segments, top); err == nil && !seg.isSuspect(e.Frame) {
			top--
		} else {
			break
		}
	}
	return top
}
