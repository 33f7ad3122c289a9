package blockstore

import (
	"errors"
	"slices"

	"harbor/internal/storage/disk"
)

// Only a node knows whether it may do without an open segment that cannot be read. This is what it asks to decide that.

// Unsealed returns those of a folder's names whose files Open must read whole. The store opens without one, as after a loss
// of its blocks and of the vote that it may hold.
func Unsealed(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		seg := parseSegmentName(name)
		return seg == nil || seg.sealed || isSealed(names, name)
	})
}

// isSealed reports whether a folder's names have the sealed form of a segment, which holds all that any other could.
func isSealed(names []string, name string) bool {
	seg := parseSegmentName(name)
	return seg != nil && slices.Contains(names, segmentName(seg.first, seg.last, true))
}

// MayReplace reports whether a readable file that once was an open segment can have that name again, with no vote
// forgotten and no lower last block.
func MayReplace(fs disk.FS, earlier, name string) bool {
	seg := parseSegmentName(name)
	names, err := fs.List()
	if err != nil || seg == nil || isSealed(names, name) {
		return false
	}
	reach, _, err := seg.reachOf(fs, earlier)
	if err != nil || !slices.Contains(names, name) {
		return err == nil
	}
	present, hasVote, err := seg.reachOf(fs, name)
	return err == nil && !hasVote && present <= reach
}

// reachOf returns the number of a segment's heights up to the last block in a file.
func (seg *segment) reachOf(fs disk.FS, name string) (reach int, hasVote bool, _ error) {
	file, err := fs.Open(name)
	if err != nil {
		return 0, false, err
	}
	if err := errors.Join(seg.load(file), file.Close()); err != nil {
		return 0, false, err
	}
	for i, e := range seg.index.Blocks {
		if e.Frame.exists() {
			reach = i + 1
		}
	}
	return reach, seg.staged.frame.exists(), nil
}
