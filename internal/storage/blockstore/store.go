// Package blockstore is a ledger's durable record: its final blocks, with their certificates,
// results and validator sets.
//
// Each run of heights has a segment, a file of checksummed frames that only grows. Blocks may come
// to it in any order, and a block that is stored again replaces a damaged one. A segment that holds
// all its heights gets an index and is renamed as sealed, so Open reads only the few that are not.
//
// The next block may enter its segment before it is final, so that it is written once: see candidate.go.
//
// Every read is checked. A block that fails the check counts as absent from then on, and Missing
// names it until Fill brings it back: damage and the gap below a snapshot are mended the same way.
//
// The package has no goroutine and no clock, and keeps no file open between calls. docs/storage.md
// specifies the bytes.
package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

var (
	// ErrAbsent says that the store has no such block, or that no block holds a transaction.
	ErrAbsent = errors.New("not in the block store")
	// ErrIncomplete says that a transaction was not found, but may be in a block that is not held.
	ErrIncomplete = errors.New("this node lacks some of the blocks that could hold the transaction")
	// ErrClosed is the error of every read and write after Close.
	ErrClosed = errors.New("the block store is closed")
)

// A Record is a final block with all that proves it. The store and its callers share records, so
// nobody changes one.
type Record struct {
	chain.CertifiedHeader
	Body []byte
	// Results holds an encoded chain.Result for each transaction, and last the block's own.
	Results [][]byte
	Signers *chain.Set
}

// Options may all be left zero.
type Options struct {
	// SegmentBlocks is the number of heights in a file. It cannot change once a store has blocks.
	SegmentBlocks uint64
	// PieceBytes is the least that WriteAhead writes, and StageFrom the least that Stage takes.
	PieceBytes, StageFrom int
	// BookmarkBytes is how much the log grows from one bookmark to the next.
	BookmarkBytes uint64
	// Unprune forgets that blocks were pruned, so that they count as missing.
	Unprune bool
	// Salvage lets the store open though an open segment has a bad sector. Whoever has signed those blocks must remember that elsewhere.
	Salvage *disk.Salvage
}

// The sizes of a segment and of the caches.
const (
	// defaultSegmentBlocks weighs the bytes that Open reads against the number of files.
	defaultSegmentBlocks = 512
	defaultPieceBytes    = 16 << 10
	// defaultStageFrom is over an idle block of 150 validators, to which a second frame would add 5% for good.
	defaultStageFrom = 16 << 10
	cachedRecords    = 4
	cachedUnpacked   = 4
	cachedIndexes    = 16
	// cachedFingerprints covers twice chain.MaxTxLifetime at a turn a second, however many blocks a turn has. The
	// bytes cover it once when every turn is full.
	cachedFingerprints     = 256 * chain.MostGapsPerTurn
	cachedFingerprintBytes = 128 * chain.MaxBlockTxs * fingerprintBytes
)

// A Store holds blocks. Writers take turns, and readers do not wait for a block's flush. The Store itself only
// opens the folder, and each part has one other job. Locks are taken in the order turn, thinning, mutex.
type Store struct {
	*catalog
	finder
	ancestry
	sweeper
	writer
	salvage  *disk.Salvage
	salvaged []Candidate
	// heldBack lists the blocks past a bad sector that wait until the node has got as far.
	heldBack []uint64
	// bookmark is the one that Open found, or nil.
	bookmark *bookmark
}

// Open opens the store in a folder, whose other files it leaves alone. It settles and reads the
// segments that are not sealed, from any bookmark on, so that what it then says of them is durable.
func Open(fs disk.FS, options Options) (*Store, error) {
	c := &catalog{fs: fs, segmentBlocks: cmp.Or(options.SegmentBlocks, defaultSegmentBlocks), floor: 1}
	s := &Store{catalog: c, ancestry: ancestry{catalog: c}, salvage: options.Salvage}
	s.finder.open(c)
	s.sweeper = sweeper{catalog: c, ancestry: &s.ancestry}
	s.writer = writer{catalog: c, reserve: s.sweeper.reserve, pieceBytes: cmp.Or(options.PieceBytes, defaultPieceBytes), stageFrom: cmp.Or(options.StageFrom, defaultStageFrom)}
	s.bookmarks.everyBytes = cmp.Or(options.BookmarkBytes, defaultBookmarkBytes)
	err := s.recover(options.Unprune)
	if err == nil {
		err = s.takeBack(0)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open the block store: %w", err)
	}
	return s, nil
}

func (s *Store) recover(unprune bool) error {
	if err := s.listFiles(); err != nil {
		return err
	}
	if unprune && s.floorName != "" {
		return s.recoverWithoutFloor()
	}
	return s.recoverSegments()
}

// listFiles learns the segments and the floor from the names in the folder.
func (s *Store) listFiles() error {
	names, err := s.fs.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == bookmarkName {
			s.bookmark = readBookmark(s.fs)
		}
		if floor, ok := parseFloorName(name); ok {
			s.floor, s.floorName = floor, name
		}
		if r, ok := parseRunName(name); ok {
			s.addRun(r)
		}
		seg := cmp.Or(parseSegmentName(name), parseThinName(name))
		if seg == nil {
			continue
		}
		if fitting := s.newSegment(seg.first); fitting.first != seg.first || fitting.last != seg.last {
			return fmt.Errorf("%s is not a segment of %d blocks", name, s.segmentBlocks)
		}
		if seg.thin {
			s.addThin(seg)
			continue
		}
		// Restoring a backup over a folder can leave a segment under both names. The sealed one
		// sorts last, and is whole.
		if count := len(s.segments); count > 0 && s.segments[count-1].first == seg.first {
			if err := s.fs.Remove(s.segments[count-1].name()); err != nil {
				return err
			}
			s.segments = s.segments[:count-1]
		}
		s.segments = append(s.segments, seg)
	}
	return nil
}

func (s *Store) recoverSegments() error {
	for _, seg := range slices.Clone(s.segments) {
		if seg.sealed || seg.last < s.floor {
			continue
		}
		if err := s.recoverSegment(seg); err != nil {
			if err := s.setAside(seg, err); err != nil {
				return err
			}
		}
	}
	if err := s.dropStaleBookmark(); err != nil {
		return err
	}
	if err := s.findLast(); err != nil || s.last > 0 || s.floorName == "" {
		return err
	}
	// Nothing above the floor is left, so the store has to go on from below it.
	return s.recoverWithoutFloor()
}

func (s *Store) recoverWithoutFloor() error {
	if err := s.fs.Remove(s.floorName); err != nil {
		return err
	}
	s.floor, s.floorName = 1, ""
	return s.recoverSegments()
}

func (s *Store) recoverSegment(seg *segment) error {
	if err := s.withFile(seg, func(file disk.File) error { return seg.recover(file, s.bookmark) }); err != nil {
		return err
	}
	if seg.staged.frame.exists() {
		s.staged = seg.staged
	}
	if !seg.index.isComplete() {
		return nil
	}
	// A full disk must not keep the node from starting, and so from pruning. A later start seals it.
	if err := s.seal(seg); !disk.IsFull(err) {
		return err
	}
	return nil
}
