package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"harbor/codec"
	"harbor/internal/storage/disk"
)

// A pruned segment may go only once its thin form is durable, and a full disk has no room for that. So the store
// owns the room in advance: a file as large as any thin form, which becomes the first thin segment. The pruned
// segment's file then becomes the reserve, so no other program gets a chance to take the room.
const reserveName = "pruned.reserve"

// mostSurplus is how many times the newest segment's need the reserve may be, for older ones of a larger set.
const mostSurplus = 16

// thinBytes is about what a segment's thin form takes. Its sets may rest on other bases, hence the margin.
func thinBytes(x *index) int64 {
	size := uint64(len(codec.Encode(x)) + 2*headBytes + disk.ChecksumBytes + pointerBytes)
	for _, e := range x.Blocks {
		size += e.Frame.part(partHeader).end() - e.Frame.Offset
	}
	for _, set := range x.Sets {
		size += set.Frame.end() - set.Frame.Offset
	}
	return int64(size + size/8)
}

// reserve makes the reserve at least so large, as far as the disk allows. It does not wait for a Sweep,
// since the next segment that is sealed asks again.
func (s *sweeper) reserve(least int64) error {
	if !s.thinning.TryLock() {
		return nil
	}
	defer s.thinning.Unlock()
	return s.withReserve(func(file disk.File, size int64) error {
		// A crash can leave a whole segment under this name.
		if size > mostSurplus*least {
			return file.Truncate(least)
		}
		return grow(file, size, least)
	})
}

func grow(file disk.File, size, least int64) error {
	if size >= least {
		return nil
	}
	// Zeros would take no room on a file system that compresses.
	filler, seed := make([]byte, least-size), [32]byte{}
	binary.BigEndian.PutUint64(seed[:], uint64(size))
	_, _ = rand.NewChaCha8(seed).Read(filler)
	if _, err := file.WriteAt(filler, size); !disk.IsFull(err) {
		return err
	}
	return nil
}

func (s *sweeper) withReserve(use func(file disk.File, size int64) error) error {
	file, err := s.fs.Open(reserveName)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = use(file, size)
	}
	// Nothing in the reserve is needed, and only an empty file is sure to be rid of a bad sector.
	if disk.IsUnreadable(err) {
		if err = file.Truncate(0); err == nil {
			err = use(file, 0)
		}
	}
	return errors.Join(err, file.Close())
}

// thinInReserve replaces a segment by its thin form without asking the disk for room. If the reserve is too
// small it fails, and the segment stays.
func (s *sweeper) thinInReserve(seg *segment, thinned []byte) error {
	thin, reserved := seg.thinForm(), int64(len(thinned))
	// A crash may have come between the two renames.
	if !s.holdsFile(thin, thinned) {
		err := s.withReserve(func(file disk.File, size int64) error {
			reserved = max(reserved, size)
			err := overwrite(file, thinned)
			// A copy-on-write file system wants new room even for old bytes, so there the reserve must be freed first.
			if disk.IsFull(err) && size >= int64(len(thinned)) {
				if err = disk.CutTo(file, 0); err == nil {
					err = overwrite(file, thinned)
				}
			}
			return err
		})
		if err == nil {
			err = s.fs.Rename(reserveName, thin.name())
		}
		if err != nil {
			return err
		}
	}
	s.listThin(thin)
	s.unlist(&s.segments, seg)
	if err := s.fs.Rename(seg.name(), reserveName); err != nil {
		return err
	}
	return s.withReserve(func(file disk.File, size int64) error {
		if size > reserved {
			return file.Truncate(reserved)
		}
		return grow(file, size, reserved)
	})
}

func overwrite(file disk.File, content []byte) error {
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	return errors.Join(file.Truncate(int64(len(content))), file.Sync())
}

// holdsFile reports whether a thin segment is listed, and has just these bytes.
func (s *sweeper) holdsFile(thin *segment, want []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, listed := searchIn(s.thin, thin.first); !listed {
		return false
	}
	got := make([]byte, len(want))
	return s.withFile(thin, func(file disk.File) error {
		_, err := file.ReadAt(got, 0)
		return err
	}) == nil && bytes.Equal(got, want)
}
