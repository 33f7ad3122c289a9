package blockstore

import (
	"errors"
	"slices"

	"harbor/internal/storage/disk"
)

// mostFailedRereads bounds one Reread, since each try at a bad sector may take seconds.
const mostFailedRereads = 8

// A doubt is something that counts as absent only because the disk failed to read it. That may pass, and no peer need have a copy.
type doubt struct {
	segment *segment
	// index is the one that lacks it. With another, or in a copy of the file, its place means nothing.
	index *index
	// A doubt is of a block, of the set that block.Set numbers, or with neither of all that a scan has missed.
	height uint64
	block  entry
	set    frame
}

// noteDoubt runs under the mutex.
func (c *catalog) noteDoubt(d doubt) {
	d.index, c.doubts = d.segment.index, slices.DeleteFunc(c.doubts, doubt.isSettled)
	c.doubts = append(c.doubts, d)
	c.hasDoubts.Store(true)
}

// isSettled reports whether there is no more reason to read it. It runs under the mutex.
func (d doubt) isSettled() bool {
	switch x := d.segment.index; {
	case x != d.index:
		return true
	case d.set.exists():
		return x.Sets[d.block.Set].Frame.exists()
	case d.height > 0:
		return x.Blocks[d.height-d.segment.first].Frame.exists()
	default:
		return !d.segment.sealed || x.isComplete()
	}
}

// HasDoubts reports whether Reread has anything to try.
func (c *catalog) HasDoubts() bool { return c.hasDoubts.Load() }

// Reread tries again the reads that have failed, and puts back the blocks that it gets. It holds up no reader or
// writer meanwhile. isAboveLast means that there is a block which only Open can put back.
func (s *Store) Reread() (isAboveLast bool) {
	return s.rereadDoubts() || slices.Contains(s.heldBack, s.Last()+1)
}

func (w *writer) rereadDoubts() (isAboveLast bool) {
	w.mutex.Lock()
	waiting := w.doubts
	w.doubts = nil
	w.mutex.Unlock()
	var failed []doubt
	for ; len(waiting) > 0 && len(failed) < mostFailedRereads; waiting = waiting[1:] {
		switch err := w.reread(waiting[0]); {
		case errors.Is(err, errAboveLast):
			isAboveLast, failed = true, append(failed, waiting[0])
		case err != nil && !errors.Is(err, errDamaged):
			failed = append(failed, waiting[0])
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.doubts = slices.Concat(w.doubts, waiting, failed)
	w.hasDoubts.Store(len(w.doubts) > 0)
	return isAboveLast
}

var (
	errAboveLast = errors.New("the block is above the last")
	errChanged   = errors.New("the file has changed, or has failed again")
)

func (w *writer) reread(d doubt) error {
	seg := d.segment
	w.mutex.Lock()
	if w.closed || seg.last < w.floor || d.isSettled() {
		w.mutex.Unlock()
		return nil
	}
	afresh, copies := &segment{first: seg.first, last: seg.last, sealed: true}, seg.copies
	file, err := w.fs.Open(seg.name())
	w.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := errors.Join(d.read(file, afresh), file.Close()); err != nil {
		return err
	}
	w.turn.Lock()
	defer w.turn.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case seg.last < w.floor || d.isSettled():
		return nil
	case seg.copies != copies:
		return errChanged
	case d.set.exists():
		seg.index.Sets[d.block.Set].Frame = d.set
	case d.height > w.last, d.height == 0 && seg.last > w.last:
		return errAboveLast
	case d.height > 0:
		seg.index.Blocks[d.height-seg.first] = d.block
	default:
		seg.index, seg.partlyScanned = afresh.index, false
	}
	if !seg.sealed && seg.index.isComplete() && w.unsealed == nil {
		w.unsealed = seg
	}
	w.gap = nil
	w.findHole()
	return nil
}

// read checks what is in doubt. If that is a scan, afresh gets the new index.
func (d doubt) read(file disk.File, afresh *segment) error {
	switch {
	case d.set.exists():
		_, err := readSet(file, d.set)
		return err
	case d.height > 0:
		at, err := placementOf(file, d.block.Frame)
		if err != nil {
			return err
		}
		return at.check(file, d.block.Frame)
	}
	if err := afresh.load(file); err != nil || !afresh.partlyScanned {
		return err
	}
	return errChanged
}
