package signed

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harbor/internal/engine/voting/voted"
	"harbor/internal/host/home"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// The files of a release before 0.4.0 do not name themselves. So its home counts as a copy if any of it came after the
// node last used it. A home that is wrongly taken for one only waits under rule R4.

// isOlderCopy is for a folder whose node may be running.
func (l Ledger) isOlderCopy() bool {
	if !l.hasOlderVotes() {
		return false
	}
	isCopy := changedSinceRun(l.Home, l.Data)
	if data, err := disk.OpenDir(l.Data); err == nil {
		isCopy = isCopy || isNewerThanItsBlocks(l.Data, data)
		_ = data.Close() // Nothing rests on the lock.
	}
	return isCopy
}

// changedSinceRun reports whether the old journal or a signing key has changed after the node last wrote that journal,
// which it does at each start too. A tool for backups sets one time of a file back, and cannot set the other.
func changedSinceRun(h home.Home, data string) bool {
	paths := []string{filepath.Join(data, voted.OldFileName)}
	written := stampAt(paths[0]).Modified
	entries, _ := os.ReadDir(h.Path("signing")) // Without its keys the signer does not start.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".key" {
			paths = append(paths, h.Path("signing", entry.Name()))
		}
	}
	return slices.ContainsFunc(paths, func(path string) bool { return isWellAfter(stampAt(path).Changed, written) })
}

// isNewerThanItsBlocks finds a copy that has kept no times. The file by which a folder is locked is made before its first block, and never written.
func isNewerThanItsBlocks(path string, data disk.FS) bool {
	blocks, err := blockstore.Open(data, blockstore.Options{})
	if err != nil {
		return false // The import fails on that.
	}
	newest, err := blocks.Header(blocks.Last())
	return errors.Join(err, blocks.Close()) == nil && isWellAfter(disk.FirstOpened(path), newest.Header.Time.Std())
}

func isWellAfter(a, b time.Time) bool { return a.Sub(b) > time.Second }

// stampAt is zero for a file that cannot be read.
func stampAt(path string) (stamp disk.Stamp) {
	if file, err := disk.Peek(path); err == nil {
		stamp, _ = disk.StampOf(file)
		_ = file.Close()
	}
	return stamp
}
