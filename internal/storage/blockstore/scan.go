package blockstore

import (
	"errors"
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// A scanner makes an index by checking every byte of a file.
type scanner struct {
	file   io.ReaderAt
	first  uint64
	index  *index
	buffer []byte
	// headers holds the header parts that are intact, from which a body may borrow.
	headers map[extent]bool
	// intact holds the pieces and candidates that are whole, with all that they rest on.
	intact map[frame]bool
	// staged is the newest candidate that has a note.
	staged staged
	// newest is the entry of the last block in the file.
	newest *entry
	// badSetEnd is where the last set that is not intact ends.
	badSetEnd uint64
	// hasSearched says that any further frame may be a forgery, which must replace nothing.
	hasSearched bool
}

// scan steps over damaged frames, and ends at one that is cut short or has no intact head. In a file that is aside it searches on.
// It adds to an index of what comes before that one's End.
func (seg *segment) scan(file io.ReaderAt, size uint64, known *index) error {
	seg.index, seg.staged, seg.searchedFrom = nil, staged{}, size
	s := scanner{
		file: file, first: seg.first, index: known,
		headers: map[extent]bool{}, intact: map[frame]bool{},
	}
	for _, e := range known.Blocks {
		if e.Frame.exists() {
			s.headers[e.Frame.part(partHeader)] = true
		}
	}
	for offset := known.End; offset < size; {
		kind, f, err := readHead(file, offset)
		if seg.isAside && (errors.Is(err, errDamaged) || s.hasSearched && (err != nil || f.end() > size)) {
			s.hasSearched, seg.searchedFrom = true, min(seg.searchedFrom, offset)
			offset = nextHead(file, offset+1, size)
			continue
		}
		if errors.Is(err, errDamaged) || err == nil && f.end() > size {
			break
		}
		if err != nil {
			return err
		}
		switch offset = f.end(); kind {
		case kindBlock:
			err = s.addBlock(f)
		case kindSet:
			err = s.addSet(f)
		case kindPiece:
			err = s.check(f, 0)
			s.intact[f] = err == nil
		case kindCandidate:
			err = s.addCandidate(f)
		default:
			continue
		}
		// Pieces that nothing follows are of no use, and get cut.
		if err == nil && kind != kindPiece {
			s.index.End = offset
		} else if err != nil && !errors.Is(err, errDamaged) {
			return err
		}
	}
	// A block and its set share a write. Had a crash spared only the block everywhere, no node could
	// serve it, and none would vote at its height.
	if e := s.newest; e != nil && e.Frame.Offset == s.badSetEnd && e.Frame.end() == s.index.End && !s.index.holds(*e) {
		*e, s.index.End = entry{}, e.Frame.Offset
	}
	seg.index, seg.staged = s.index, s.staged
	return nil
}

// check reads parts of a frame, and leaves the last in buffer.
func (s *scanner) check(f frame, parts ...int) error {
	for _, part := range parts {
		checked, err := readPart(s.file, s.buffer, f.part(part))
		if err != nil {
			return err
		}
		s.buffer = checked
	}
	return nil
}

func (s *scanner) addSet(f frame) error {
	set, err := readSet(s.file, f)
	if err == nil {
		if number := s.index.setNumber(set.Hash()); !s.hasSearched || !s.index.Sets[number].Frame.exists() {
			s.index.Sets[number].Frame = f
		}
	} else {
		s.badSetEnd = f.end()
	}
	return err
}

func (s *scanner) covers(height uint64) bool { return height-s.first < uint64(len(s.index.Blocks)) }

func (s *scanner) checkContents(f frame) error {
	if err := s.check(f, partFingerprints, partResults, partBody); err != nil {
		return err
	}
	if body, err := codec.DecodeShared[storedBody](s.buffer); err != nil || len(body.Loans) > 0 && !s.headers[body.Lender] {
		return errDamaged
	}
	return nil
}

// addCandidate takes all of a candidate or none. If its note outlived its block, as a torn write
// allows, the node would sign that vote after a restart with no block on its disk.
func (s *scanner) addCandidate(f frame) error {
	c, err := readValue[candidate](s.file, f.part(partHeader))
	if err != nil {
		return err
	}
	if !s.covers(c.Header.Height) || slices.ContainsFunc(c.Pieces, func(piece frame) bool { return !s.intact[piece] }) {
		return errDamaged
	}
	if err := s.checkContents(f); err != nil {
		return err
	}
	if s.intact[f] = true; !s.hasSearched && len(c.Note) > 0 && c.Header.Height >= s.staged.Header.Height {
		s.staged = staged{*c, f}
	}
	return nil
}

func (s *scanner) addBlock(f frame) error {
	certified, err := readValue[chain.CertifiedHeader](s.file, f.part(partHeader))
	if err != nil {
		return err
	}
	s.headers[f.part(partHeader)] = true
	header := &certified.Header
	if !s.covers(header.Height) || s.hasSearched && s.index.Blocks[header.Height-s.first].Frame.exists() {
		return errDamaged
	}
	if err := s.checkBlock(f); err != nil {
		return err
	}
	s.newest = &s.index.Blocks[header.Height-s.first]
	*s.newest = entry{Frame: f, Time: header.Time, Set: s.index.setNumber(header.Signers)}
	return nil
}

// checkBlock checks all but the header, which is all that the block of a thin segment has.
func (s *scanner) checkBlock(f frame) error {
	if f.Sizes[partPlacement] == 0 {
		return nil
	}
	switch at, err := placementOf(s.file, f); {
	case err != nil:
		return err
	case at.Frame == f:
		return s.checkContents(f)
	case !s.intact[at.Frame]:
		return errDamaged
	}
	return nil
}
