package blockstore

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"harbor/codec"
	"harbor/internal/storage/disk"
)

// A start writes an open segment again and checks every byte. At 150,000 transactions a second that is up to 8 GB. A bookmark
// says how far the newest segment was flushed, and what it held by then. A start treats that much as it would a sealed
// segment, whose damage is found as it is read. Without a sound bookmark it only takes longer.

const (
	bookmarkName = "bookmark"
	// defaultBookmarkBytes is how much the log grows from one bookmark to the next. A start checks up to twice that.
	defaultBookmarkBytes = 16 << 20
	mostBookmarkBytes    = 1 << 20
	// endingBytes are a block's last checksum, and some of what that covers.
	endingBytes = 32
)

type bookmark struct {
	First uint64
	Index index
	// Ending is the last bytes before Index.End. They tell the file from any that has since taken its place.
	Ending []byte
}

// A bookmarker writes each bookmark only when the next is due. So a start always checks the newest blocks.
type bookmarker struct {
	everyBytes uint64
	next       *bookmark
}

// noteFlushed follows a batch that has flushed the newest block, and with it all of its segment.
func (w *writer) noteFlushed(seg *segment, b *batch) {
	due := w.bookmarks.next
	var from uint64
	if due != nil && due.First == seg.first {
		from = due.Index.End
	}
	if b.end() < from+w.bookmarks.everyBytes {
		return
	}
	w.mutex.Lock()
	// A block that a read has lost may be there after all, and the next start must look.
	if !seg.hasLost {
		w.bookmarks.next = &bookmark{seg.first, *seg.index.clone(), bytes.Clone(b.bytes[max(len(b.bytes)-endingBytes, 0):])}
	}
	isDue := from > 0 && !seg.hasLost
	w.mutex.Unlock()
	if isDue {
		// It needs no flush, and a failure costs only the next start's time.
		_ = due.write(w.fs)
	}
}

func (m *bookmark) write(fs disk.FS) error {
	file, err := fs.Open(bookmarkName)
	if err != nil {
		return err
	}
	data := codec.Encode(m)
	data = append(data, disk.Checksum(data, 0)...)
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Close())
}

// readBookmark returns an empty one, which fits no segment, unless the file is sound.
func readBookmark(fs disk.FS) *bookmark {
	file, err := fs.Open(bookmarkName)
	if err != nil {
		return new(bookmark)
	}
	summed, err := io.ReadAll(io.NewSectionReader(file, 0, mostBookmarkBytes))
	data, isIntact := disk.Checked(summed, 0)
	m := new(bookmark)
	if errors.Join(err, file.Close()) != nil || !isIntact || codec.DecodeInto(data, m) != nil {
		return new(bookmark)
	}
	return m
}

// dropStaleBookmark keeps one from fitting a later file by chance, whose same blocks may not have been flushed.
func (s *Store) dropStaleBookmark() error {
	if s.bookmark == nil || slices.ContainsFunc(s.segments, func(seg *segment) bool { return seg.isBookmarked }) {
		return nil
	}
	s.bookmark = nil
	return s.fs.Remove(bookmarkName)
}

// fits reports whether a bookmark, which may be nil, is of a segment's file.
func (m *bookmark) fits(seg *segment, file io.ReaderAt) bool {
	if m == nil || m.First != seg.first || !m.Index.isSound(seg.last-seg.first+1, m.Index.End) {
		return false
	}
	ending := make([]byte, len(m.Ending))
	read, _ := file.ReadAt(ending, int64(m.Index.End)-int64(len(ending)))
	return read > 0 && bytes.Equal(ending[:read], m.Ending)
}

// recover settles and scans an open segment, from a bookmark if that fits.
func (seg *segment) recover(file disk.File, m *bookmark) error {
	known := seg.emptyIndex()
	seg.isBookmarked = m.fits(seg, file)
	if seg.isBookmarked {
		known = m.Index.clone()
	}
	if err := disk.SettleFrom(file, int64(known.End)); err != nil {
		return err
	}
	size, err := file.Size()
	if err != nil {
		return err
	}
	return seg.scan(watchedFile{file, seg}, uint64(size), known)
}
