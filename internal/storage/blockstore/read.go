package blockstore

import (
	"cmp"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// Header returns the certified header at a height. It does not read the body, and
// finds the headers of pruned blocks as far back as Sweep has kept them. So does Signers.
func (c *catalog) Header(height uint64) (*chain.CertifiedHeader, error) {
	return c.headerBy(c.certifiedEntryOf, height)
}

func (c *catalog) headerBy(find lookup, height uint64) (*chain.CertifiedHeader, error) {
	return read(c, find, height, func(r *Record) *chain.CertifiedHeader { return new(r.CertifiedHeader) }, (*reading).header)
}

// Signers returns the validator set that certified a height.
func (c *catalog) Signers(height uint64) (*chain.Set, error) {
	return read(c, c.certifiedEntryOf, height, func(r *Record) *chain.Set { return r.Signers }, (*reading).signers)
}

// Results returns the encoded results at a height.
func (c *catalog) Results(height uint64) ([][]byte, error) {
	return c.ResultsNaming(height, chain.Address{})
}

// ResultsNaming is Results, but may return nil, at a fraction of the cost, if no event of the block
// names an account. The zero address asks for the results in any case.
func (c *catalog) ResultsNaming(height uint64, account chain.Address) ([][]byte, error) {
	return read(c, c.entryOf, height, func(r *Record) [][]byte { return r.Results }, func(r *reading) ([][]byte, error) { return r.results(account) })
}

// Record returns all that is stored for a height.
func (c *catalog) Record(height uint64) (*Record, error) {
	return read(c, c.entryOf, height, func(r *Record) *Record { return r }, (*reading).record)
}

// A reading is one block's place, with its file open. It is used without the catalog's mutex.
type reading struct {
	catalog *catalog
	segment *segment
	height  uint64
	file    disk.File
	block   frame
	// at is where the contents lie, once that has been read.
	at  placement
	set storedSet
}

// A decodedSet is the set that was read last, which is most often the one that is wanted next.
type decodedSet struct {
	segment *segment
	frame   frame
	set     *chain.Set
}

// An unpackedBlock is kept since a receipt reads its block more than once, and the next is often of the same.
type unpackedBlock struct {
	height uint64
	contents
}

// A lookup finds the entry of a height, under the catalog's mutex.
type lookup func(height uint64) (*segment, *entry, error)

// read takes something of a block from its cached record, or else from its file.
func read[T any](c *catalog, find lookup, height uint64, cached func(*Record) T, stored func(*reading) (T, error)) (value T, err error) {
	record, r, err := c.locate(find, height)
	switch {
	case err != nil:
		return value, err
	case record != nil:
		return cached(record), nil
	}
	value, err = stored(r)
	return value, errors.Join(err, r.file.Close())
}

// locate returns a block's cached record, or else opens its file.
func (c *catalog) locate(find lookup, height uint64) (*Record, *reading, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return nil, nil, ErrClosed
	}
	seg, e, err := find(height)
	if err != nil {
		return nil, nil, err
	}
	if record := c.records[height%cachedRecords]; record != nil && record.Header.Height == height {
		return record, nil, nil
	}
	r, err := c.open(seg, e, height)
	return nil, r, err
}

func (c *catalog) open(seg *segment, e *entry, height uint64) (*reading, error) {
	file, err := c.fs.Open(seg.name())
	if err != nil {
		return nil, fmt.Errorf("cannot read block %d: %w", height, err)
	}
	return &reading{catalog: c, segment: seg, height: height, file: watchedFile{file, seg}, block: e.Frame, set: seg.index.Sets[e.Set]}, nil
}

// entryOf returns the entry of a block that is there, and its segment with the index in memory.
func (c *catalog) entryOf(height uint64) (*segment, *entry, error) {
	if height < c.floor {
		return c.entryIn(nil, height)
	}
	return c.entryIn(c.segments, height)
}

// entryIn is entryOf without the floor. A pruned block is there until its segment is deleted.
func (c *catalog) entryIn(segments []*segment, height uint64) (*segment, *entry, error) {
	if place, found := searchIn(segments, height); found {
		seg := segments[place]
		x, err := c.indexOf(seg)
		if err != nil {
			return nil, nil, fmt.Errorf("cannot read block %d: %w", height, err)
		}
		if e := &x.Blocks[height-seg.first]; e.Frame.exists() {
			return seg, e, nil
		}
	}
	return nil, nil, fmt.Errorf("block %d is %w", height, ErrAbsent)
}

