package largestate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// Tools, such as the one that makes a first state, need a state of any size for a while. A large one gets pages in the
// system's temporary folder, in files that soon have no name. So they go with the tree's Close, or with the process.

const (
	// scratchFromBytes is the size from which a tool's state is large: about a million balances.
	scratchFromBytes  = 32 << 20
	scratchCacheBytes = 64 << 20
)

// A Source calls add with each entry of a state, in order of key.
type Source func(add func(key, value []byte)) error

// EntriesOf is the Source of a state that is at hand.
func EntriesOf(version *state.Version) Source {
	return func(add func(key, value []byte)) error {
		return version.Catch(func() error {
			for key, value := range version.Entries {
				add(key, value)
			}
			return nil
		})
	}
}

// EntriesIn is the Source of a snapshot's file. It fails unless they have the root that the file claims.
func EntriesIn(path string) Source {
	return func(add func(key, value []byte)) error {
		_, err := disk.Read(path, func(source io.ReaderAt, size int64) (*snapshot.File, error) {
			file, err := snapshot.Open(source, size)
			if err != nil {
				return nil, err
			}
			return file, file.Verify(add)
		})
		return err
	}
}

// Scratch returns a tool's tree, which can be changed but not saved.
func Scratch(source Source) (*state.Tree, error) { return scratch(source, scratchFromBytes) }

func scratch(source Source, fromBytes int) (_ *state.Tree, err error) {
	s := spill{small: state.NewBuilder(), roomBytes: fromBytes}
	defer func() { err = errors.Join(err, s.close()) }()
	var refused error
	err = source(func(key, value []byte) {
		if refused == nil {
			refused = s.add(key, value)
		}
	})
	if err = cmp.Or(err, refused); err != nil {
		return nil, err
	}
	return s.tree()
}

// A spill gathers entries in memory, and moves them to pages once they outgrow their room.
type spill struct {
	small     *state.Builder
	roomBytes int

	path  string
	dir   *disk.Dir
	large *state.Importer
}

func (s *spill) add(key, value []byte) error {
	if s.large != nil {
		return blameFolder(s.large.Add(key, value))
	}
	s.roomBytes -= len(key) + len(value)
	if err := s.small.Add(key, value); err != nil || s.roomBytes > 0 {
		return err
	}
	return blameFolder(s.moveToDisk())
}

func blameFolder(err error) error {
	if _, isOfFile := errors.AsType[*fs.PathError](err); isOfFile {
		return fmt.Errorf("%w: %w; its temporary folder, which TMPDIR names, must be writable and have room for it", ErrNotStored, err)
	}
	return err
}

func (s *spill) moveToDisk() (err error) {
	if s.path, err = os.MkdirTemp("", "harbor-state-"); err != nil {
		return err
	}
	if s.dir, err = disk.OpenDir(s.path); err != nil {
		return err
	}
	s.large = state.NewImporter(s.dir)
	for key, value := range s.small.Tree().Pin().Entries {
		err = cmp.Or(err, s.large.Add(key, value))
	}
	return err
}

func (s *spill) tree() (*state.Tree, error) {
	if s.large == nil {
		return s.small.Tree(), nil
	}
	if err := s.large.Commit(s.large.Root(), nil); err != nil {
		return nil, blameFolder(err)
	}
	tree, _, err := state.Open(s.dir, state.Limits{CacheBytes: scratchCacheBytes})
	return tree, err
}

func (s *spill) close() (err error) {
	if s.dir != nil {
		s.large.Abandon()
		err = s.dir.Close()
	}
	return errors.Join(err, os.RemoveAll(s.path))
}
