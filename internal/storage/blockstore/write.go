package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// maxKeptBuffer is the largest write buffer that is kept for the next block.
const maxKeptBuffer = 2 << 20

// A writer adds to the segments, and moves the floor.
type writer struct {
	*catalog
	pieceBytes, stageFrom int
	reserve               func(least int64) error

	// turn is held throughout a write, and guards what follows.
	turn      sync.Mutex
	buffer    []byte
	lender    lender
	staged    staged
	bookmarks bookmarker
	// drafted is the highest height at which pieces were written.
	drafted uint64
	// highestFilled is the highest block that may not have been flushed.
	highestFilled uint64
	// unsealed is a segment that Save has made whole.
	unsealed *segment
	// floorName is the file that gives the floor, if any.
	floorName string
}

// Append stores a final block, durably and with one flush. The height is normally above Last, by
// any distance. One up to Last is stored as by Fill, but flushed, so that a node whose replay ended
// at a damaged block can go on from there.
func (w *writer) Append(record *Record) error {
	if err := w.Save(record, nil); err != nil {
		return err
	}
	return w.sealWhole()
}

// Save is Append for a block that others wait for. It takes the block's finished draft, if there is one,
// and leaves to Tidy whatever is not needed to make the block durable.
//
// The blocks of sequel follow it in order. Those that fit the same write share its flush, and their own Save then needs none.
func (w *writer) Save(record *Record, draft *Draft, sequel ...*Record) error {
	return w.store(record, draft, disk.File.Sync, sequel...)
}

// EndsSegment reports whether Tidy has work after the Save of a height.
func (w *writer) EndsSegment(height uint64) bool { return height%w.segmentBlocks == 0 }

// Tidy seals a segment that Save has made whole, and makes the file of the next block. Each changes the
// folder, and so costs further flushes.
func (w *writer) Tidy() error {
	w.turn.Lock()
	defer w.turn.Unlock()
	if err := w.sealUnsealed(); err != nil {
		return err
	}
	_, err := w.writeNext(w.Last()+1, noFlush, func(*batch, lender) {})
	return err
}

func noFlush(disk.File) error { return nil }

func (w *writer) sealWhole() error {
	w.turn.Lock()
	defer w.turn.Unlock()
	return w.sealUnsealed()
}

func (w *writer) sealUnsealed() error {
	seg := w.unsealed
	if err := w.failure(); err != nil || seg == nil {
		return err
	}
	w.unsealed = nil
	w.mutex.Lock()
	// A read may have found damage since.
	isDue := seg.index.isComplete()
	w.mutex.Unlock()
	if !isDue {
		return nil
	}
	return w.stopOn(w.seal(seg))
}

// Fill stores a block up to Last that the caller has verified, if it is neither held nor pruned. It
// flushes only when a segment becomes whole; what a crash loses is Missing again.
func (w *writer) Fill(record *Record) error {
	if last := w.Last(); record.Header.Height > last {
		return fmt.Errorf("block %d fills no gap: the store ends at %d", record.Header.Height, last)
	}
	w.turn.Lock()
	w.highestFilled = max(w.highestFilled, record.Header.Height)
	w.turn.Unlock()
	if err := w.store(record, nil, noFlush); err != nil {
		return err
	}
	return w.sealWhole()
}

func (w *writer) store(record *Record, draft *Draft, flush func(disk.File) error, sequel ...*Record) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	if err := w.sealUnsealed(); err != nil {
		return err
	}
	if err := record.check(); err != nil {
		return err
	}
	height := record.Header.Height
	held, err := w.Header(height)
	switch {
	case err == nil && held.Header != record.Header:
		return fmt.Errorf("the block store already holds another block at height %d", height)
	case err != nil && !errors.Is(err, ErrAbsent):
		return err
	case height < w.floor:
		return nil
	}
	return w.stopOn(w.write(record, draft, flush, sequel))
}

// A plan says what a segment lacks of a record, and where that goes.
type plan struct {
	segment              *segment
	offset               uint64
	lacksBlock, lacksSet bool
	// newestSet is the frame whose base a new set is most likely to fit.
	newestSet frame
	// held is the candidate that the record may rest on.
	held staged
}

func (w *writer) write(record *Record, draft *Draft, flush func(disk.File) error, sequel []*Record) error {
	p, err := w.plan(record)
	if err != nil {
		return err
	}
	height, b := record.Header.Height, batch{offset: p.offset, bytes: w.buffer[:0]}
	var block, set frame
	if p.lacksSet {
		// The base is read back each time, so that nothing new rests on damaged bytes.
		base, _ := w.baseOf(p.segment, p.newestSet)
		set = b.addSet(record.Signers, base)
	}
	if p.lacksBlock {
		block = b.addBlock(record, draft, p.held, w.lenderTo(p.segment, height))
		w.lender = lender{height, block.part(partHeader), record.Certificate.Signatures}
	}
	if len(b.bytes) == 0 {
		if height > w.highestFilled {
			return nil
		}
		// The block is held, but perhaps from a Fill that has not been flushed.
		return w.withFile(p.segment, flush)
	}
	var further []frame
	isNewest := height > w.Last()
	// After a torn write, a scan takes back only one block whose set was lost.
	if !p.lacksSet && isNewest {
		further = w.addSequel(&b, p.segment, &record.Header, sequel)
	}
	if err := w.writeBatch(p.segment, &b, flush); err != nil {
		return err
	}
	complete := w.publish(p.segment, record, block, set, b.end())
	for i, f := range further {
		complete = w.publish(p.segment, sequel[i], f, frame{}, b.end())
	}
	if complete {
		w.unsealed = p.segment
	} else if isNewest {
		w.noteFlushed(p.segment, &b)
	}
	return nil
}

