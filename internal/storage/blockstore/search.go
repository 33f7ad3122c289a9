package blockstore

import (
	"errors"
	"io"

	"harbor/chain"
	"harbor/light"
)

// A bad sector can take both heads of a frame, and so hide where the next begins. In a file that is set aside, the scan then
// searches for one. What it finds may be part of a transaction that was made to look like a frame, so every block from there on
// must prove itself as a peer's would.

// nextHead returns the offset of the first intact head from some offset on, or size.
func nextHead(file io.ReaderAt, offset, size uint64) uint64 {
	var sector []byte
	for offset < size {
		// A read that starts in a bad sector gives nothing of the next.
		end := min(offset-offset%sectorBytes+sectorBytes, size)
		sector, _ = readBytes(file, sector, extent{offset, end - offset})
		for i, first := range sector {
			if at := offset + uint64(i); first == frameMagic[0] {
				if _, f, err := readHead(file, at); err == nil && f.end() <= size {
					return at
				}
			}
		}
		offset = end
	}
	return size
}

// foundRecord returns a block that a search has found in worn, if the validators of the nearest block below vouch for it.
func (s *Store) foundRecord(worn *catalog, height uint64) (*Record, error) {
	s.mutex.Lock()
	below, _, err := s.atOrBelow(height - 1)
	s.mutex.Unlock()
	if err != nil {
		return nil, ErrAbsent
	}
	trusted, errHeader := s.Header(below)
	known, errSigners := s.Signers(below)
	if errHeader != nil || errSigners != nil {
		return nil, ErrAbsent
	}
	record, err := read(worn, worn.entryOf, height, nil, func(r *reading) (*Record, error) {
		// A segment's first sector has the set that all its blocks may share.
		if r.set.Hash == known.Hash() {
			return r.recordOf(known, nil)
		}
		return r.record()
	})
	if err != nil {
		return nil, err
	}
	noSteps := func(uint64) (*chain.CertifiedHeader, *chain.Set, error) { return nil, nil, errors.ErrUnsupported }
	if header := &record.Header; chain.HashBody(record.Body) != header.Body || !header.CommitsTo(record.Results) ||
		record.Verify(trusted.Header.Domain, record.Signers) != nil ||
		header.Signers != known.Hash() && light.Reach(header.Domain, below, known, &record.CertifiedHeader, record.Signers, noSteps) != nil {
		return nil, ErrAbsent
	}
	return record, nil
}
