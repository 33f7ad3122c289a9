package blockstore

import (
	"errors"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// A catalog knows which blocks lie in which files, and reads them. Every other part of a Store rests on it.
type catalog struct {
	fs            disk.FS
	segmentBlocks uint64
	set           atomic.Pointer[decodedSet]
	unpacked      [cachedUnpacked]atomic.Pointer[unpackedBlock]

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
	// floor is the lowest height that is not pruned.
	floor uint64
	// hole is the highest height up to last that is not held, or floor−1.
	hole uint64
	// gap is what MissingAncestor found, until that may have changed.
	gap     *gap
	records [cachedRecords]*Record
	closed  bool
	// doubts wait for Reread. hasDoubts needs no mutex.
	doubts    []doubt
	hasDoubts atomic.Bool
}

// Last returns the highest height that has been stored, or 0.
func (c *catalog) Last() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.last
}

// First returns the start of the unbroken run of blocks that ends at Last, or 0 for an empty store.
// It is Last+1 while the last block itself awaits repair.
func (c *catalog) First() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last == 0 {
		return 0
	}
	return c.hole + 1
}

// Missing returns the highest height up to Last that is absent or damaged but not pruned, and the
// hash that its block must have.
func (c *catalog) Missing() (height uint64, hash chain.Hash, ok bool) {
	// Reading the successor may reveal more damage. The hole then moves up, but not past Last.
	for tried := uint64(0); ; tried = height {
		c.mutex.Lock()
		height, hash = c.hole, c.lastHash
		isPruned, isLast := height < c.floor, height == c.last
		c.mutex.Unlock()
		switch {
		case isPruned || height == tried:
			return 0, chain.Hash{}, false
		case isLast:
			return height, hash, true
		}
		if successor, err := c.Header(height + 1); err == nil {
			return height, successor.Header.Parent, true
		}
	}
}

// findLast takes the highest block whose header is intact. The loop ends since a read that fails
// forgets its block.
func (c *catalog) findLast() (err error) {
	defer c.findHole()
	for {
		if c.last, _, err = c.atOrBelow(maxHeight); err != nil || c.last == 0 {
			return err
		}
		last, err := c.Header(c.last)
		if err == nil {
			c.lastHash = last.Header.Hash()
		}
		if !errors.Is(err, ErrAbsent) {
			return err
		}
	}
}

// IsPruned reports whether a block is gone for good. Any other that is absent will be fetched.
func (c *catalog) IsPruned(height uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return height < c.floor
}

// OlderThan returns the highest height up to top below which every block is known to be older than a time, or 0 if
// none that is held is. It reads only indexes. A gap does not hide the blocks below it.
func (c *catalog) OlderThan(time chain.Time, top uint64) (below uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Times rise with height, so this holds from some height on.
	mayBeRecent := func(height int) bool {
		held, e, err := c.atOrBelow(uint64(height))
		return err != nil || held > 0 && e.Time >= time
	}
	if old, _, err := c.atOrBelow(uint64(max(sort.Search(int(top), mayBeRecent), 1) - 1)); err == nil && old > 0 {
		return old + 1
	}
	return 0
}

// stopOn makes a failure final: after it nobody knows what the disk holds, until Open reads it.
func (c *catalog) stopOn(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.failed = fmt.Errorf("cannot write to the block store: %w; free some space or repair the disk, then start again", err)
	}
	return c.failed
}

func (c *catalog) failure() error { return c.stopOn(nil) }

// Close ends the store. Blocks that Fill stored may be lost in a later crash, and are then Missing again.
func (c *catalog) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed, c.failed = true, ErrClosed
	return nil
}