// addSequel adds the blocks that follow a header, while they have its set and its segment and the batch stays small.
func (w *writer) addSequel(b *batch, seg *segment, header *chain.Header, sequel []*Record) (frames []frame) {
	for _, next := range sequel {
		height := header.Height + 1
		if next.Header.Height != height || height > seg.last || next.Header.Signers != header.Signers ||
			len(b.bytes)+len(next.Body) > maxKeptBuffer || next.check() != nil {
			break
		}
		f := b.addBlock(next, nil, staged{}, w.lenderTo(seg, height))
		w.lender = lender{height, f.part(partHeader), next.Certificate.Signatures}
		frames, header = append(frames, f), &next.Header
	}
	return frames
}

// lenderTo returns the parent of a height, if that was the last block written and is in the same file.
func (w *writer) lenderTo(seg *segment, height uint64) lender {
	if w.lender.height != height-1 || height == seg.first {
		return lender{}
	}
	return w.lender
}

// plan makes the record's segment if there is none, and unseals it if it is to be repaired.
func (w *writer) plan(record *Record) (plan, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	height := record.Header.Height
	seg, err := w.segmentToWrite(height)
	if err != nil {
		return plan{}, err
	}
	x := seg.index
	set := x.setNumber(record.Header.Signers)
	p := plan{
		segment: seg, offset: x.End,
		lacksBlock: !x.Blocks[height-seg.first].Frame.exists(), lacksSet: !x.Sets[set].Frame.exists(),
	}
	// A block that is stored again was lost, and its candidate may be why.
	if height > w.last {
		p.held = w.staged
	}
	// Whatever cost an old block may have hit its set too, which no read need have noticed.
	if stored := x.Sets[set].Frame; p.lacksBlock && !p.lacksSet && height <= w.last {
		if _, intact := w.baseOf(seg, stored); !intact {
			p.lacksSet, seg.suspects = true, append(seg.suspects, suspect{kindSet, stored})
		}
	}
	if p.lacksSet {
		p.newestSet = slices.MaxFunc(x.Sets, func(a, b storedSet) int { return cmp.Compare(a.Frame.Offset, b.Frame.Offset) }).Frame
	}
	if seg.sealed && (p.lacksBlock || p.lacksSet) {
		return p, w.rename(seg, false)
	}
	return p, nil
}

// baseOf returns the base of a stored set, if both are intact.
func (w *writer) baseOf(seg *segment, set frame) (base baseSet, intact bool) {
	intact = set.exists() && w.withFile(seg, func(file disk.File) (err error) {
		base, _, err = readBase(file, set)
		return err
	}) == nil
	return base, intact
}

func (w *writer) writeBatch(seg *segment, b *batch, flush func(disk.File) error) error {
	if cap(b.bytes) <= maxKeptBuffer {
		w.buffer = b.bytes
	}
	if len(b.bytes) > maxFrameBytes {
		return fmt.Errorf("a block of %d bytes is over the limit of %d", len(b.bytes), maxFrameBytes)
	}
	w.mutex.Lock()
	suspects := seg.suspects
	seg.suspects = nil
	w.mutex.Unlock()
	return w.withFile(seg, func(file disk.File) error {
		// The damage may have taken both heads of a frame, and a scan must get past it to the new ones.
		// A bad sector takes no such write, and no scan gets past it anyway.
		for _, old := range suspects {
			if _, err := file.WriteAt(old.frame.heads(old.kind), int64(old.frame.Offset)); err != nil && !disk.IsUnreadable(err) {
				return err
			}
		}
		if err := disk.CutTo(file, int64(b.offset)); err != nil {
			return err
		}
		if err := disk.Extend(file, b.bytes, int64(b.offset)); err != nil {
			return err
		}
		return flush(file)
	})
}

// publish shows readers the frames that were written, and reports whether the segment is whole.
func (w *writer) publish(seg *segment, record *Record, block, set frame, end uint64) (complete bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	x, height := seg.index, record.Header.Height
	number := x.setNumber(record.Header.Signers)
	if x.End = end; set.exists() {
		x.Sets[number].Frame = set
	}
	if block.exists() {
		x.Blocks[height-seg.first] = entry{Frame: block, Time: record.Header.Time, Set: number}
	}
	follows := height == w.last+1
	if height > w.last {
		w.last, w.lastHash, w.records[height%cachedRecords] = height, record.Header.Hash(), record
	}
	// The next block with a known set, which is the usual case, neither opens nor closes a gap.
	if !follows || set.exists() {
		w.findHole()
	}
	return x.isComplete()
}

// seal ends a whole segment's file with its index.
func (w *writer) seal(seg *segment) error {
	w.mutex.Lock()
	b := batch{offset: seg.index.End, bytes: w.buffer[:0]}
	b.addIndex(seg.index)
	thin := thinBytes(seg.index)
	w.mutex.Unlock()
	if err := w.writeBatch(seg, &b, disk.File.Sync); err != nil {
		return err
	}
	// This gives back the room that was reserved for further blocks.
	if err := w.withFile(seg, func(file disk.File) error { return file.Truncate(int64(b.end())) }); err != nil {
		return err
	}
	if err := w.reserve(thin); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.touch(seg)
	return w.rename(seg, true)
}

// rename runs under the mutex, so that no reader opens the old name, which would create it.
func (c *catalog) rename(seg *segment, sealed bool) error {
	err := c.fs.Rename(seg.name(), segmentName(seg.first, seg.last, sealed))
	if err == nil {
		seg.sealed = sealed
	}
	return err
}
