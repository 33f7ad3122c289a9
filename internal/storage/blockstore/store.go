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
	"sync"
	"sync/atomic"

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
	// cachedFingerprints covers twice chain.MaxTxLifetime at a block a second.
	cachedFingerprints = 256
)

// A Store holds blocks. Writers take turns, and readers do not wait for a block's flush.
type Store struct {
	fs                    disk.FS
	segmentBlocks         uint64
	pieceBytes, stageFrom int
	set                   atomic.Pointer[decodedSet]
	unpacked              [cachedUnpacked]atomic.Pointer[unpackedBlock]
	salvage               *disk.Salvage
	salvaged              []Candidate

	// writer is held by whoever adds to a segment, and guards what follows.
	writer sync.Mutex
	buffer []byte
	lender lender
	staged staged
	// drafted is the highest height at which pieces were written.
	drafted uint64
	// unsealed is a segment that Save has made whole.
	unsealed *segment

	// thinning is held by whoever writes thin segments or their reserve.
	thinning sync.Mutex

	mutex  sync.Mutex
	failed error
	// segments has an element for each file, in order of height.
	segments []*segment
	// thin is the same for what is left of pruned ones.
	thin []*segment
	// loaded lists the sealed segments whose index is in memory, the least recently used first.
	loaded []*segment
	last   uint64
	// lastHash lets Missing name the last block, which has no successor to vouch for it.
	lastHash chain.Hash
	// floor is the lowest height that is not pruned, and floorName the file that says so, if any.
	floor     uint64
	floorName string
	// horizon is the newest that Sweep was given.
	horizon uint64
	// hole is the highest height up to last that is not held, or floor−1.
	hole uint64
	// runs lists the files of kept headers, but for those whose last read the disk failed.
	runs, misreadRuns runList
	// gap is what MissingAncestor found, until that may have changed.
	gap          *gap
	records      [cachedRecords]*Record
	fingerprints [cachedFingerprints]blockFingerprints
	closed       bool
}

// Open opens the store in a folder, whose other files it leaves alone. It settles and reads the
// segments that are not sealed, so that what it then says of them is both durable and intact.
func Open(fs disk.FS, options Options) (*Store, error) {
	s := &Store{
		fs: fs, segmentBlocks: cmp.Or(options.SegmentBlocks, defaultSegmentBlocks), floor: 1, salvage: options.Salvage,
		pieceBytes: cmp.Or(options.PieceBytes, defaultPieceBytes), stageFrom: cmp.Or(options.StageFrom, defaultStageFrom),
	}
	err := s.recover(options.Unprune)
	if err == nil {
		err = s.takeBack()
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

// findLast takes the highest block whose header is intact. The loop ends since a read that fails
// forgets its block.
func (s *Store) findLast() (err error) {
	defer s.findHole()
	for {
		if s.last, _, err = s.atOrBelow(maxHeight); err != nil || s.last == 0 {
			return err
		}
		last, err := s.Header(s.last)
		if err == nil {
			s.lastHash = last.Header.Hash()
		}
		if !errors.Is(err, ErrAbsent) {
			return err
		}
	}
}

func (s *Store) recoverSegment(seg *segment) error {
	if err := s.withFile(seg, disk.Settle); err != nil {
		return err
	}
	if _, err := s.indexOf(seg); err != nil {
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

// Last returns the highest height that has been stored, or 0.
func (s *Store) Last() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.last
}

// First returns the start of the unbroken run of blocks that ends at Last, or 0 for an empty store.
// It is Last+1 while the last block itself awaits repair.
func (s *Store) First() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.last == 0 {
		return 0
	}
	return s.hole + 1
}

// Missing returns the highest height up to Last that is absent or damaged but not pruned, and the
// hash that its block must have.
func (s *Store) Missing() (height uint64, hash chain.Hash, ok bool) {
	// Reading the successor may reveal more damage. The hole then moves up, but not past Last.
	for tried := uint64(0); ; tried = height {
		s.mutex.Lock()
		height, hash = s.hole, s.lastHash
		isPruned, isLast := height < s.floor, height == s.last
		s.mutex.Unlock()
		switch {
		case isPruned || height == tried:
			return 0, chain.Hash{}, false
		case isLast:
			return height, hash, true
		}
		if successor, err := s.Header(height + 1); err == nil {
			return height, successor.Header.Parent, true
		}
	}
}

// Close ends the store. Blocks that Fill stored may be lost in a later crash, and are then Missing again.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed, s.failed = true, ErrClosed
	return nil
}
