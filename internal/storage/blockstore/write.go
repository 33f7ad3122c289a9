package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor/internal/storage/disk"
)

// maxKeptBuffer is the largest write buffer that is kept for the next block.
const maxKeptBuffer = 2 << 20

// Append stores a final block, durably and with one flush. The height is normally above Last, by
// any distance. One up to Last is stored as by Fill, but flushed, so that a node whose replay ended
// at a damaged block can go on from there.
func (s *Store) Append(record *Record) error { return s.store(record, true) }

// Fill stores a block up to Last that the caller has verified, if it is neither held nor pruned. It
// flushes only when a segment becomes whole; what a crash loses is Missing again.
func (s *Store) Fill(record *Record) error {
	if last := s.Last(); record.Header.Height > last {
		return fmt.Errorf("block %d fills no gap: the store ends at %d", record.Header.Height, last)
	}
	return s.store(record, false)
}

func (s *Store) store(record *Record, flush bool) error {
	if s.failed != nil {
		return s.failed
	}
	if err := record.check(); err != nil {
		return err
	}
	height := record.Header.Height
	held, err := s.Header(height)
	switch {
	case err == nil && held.Header != record.Header:
		return fmt.Errorf("the block store already holds another block at height %d", height)
	case err != nil && !errors.Is(err, ErrAbsent):
		return err
	case height < s.floor:
		return nil
	}
	return s.stopOn(s.write(record, flush))
}

// stopOn makes a failure final: after it nobody knows what the disk holds, until Open reads it.
func (s *Store) stopOn(err error) error {
	if err != nil {
		s.failed = fmt.Errorf("cannot write to the block store: %w; free some space or repair the disk, then start again", err)
	}
	return s.failed
}

// A plan says what a segment lacks of a record, and where that goes.
type plan struct {
	segment              *segment
	offset               uint64
	lacksBlock, lacksSet bool
	// newestSet is the frame whose base a new set is most likely to fit.
	newestSet frame
}

func (s *Store) write(record *Record, flush bool) error {
	p, err := s.plan(record)
	if err != nil {
		return err
	}
	height, b := record.Header.Height, batch{offset: p.offset, bytes: s.buffer[:0]}
	var block, set frame
	if p.lacksSet {
		// The base is read back each time, so that nothing new rests on damaged bytes.
		base, _ := s.baseOf(p.segment, p.newestSet)
		set = b.addSet(record.Signers, base)
	}
	if p.lacksBlock {
		if s.lender.height != height-1 || height == p.segment.first {
			s.lender = lender{}
		}
		block = b.addBlock(record, s.lender, &s.packer)
		s.lender = lender{height, block.part(partHeader), record.Certificate.Signatures}
	}
	if cap(b.bytes) <= maxKeptBuffer {
		s.buffer = b.bytes
	} else {
		s.packer = packer{}
	}
	if len(b.bytes) == 0 {
		// The block is held, but perhaps from a Fill that has not been flushed.
		if flush {
			return s.withFile(p.segment, disk.File.Sync)
		}
		return nil
	}
	if err := s.writeBatch(p.segment, &b, flush); err != nil {
		return err
	}
	if complete := s.publish(p.segment, record, block, set, b.end()); complete {
		return s.seal(p.segment)
	}
	return nil
}

// plan makes the record's segment if there is none, and unseals it if it is to be repaired.
func (s *Store) plan(record *Record) (plan, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	height := record.Header.Height
	place, found := s.search(height)
	if !found {
		seg := s.newSegment(height)
		seg.index = &index{Blocks: make([]entry, s.segmentBlocks)}
		s.segments = slices.Insert(s.segments, place, seg)
	}
	seg := s.segments[place]
	x, err := s.indexOf(seg)
	if err != nil {
		return plan{}, err
	}
	set := x.setNumber(record.Header.Signers)
	p := plan{
		segment: seg, offset: x.End,
		lacksBlock: !x.Blocks[height-seg.first].Frame.exists(), lacksSet: !x.Sets[set].Frame.exists(),
	}
	// Whatever cost an old block may have hit its set too, which no read need have noticed.
	if stored := x.Sets[set].Frame; p.lacksBlock && !p.lacksSet && height <= s.last {
		if _, intact := s.baseOf(seg, stored); !intact {
			p.lacksSet, seg.suspects = true, append(seg.suspects, suspect{kindSet, stored})
		}
	}
	if p.lacksSet {
		p.newestSet = slices.MaxFunc(x.Sets, func(a, b storedSet) int { return cmp.Compare(a.Frame.Offset, b.Frame.Offset) }).Frame
	}
	if seg.sealed && (p.lacksBlock || p.lacksSet) {
		return p, s.rename(seg, false)
	}
	return p, nil
}

// baseOf returns the base of a stored set, if both are intact.
func (s *Store) baseOf(seg *segment, set frame) (base baseSet, intact bool) {
	intact = set.exists() && s.withFile(seg, func(file disk.File) (err error) {
		base, _, err = readBase(file, set)
		return err
	}) == nil
	return base, intact
}

func (s *Store) writeBatch(seg *segment, b *batch, flush bool) error {
	if len(b.bytes) > maxFrameBytes {
		return fmt.Errorf("a block of %d bytes is over the limit of %d", len(b.bytes), maxFrameBytes)
	}
	s.mutex.Lock()
	suspects := seg.suspects
	seg.suspects = nil
	s.mutex.Unlock()
	return s.withFile(seg, func(file disk.File) error {
		// The damage may have taken both heads of a frame, and a scan must get past it to the new ones.
		for _, old := range suspects {
			if _, err := file.WriteAt(old.frame.heads(old.kind), int64(old.frame.Offset)); err != nil {
				return err
			}
		}
		if err := disk.CutTo(file, int64(b.offset)); err != nil {
			return err
		}
		if err := disk.Extend(file, b.bytes, int64(b.offset)); err != nil || !flush {
			return err
		}
		return file.Sync()
	})
}

// publish shows readers the frames that were written, and reports whether the segment is whole.
func (s *Store) publish(seg *segment, record *Record, block, set frame, end uint64) (complete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	x, height := seg.index, record.Header.Height
	number := x.setNumber(record.Header.Signers)
	if x.End = end; set.exists() {
		x.Sets[number].Frame = set
	}
	if block.exists() {
		x.Blocks[height-seg.first] = entry{Frame: block, Time: record.Header.Time, Set: number}
	}
	follows := height == s.last+1
	if height > s.last {
		s.last, s.lastHash, s.records[height%cachedRecords] = height, record.Header.Hash(), record
	}
	// The next block with a known set, which is the usual case, neither opens nor closes a gap.
	if !follows || set.exists() {
		s.findHole()
	}
	return x.isComplete()
}

// seal ends a whole segment's file with its index.
func (s *Store) seal(seg *segment) error {
	s.mutex.Lock()
	b := batch{offset: seg.index.End}
	b.addIndex(seg.index)
	s.mutex.Unlock()
	if err := s.writeBatch(seg, &b, true); err != nil {
		return err
	}
	// This gives back the room that was reserved for further blocks.
	if err := s.withFile(seg, func(file disk.File) error { return file.Truncate(int64(b.end())) }); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.touch(seg)
	return s.rename(seg, true)
}

// rename runs under the mutex, so that no reader opens the old name, which would create it.
func (s *Store) rename(seg *segment, sealed bool) error {
	err := s.fs.Rename(seg.name(), segmentName(seg.first, seg.last, sealed))
	if err == nil {
		seg.sealed = sealed
	}
	return err
}
