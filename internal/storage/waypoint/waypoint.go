// Package waypoint saves a busy ledger's state every few seconds, so that a restart has little to replay.
//
// At 150,000 transactions a second, recent ids are 19 twentieths of a snapshot. But they never change, and new ones sort
// after the old. So each is written once, to a file of ids, and a waypoint has only the rest of the state.
//
// Nothing here has a checksum, since a loaded state is compared with its block's root. Nothing is lost with these files
// but time. docs/storage.md specifies the bytes.
package waypoint

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

const (
	waypointPrefix, idsPrefix = "waypoint-", "ids-"
	unfinished                = waypointPrefix + "new"
)

func nameOf(prefix string, height uint64) string { return fmt.Sprintf("%s%012d", prefix, height) }

func isID(key []byte) bool { return bytes.HasPrefix(key, []byte(state.RecentIDsPrefix)) }

// A Store is the one waypoint of a folder, with its files of ids. It is for one goroutine at a time.
type Store struct {
	FS disk.FS
	// height is that of the waypoint which was last loaded or written, or 0. It rests on ids, which are in order.
	height uint64
	ids    []idsFile
}

type idsFile struct {
	name    string
	lastKey []byte
}

// heights lists those of one kind of file, in ascending order.
func (s *Store) heights(prefix string) (heights []uint64, err error) {
	names, err := s.FS.List()
	for _, name := range names {
		digits, isOfKind := strings.CutPrefix(name, prefix)
		if height, bad := strconv.ParseUint(digits, 10, 64); isOfKind && bad == nil {
			heights = append(heights, height)
		}
	}
	return heights, err
}

// Newest returns the height of the folder's waypoint, or 0.
func (s *Store) Newest() (uint64, error) {
	heights, err := s.heights(waypointPrefix)
	return slices.Max(append(heights, 0)), err
}

// Height returns that of the waypoint which this store has loaded or written, or 0.
func (s *Store) Height() uint64 { return s.height }

// Load returns the state of a height, which must have a root.
func (s *Store) Load(height uint64, root chain.Hash) (*state.Tree, error) {
	builder := state.NewBuilder()
	var ids []idsFile
	err := readEntries(s.FS, nameOf(waypointPrefix, height), func(key, value []byte) (err error) {
		if !isID(key) {
			return builder.Add(key, value)
		}
		ids, err = s.loadIDs(height, key, builder)
		return err
	})
	if err != nil {
		return nil, err
	}
	tree := builder.Tree()
	if tree.Root() != root {
		return nil, errors.New("its entries have another root than its block")
	}
	s.height, s.ids = height, ids
	return tree, nil
}

// loadIDs adds those from some key on, and returns the files that have any.
func (s *Store) loadIDs(height uint64, first []byte, builder *state.Builder) (used []idsFile, err error) {
	heights, err := s.heights(idsPrefix)
	for _, written := range heights {
		// A crash may have left a file whose waypoint was never finished.
		if err != nil || written > height {
			break
		}
		file := idsFile{name: nameOf(idsPrefix, written)}
		err = readEntries(s.FS, file.name, func(key, value []byte) error {
			if bytes.Compare(key, first) < 0 {
				return nil
			}
			file.lastKey = append(file.lastKey[:0], key...)
			return builder.Add(key, value)
		})
		if file.lastKey != nil {
			used = append(used, file)
		}
	}
	return used, err
}

// Write replaces the waypoint with a later state of the same ledger. pace wraps the writer of each file.
// After a failure the one before is still there.
func (s *Store) Write(height uint64, version *state.Version, pace func(io.Writer) io.Writer) error {
	// What is left of another waypoint would be taken for a part of this one.
	if err := s.removeUnused(); err != nil {
		return err
	}
	var saved, first []byte
	if len(s.ids) > 0 {
		saved = s.ids[len(s.ids)-1].lastKey
	}
	added := idsFile{name: nameOf(idsPrefix, height)}
	rest, ids := createEntries(s.FS, unfinished, pace), createEntries(s.FS, added.name, pace)
	for key, value := range version.Entries {
		if !isID(key) {
			rest.add(key, value)
		} else if first == nil {
			// This key stands for all ids from it on.
			first = bytes.Clone(key)
			rest.add(key, nil)
		}
		if isID(key) && bytes.Compare(key, saved) > 0 {
			ids.add(key, value)
			added.lastKey = append(added.lastKey[:0], key...)
		}
		if rest.err != nil || ids.err != nil {
			break
		}
	}
	err := errors.Join(ids.finish(), rest.finish())
	if err == nil {
		err = s.FS.Rename(unfinished, nameOf(waypointPrefix, height))
	}
	if err == nil {
		isExpired := func(file idsFile) bool { return first == nil || bytes.Compare(file.lastKey, first) < 0 }
		s.height, s.ids = height, slices.DeleteFunc(append(s.ids, added), isExpired)
	}
	return errors.Join(err, s.removeUnused())
}

// Clear deletes all of the store's files.
func (s *Store) Clear() error {
	s.height, s.ids = 0, nil
	return s.removeUnused()
}

func (s *Store) removeUnused() error {
	names, err := s.FS.List()
	// Waypoints sort after ids, and go first.
	for _, name := range slices.Backward(names) {
		isOurs := strings.HasPrefix(name, waypointPrefix) || strings.HasPrefix(name, idsPrefix)
		isUsed := name == nameOf(waypointPrefix, s.height) || slices.ContainsFunc(s.ids, func(file idsFile) bool { return file.name == name })
		if isOurs && !isUsed && err == nil {
			err = s.FS.Remove(name)
		}
	}
	return err
}
