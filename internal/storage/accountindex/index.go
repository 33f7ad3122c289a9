// Package accountindex says which blocks name an account, so that its history needs no pass over the whole
// log. It holds nothing that cannot be made again from the blocks.
//
// The newest blocks' postings are in memory. Older ones are in sorted files, each for a span of heights. Files
// are merged as they grow in number, up to a size that bounds the work of a merge, and of making a damaged file again.
package accountindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/chain"
	"harbor/codec"
)

// A posting is the start of an address, then a height. Two accounts that start alike only cost a reader some blocks.
type posting [prefixBytes + heightBytes]byte

const prefixBytes, heightBytes = 8, 5

func postingOf(account chain.Address, height uint64) (p posting) {
	copy(p[:prefixBytes], account[:])
	p[prefixBytes] = byte(height >> 32)
	binary.BigEndian.PutUint32(p[prefixBytes+1:], uint32(height))
	return p
}

func (p posting) height() uint64 {
	return uint64(p[prefixBytes])<<32 | uint64(binary.BigEndian.Uint32(p[prefixBytes+1:]))
}

func (p posting) isOf(account chain.Address) bool {
	return bytes.Equal(p[:prefixBytes], account[:prefixBytes])
}

func compare(a, b posting) int { return bytes.Compare(a[:], b[:]) }

const (
	// The postings in memory are written out at either limit, so a restart reads few blocks again.
	mostRecentPostings, mostRecentBlocks = 1 << 19, 1024
	// mergedAtOnce files of one level become one of the next.
	mergedAtOnce = 8
	// A file of topLevel has at most about 3.5 GB, which is 18 hours of 2,000 payments a second.
	topLevel = 3
)

// An Index covers the blocks from the first. One goroutine adds to it, and any may read.
type Index struct {
	dir string

	mutex sync.RWMutex
	runs  []*run
	// recent is of the heights after the last run's, up to through, in their order.
	recent  []posting
	through uint64
	// later has the sound files beyond one that was damaged. They join runs once the gap is filled.
	later []*run

	// damaged holds the first damage that was found since the last repair.
	damaged atomic.Pointer[damage]
	alarm   chan struct{}
}

// Open opens or starts the index in a folder. It drops whatever a crash has left over or cut off.
func Open(dir string) (*Index, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	// A merged file comes before those that it replaces.
	spans := make([]span, len(files))
	for i, file := range files {
		spans[i] = spanOf(file.Name())
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
	x := &Index{dir: dir, alarm: make(chan struct{}, 1)}
	var covered uint64
	for _, s := range spans {
		if s.first <= covered {
			continue
		}
		// A file that does not open is made again.
		if r, err := openRun(dir, s); err == nil {
			x.later, covered = append(x.later, r), s.last
		}
	}
	for _, file := range files {
		if !slices.ContainsFunc(x.later, func(r *run) bool { return r.name() == file.Name() }) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())))
		}
	}
	if err != nil {
		return nil, errors.Join(err, x.Close())
	}
	x.joinLater()
	return x, nil
}

func (x *Index) isGapFilled() bool { return len(x.later) > 0 && x.later[0].first == x.through+1 }

// joinLater needs the recent postings to have been written out.
func (x *Index) joinLater() {
	for x.isGapFilled() {
		x.runs, x.through, x.later = append(x.runs, x.later[0]), x.later[0].last, x.later[1:]
	}
}

// Through returns the last height that the index covers.
func (x *Index) Through() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.through
}

// Add takes the encoded results of the block after Through. It may be called again after an error.
// Where a gap ends, Through leaps ahead.
func (x *Index) Add(results [][]byte) error {
	height := x.through + 1
	if err := x.tidy(); err != nil {
		return fmt.Errorf("the index cannot be written: %w", err)
	}
	if x.through >= height {
		return nil
	}
	var postings []posting
	for _, encoded := range results {
		result, err := codec.DecodeShared[chain.Result](encoded)
		if err != nil {
			return err
		}
		for _, event := range result.Events {
			postings = append(postings, postingOf(event.From, x.through+1), postingOf(event.To, x.through+1))
		}
	}
	slices.SortFunc(postings, compare)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.recent, x.through = append(x.recent, slices.Compact(postings)...), x.through+1
	return nil
}

