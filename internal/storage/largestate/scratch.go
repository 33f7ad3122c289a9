package largestate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// A Source calls add with each entry of a state, in order of key.
type Source func(add func(key, value []byte)) error

// scratchCacheBytes holds about a million balances whole.
const scratchCacheBytes = 128 << 20

// Scratch returns a tree of any size for a tool, such as the one that makes a first state. Its pages lie in the
// system's temporary folder, in files that have no name any more. So they go with Close, or with the process.
// The tree can be changed, but not saved.
func Scratch(source Source) (_ *state.Tree, err error) {
	path, err := os.MkdirTemp("", "harbor-state-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(path)) }()
	dir, err := disk.OpenDir(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()

	importer := state.NewImporter(dir)
	defer importer.Abandon()
	var refused error
	err = source(func(key, value []byte) {
		if refused == nil {
			refused = importer.Add(key, value)
		}
	})
	if err = cmp.Or(err, refused); err != nil {
		return nil, err
	}
	if err := importer.Commit(importer.Root(), nil); err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a folder with room for the state", err)
	}
	tree, _, err := state.Open(dir, state.Limits{CacheBytes: scratchCacheBytes})
	return tree, err
}

// LoadScratch is Scratch for a snapshot, which it checks against the root that the file claims.
func LoadScratch(source io.ReaderAt, size int64) (*state.Tree, error) {
	file, err := snapshot.Open(source, size)
	if err != nil {
		return nil, err
	}
	return Scratch(file.Verify)
}