// lose forgets a frame that could not be read, be it the block's or its set's, unless it has been
// replaced meanwhile. A sector that fails needs the same repair as one that lies.
func (r *reading) lose(lost frame, cause error) error {
	if err := checkReadable(r.file); err != nil {
		return fmt.Errorf("cannot read block %d: %w", r.height, err)
	}
	c := r.catalog
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.suspectPruned(r.segment, lost)
	if seg, e, err := c.entryOf(r.height); err == nil && lost.exists() {
		d := doubt{segment: seg, block: *e}
		switch set := &seg.index.Sets[e.Set]; lost {
		case e.Frame:
			d.height = r.height
			seg.forgetBlock(e, r.at)
		case set.Frame:
			d.set = lost
			seg.forgetSet(set)
		}
		if (d.height > 0 || d.set.exists()) && !errors.Is(cause, errDamaged) {
			c.noteDoubt(d)
		}
		c.findHole()
	}
	return fmt.Errorf("block %d is %w until it is fetched again: %w", r.height, ErrAbsent, cause)
}

func (r *reading) header() (*chain.CertifiedHeader, error) {
	header, err := readValue[chain.CertifiedHeader](r.file, r.block.part(partHeader))
	if err == nil && header.Header.Height != r.height {
		err = errDamaged
	}
	if err != nil {
		return nil, r.lose(r.block, err)
	}
	return header, nil
}

func (r *reading) signers() (*chain.Set, error) {
	if known := r.catalog.set.Load(); known != nil && known.segment == r.segment && known.frame == r.set.Frame {
		return known.set, nil
	}
	set, err := readSet(r.file, r.set.Frame)
	if err == nil && set.Hash() != r.set.Hash {
		err = errDamaged
	}
	if err != nil {
		return nil, r.lose(r.set.Frame, err)
	}
	r.catalog.set.Store(&decodedSet{r.segment, r.set.Frame, set})
	return set, nil
}

func (r *reading) fingerprints() (fingerprints []byte, err error) {
	if r.at, err = placementOf(r.file, r.block); err == nil {
		fingerprints, err = readPart(r.file, nil, r.at.Frame.part(partFingerprints))
	}
	if err != nil {
		return nil, r.lose(r.block, err)
	}
	return fingerprints, nil
}

func (r *reading) results(account chain.Address) ([][]byte, error) {
	if known, ok := r.unpackedBefore(); ok {
		return known.results, nil
	}
	results, named, err := r.resultsOrAccounts()
	if named == nil || !account.IsZero() && !named.mayName(account) {
		return results, err
	}
	unpacked, err := r.rest(nil, named)
	return unpacked.results, err
}

func (r *reading) contents() (contents, error) {
	if known, ok := r.unpackedBefore(); ok {
		return known, nil
	}
	results, named, err := r.resultsOrAccounts()
	if err != nil {
		return contents{}, err
	}
	return r.rest(results, named)
}

// resultsOrAccounts returns the results of a plain block, or the accounts of a packed one.
func (r *reading) resultsOrAccounts() (results [][]byte, named *accounts, err error) {
	if r.at, err = placementOf(r.file, r.block); err == nil {
		results, named, err = r.at.results(r.file)
	}
	if err != nil {
		return nil, nil, r.lose(r.block, err)
	}
	return results, named, nil
}

// rest returns a block's contents, given what resultsOrAccounts did.
func (r *reading) rest(results [][]byte, named *accounts) (contents, error) {
	header, err := r.header()
	if err != nil {
		return contents{}, err
	}
	whole, err := r.at.contents(r.file, &header.Header, results, named)
	if err != nil {
		return contents{}, r.lose(r.block, err)
	}
	if named != nil {
		r.catalog.unpacked[r.height%cachedUnpacked].Store(&unpackedBlock{r.height, whole})
	}
	return whole, nil
}

func (r *reading) unpackedBefore() (contents, bool) {
	if known := r.catalog.unpacked[r.height%cachedUnpacked].Load(); known != nil && known.height == r.height {
		return known.contents, true
	}
	return contents{}, false
}

func (r *reading) record() (*Record, error) { return r.recordOf(r.signers()) }

// recordOf reads every other part even if one fails, so that one repair mends all the damage.
func (r *reading) recordOf(signers *chain.Set, signersErr error) (*Record, error) {
	contents, contentsErr := r.contents()
	header, headerErr := r.header()
	if err := cmp.Or(signersErr, headerErr, contentsErr); err != nil {
		return nil, err
	}
	return &Record{CertifiedHeader: *header, Body: contents.body, Results: contents.results, Signers: signers}, nil
}