// tidy writes out the recent postings if they are many, and merges what is due.
func (x *Index) tidy() error {
	s := span{first: 1, last: x.through}
	if len(x.runs) > 0 {
		s.first = x.runs[len(x.runs)-1].last + 1
	}
	if len(x.recent) >= mostRecentPostings || s.last+1-s.first >= mostRecentBlocks || x.isGapFilled() {
		written, err := writeRun(x.dir, s, slices.SortedFunc(slices.Values(x.recent), compare))
		if err != nil {
			return err
		}
		x.mutex.Lock()
		x.runs, x.recent = append(x.runs, written), x.recent[:0]
		x.joinLater()
		x.mutex.Unlock()
	}
	for at := len(x.runs) - mergedAtOnce; at >= 0 && isMergeable(x.runs[at:]); at = len(x.runs) - mergedAtOnce {
		old := slices.Clone(x.runs[at:])
		merged, err := mergeRuns(x.dir, old)
		if err != nil {
			return x.noted(err)
		}
		x.mutex.Lock()
		x.runs = append(x.runs[:at], merged)
		x.mutex.Unlock()
		if err := remove(old); err != nil {
			return err
		}
	}
	return nil
}

func isMergeable(runs []*run) bool {
	return runs[0].level < topLevel && !slices.ContainsFunc(runs, func(r *run) bool { return r.level != runs[0].level })
}

func remove(runs []*run) (err error) {
	for _, r := range runs {
		err = errors.Join(err, r.file.Close(), os.Remove(r.file.Name()))
	}
	return err
}

// noted returns an error as it is. If that is damage to a file in use, it asks for DropDamaged.
func (x *Index) noted(err error) error {
	if d := (*damage)(nil); errors.As(err, &d) && slices.Contains(x.runs, d.run) && x.damaged.CompareAndSwap(nil, d) {
		select {
		case x.alarm <- struct{}{}:
		default:
		}
	}
	return err
}

// Damaged wakes the goroutine that adds when DropDamaged has something to do.
func (x *Index) Damaged() <-chan struct{} { return x.alarm }

// DropDamaged takes Through back to before a file in which damage was found, and returns what was wrong with it.
// It returns nil if there is none. Only the goroutine that adds may call it.
func (x *Index) DropDamaged() error {
	d := x.damaged.Swap(nil)
	if d == nil {
		return nil
	}
	x.mutex.Lock()
	at := slices.Index(x.runs, d.run)
	if at < 0 {
		x.mutex.Unlock()
		return nil
	}
	x.later = slices.Concat(x.runs[at+1:], x.later)
	x.runs, x.recent, x.through = x.runs[:at], x.recent[:0], d.run.first-1
	x.mutex.Unlock()
	return errors.Join(d, remove([]*run{d.run}))
}

// Heights returns the blocks from a height on that may name an account, up to so many, and the last height that it searched.
func (x *Index) Heights(account chain.Address, from uint64, most int) (heights []uint64, searched uint64, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, r := range x.runs {
		if r.last >= from && len(heights) < most {
			if heights, err = r.appendHeights(heights, account, from, most); err != nil {
				return nil, 0, fmt.Errorf("the index cannot be read: %w", x.noted(err))
			}
		}
	}
	for _, p := range x.recent {
		if p.isOf(account) && p.height() >= from && len(heights) < most {
			heights = append(heights, p.height())
		}
	}
	if len(heights) == most {
		return heights, heights[most-1], nil
	}
	return heights, x.through, nil
}

// Close closes the files.
func (x *Index) Close() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, r := range slices.Concat(x.runs, x.later) {
		err = errors.Join(err, r.file.Close())
	}
	return err
}
