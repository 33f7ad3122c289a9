package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"harbor/internal/storage/disk"
)

// maxHeight is the highest that a file's name has room for: 30,000 years of blocks.
const maxHeight = 999_999_000_000

// A segment is the file of the heights from first to last. The catalog's mutex guards it.
type segment struct {
	first, last uint64
	// sealed says that the file held all its heights when it got its index.
	sealed bool
	// thin says that it has only headers and sets. It counts as sealed.
	thin bool
	// whole says that a thin segment was last seen to lack no certified header.
	whole bool
	// index is nil only if the segment is sealed and not known to be damaged.
	index *index
	// suspects lists the frames that reads have found damaged since the last write.
	suspects []suspect
	// hasLost says that there has been one in this process.
	hasLost bool
	// isBookmarked says that Open has gone by a bookmark.
	isBookmarked bool
	// staged is the newest candidate that a scan found.
	staged staged
	// misread says that the disk has failed a read, so the file may hold more than the index shows. It needs no mutex.
	misread atomic.Bool
	// partlyScanned says that the index comes from a scan of the sealed file, after such a failure.
	partlyScanned bool
	// copies counts the times that a copy has taken the place of the file.
	copies int
	// isAside says that the file has been set aside, and searchedFrom is where its scan first had to search for a frame.
	isAside      bool
	searchedFrom uint64
	// putOff says that the present run of sweeps has had to leave it.
	putOff bool
}

// A watchedFile tells its segment of the reads that fail.
type watchedFile struct {
	disk.File
	of *segment
}

func (f watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	read, err := f.File.ReadAt(into, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		f.of.misread.Store(true)
	}
	return read, err
}

type suspect struct {
	kind  byte
	frame frame
}

func (seg *segment) emptyIndex() *index { return &index{Blocks: make([]entry, seg.last-seg.first+1)} }

func (seg *segment) name() string {
	if seg.thin {
		return fmt.Sprintf(thinFormat, seg.first, seg.last)
	}
	return segmentName(seg.first, seg.last, seg.sealed)
}

func segmentName(first, last uint64, sealed bool) string {
	state := "open"
	if sealed {
		state = "sealed"
	}
	return fmt.Sprintf("blocks-%012d-%012d.%s", first, last, state)
}

