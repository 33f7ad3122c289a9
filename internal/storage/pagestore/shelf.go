package pagestore

import (
	"slices"

	"harbor/internal/storage/disk"
)

const shelfSlots = 4096

// A Number names a page. No page has the number 0.
type Number uint32

func numberOf(shelf, slot int) Number { return Number(shelf*shelfSlots + slot + 1) }

func (n Number) place() (shelf, slot int) {
	return int((n - 1) / shelfSlots), int((n - 1) % shelfSlots)
}

// A Class is the caller's name for pages that change about equally often. A shelf holds one class, so
// that quiet pages are not written again for the sake of busy ones.
type Class uint8

// A shelf is what one edition has in one file.
type shelf struct {
	file  *file
	class Class
	// begun is the edition that started the file.
	begun int
	// lastIndex ends the part of the file that counts.
	lastIndex extent
	slots     []slot
	// deltas only grows, so editions share it. A record is the link to the page's delta before, a size, and edits.
	deltas []byte
	// liveBytes adds up the pages in use, as they were last written whole.
	liveBytes int
	// loadOnce is set if the three fields above are filled only by its first call.
	loadOnce func() error
}

// A slot is free if its extent is empty.
type slot struct {
	extent
	// lastDelta is a link: a place in deltas counted from 1, or 0 for none.
	lastDelta uint32
}

// The kinds of record in an index.
const (
	recordPage = iota
	recordDelta
)

// maxDeltas bounds the work of reading one page.
const maxDeltas = 64

// deltasOf appends the edits that a page has had since it was written whole, the newest first.
func (s *shelf) deltasOf(slot int, out [][]byte) [][]byte {
	for link := int(s.slots[slot].lastDelta); link != 0; {
		record := parser{rest: s.deltas[link-1:]}
		link = record.number()
		out = append(out, record.take(record.number()))
	}
	return out
}

func (s *shelf) holds(slot int) bool { return slot < len(s.slots) && s.slots[slot].size > 0 }

// A Buffer is room for reading one page at a time. The zero value is ready.
type Buffer struct{ page, spare []byte }

func (s *shelf) read(slot int, b *Buffer) (page []byte, err error) {
	at := s.slots[slot].extent
	if b.page, err = s.file.read(at, b.page); err != nil {
		return nil, err
	}
	var room [maxDeltas][]byte
	if !b.apply(s.deltasOf(slot, room[:0])) {
		return nil, s.file.damagedAt(at)
	}
	return b.page, nil
}

// apply edits the page with some deltas, which are listed newest first, and reports whether they fit it.
func (b *Buffer) apply(deltas [][]byte) bool {
	for _, edits := range slices.Backward(deltas) {
		edited, fits := appendEdited(b.spare[:0], b.page, edits)
		if !fits {
			return false
		}
		b.page, b.spare = edited, b.page
	}
	return true
}

func (s *shelf) setPage(number int, at extent) {
	for len(s.slots) <= number {
		s.slots = append(s.slots, slot{})
	}
	s.liveBytes += int(at.size) - int(s.slots[number].size)
	s.slots[number] = slot{extent: at}
}

func (s *shelf) addDelta(slot int, edits []byte) {
	link := uint32(len(s.deltas) + 1)
	s.deltas = append(appendNumbers(s.deltas, int(s.slots[slot].lastDelta), len(edits)), edits...)
	s.slots[slot].lastDelta = link
}

// load reads the file's indexes, each of which names the one before, and none of its pages.
func (s *shelf) load() error {
	var indexes []parser
	for at := s.lastIndex; at.size > 0; {
		data, err := s.file.read(at, nil)
		if err != nil {
			return err
		}
		index := parser{rest: data}
		before := index.extent()
		if before.size > 0 && before.end() > int(at.offset) {
			return s.file.damagedAt(at)
		}
		indexes, at = append(indexes, index), before
	}
	for _, index := range slices.Backward(indexes) {
		for len(index.rest) > 0 {
			switch head := index.number(); {
			case head%2 == recordPage && head/2 < shelfSlots:
				s.setPage(head/2, index.extent())
			case head%2 == recordDelta && s.holds(head/2):
				s.addDelta(head/2, index.take(index.number()))
			default:
				index.fail()
			}
		}
		if index.failed {
			return s.file.damagedAt(s.lastIndex)
		}
	}
	return nil
}

func (p *parser) extent() extent { return extent{uint32(p.number()), uint32(p.number())} }

func appendExtent(out []byte, e extent) []byte { return appendNumbers(out, int(e.offset), int(e.size)) }

// A batch is what one checkpoint appends to a shelf: whole pages, and then an index.
type batch struct {
	shelf
	index []byte
	// unwritten belongs in the file from written on.
	unwritten []byte
	written   int
	// No slot below firstFree is free, but for those that this batch has freed.
	firstFree int
}

// writeBytes is small because every shelf may have a batch at once.
const writeBytes = 64 << 10

func batchOn(s *shelf) *batch {
	b := &batch{shelf: *s, index: appendExtent(nil, s.lastIndex)}
	if b.slots = slices.Clone(s.slots); s.lastIndex.size > 0 {
		b.written = s.lastIndex.end()
	}
	return b
}

func (b *batch) fileBytes() int { return b.written + len(b.unwritten) }

func (b *batch) append(data []byte) extent {
	at := extent{uint32(b.fileBytes()), uint32(len(data))}
	b.unwritten = append(append(b.unwritten, data...), disk.Checksum(data, b.file.seed(at.offset))...)
	return at
}

func (b *batch) put(slot int, page []byte) error {
	if b.notePage(slot, b.append(page)); len(b.unwritten) < writeBytes {
		return nil
	}
	return b.write()
}

func (b *batch) notePage(slot int, at extent) {
	b.setPage(slot, at)
	b.index = appendExtent(appendNumbers(b.index, 2*slot+recordPage), at)
}

func (b *batch) noteDelta(slot int, edits []byte) {
	b.addDelta(slot, edits)
	b.index = append(appendNumbers(b.index, 2*slot+recordDelta, len(edits)), edits...)
}

func (b *batch) write() error {
	if _, err := b.file.WriteAt(b.unwritten, int64(b.written)); err != nil {
		return err
	}
	b.written, b.unwritten = b.fileBytes(), b.unwritten[:0]
	return disk.StartFlush(b.file.File)
}

// finish writes the rest of the batch, which is durable once its file is flushed.
func (b *batch) finish() error {
	b.lastIndex = b.append(b.index)
	err := b.write()
	b.index, b.unwritten = nil, nil
	return err
}