// parseSegmentName returns nil for the name of any other file.
func parseSegmentName(name string) *segment {
	heights, state, _ := strings.Cut(strings.TrimPrefix(name, "blocks-"), ".")
	firstText, lastText, _ := strings.Cut(heights, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	seg := &segment{first: first, last: last, sealed: state == "sealed"}
	if firstErr != nil || lastErr != nil || first == 0 || seg.name() != name {
		return nil
	}
	return seg
}

// newSegment returns the segment that a height belongs in.
func (c *catalog) newSegment(height uint64) *segment {
	first := height - (height-1)%c.segmentBlocks
	return &segment{first: first, last: first + c.segmentBlocks - 1}
}

// search returns the place that a height's segment has in the list, or would have.
func (c *catalog) search(height uint64) (place int, found bool) { return searchIn(c.segments, height) }

func searchIn(segments []*segment, height uint64) (place int, found bool) {
	place, _ = slices.BinarySearchFunc(segments, height, func(seg *segment, height uint64) int {
		return cmp.Compare(seg.last, height)
	})
	return place, place < len(segments) && segments[place].first <= height
}

// segmentFor returns the segment of a height with its index in memory, and lists one if there is none.
func (c *catalog) segmentFor(height uint64) (*segment, error) {
	place, found := c.search(height)
	if !found {
		seg := c.newSegment(height)
		seg.index = seg.emptyIndex()
		c.segments = slices.Insert(c.segments, place, seg)
	}
	seg := c.segments[place]
	_, err := c.indexOf(seg)
	return seg, err
}

// withFile is for the writer, and for callers that hold the mutex: nobody else knows the file's name.
func (c *catalog) withFile(seg *segment, use func(disk.File) error) error {
	file, err := c.fs.Open(seg.name())
	if err == nil {
		err = errors.Join(use(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", seg.name(), err)
	}
	return nil
}

// indexOf returns a segment's index, from memory, from the end of its file, or else by a scan.
func (c *catalog) indexOf(seg *segment) (*index, error) {
	if seg.index == nil {
		if err := c.withFile(seg, seg.load); err != nil {
			return nil, err
		}
		if seg.sealed && !seg.index.isComplete() {
			c.findHole()
		}
		if seg.partlyScanned && !seg.thin {
			c.noteDoubt(doubt{segment: seg})
		}
	}
	if seg.sealed {
		c.touch(seg)
	}
	return seg.index, nil
}

func (seg *segment) load(file disk.File) error {
	file = watchedFile{file, seg}
	size, err := file.Size()
	if err != nil {
		return err
	}
	blocks := seg.last - seg.first + 1
	seg.partlyScanned = false
	if seg.sealed {
		if seg.index, err = readIndex(badSectorsAsDamage{file}, uint64(size), blocks); !errors.Is(err, errDamaged) {
			return err
		}
		if err := checkReadable(file); err != nil {
			return err
		}
		file = badSectorsAsDamage{file}
	}
	err = seg.scan(file, uint64(size), seg.emptyIndex())
	seg.partlyScanned = seg.sealed && seg.misread.Load()
	return err
}

// checkReadable fails if a file cannot be read at its ends, nor at seven places between. That is no sector's fault, and
// may pass, so nothing is to be taken for lost.
func checkReadable(file disk.File) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	for eighths := range int64(9) {
		if _, err = file.ReadAt(make([]byte, 1), max(size-1, 0)*eighths/8); !disk.IsUnreadable(err) {
			return nil
		}
	}
	return err
}

// badSectorsAsDamage lets a sealed segment be scanned and mended, where one bad sector would hide all its blocks.
// An open one is set aside instead: see salvage.go.
type badSectorsAsDamage struct{ disk.File }

func (f badSectorsAsDamage) ReadAt(into []byte, offset int64) (int, error) {
	read, err := f.File.ReadAt(into, offset)
	if disk.IsUnreadable(err) {
		err = errDamaged
	}
	return read, err
}

// rereadDamaged has a sealed segment's damage looked at again, since a read that failed once may not fail now.
func (c *catalog) rereadDamaged(seg *segment) {
	if seg.sealed && seg.index != nil && !seg.index.isComplete() {
		seg.index, c.loaded = nil, slices.DeleteFunc(c.loaded, func(other *segment) bool { return other == seg })
	}
	if seg.index == nil || seg.index.isComplete() {
		seg.misread.Store(false)
	}
}

// touch notes the use of a sealed segment's index, and drops the least recently used. One that
// records damage stays in memory until the repair.
func (c *catalog) touch(seg *segment) {
	if count := len(c.loaded); count > 0 && c.loaded[count-1] == seg {
		return
	}
	c.loaded = append(slices.DeleteFunc(c.loaded, func(other *segment) bool { return other == seg }), seg)
	if len(c.loaded) > cachedIndexes {
		if oldest := c.loaded[0]; oldest.thin || oldest.sealed && oldest.index.isComplete() {
			oldest.index = nil
		}
		c.loaded = slices.Delete(c.loaded, 0, 1)
	}
}

// atOrBelow returns the highest block up to height that is there, or height 0.
func (c *catalog) atOrBelow(height uint64) (uint64, entry, error) {
	place, found := c.search(height)
	if found {
		place++
	}
	for _, seg := range slices.Backward(c.segments[:place]) {
		if seg.last < c.floor {
			break
		}
		x, err := c.indexOf(seg)
		if err != nil {
			return 0, entry{}, err
		}
		for at := min(height, seg.last); at >= max(seg.first, c.floor); at-- {
			if e := x.Blocks[at-seg.first]; e.Frame.exists() {
				return at, e, nil
			}
		}
	}
	return 0, entry{}, nil
}

// findHole sets hole. It reads no file.
func (c *catalog) findHole() {
	height := c.last
	for _, seg := range slices.Backward(c.segments) {
		if height > seg.last {
			break
		}
		for seg.index != nil && height >= seg.first && seg.index.holds(seg.index.Blocks[height-seg.first]) {
			height--
		}
		if seg.index == nil {
			height = min(height, seg.first-1)
		}
	}
	c.hole = max(height, c.floor-1)
}
