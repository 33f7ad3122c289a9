package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harbor/internal/engine"
	"harbor/internal/storage/disk"
)

// wholeFile is the partner of Config.Marker, in the node's folder. It says that the folder holds all that the
// node has signed, unless it is from a backup.
const wholeFile = "whole"

// recoveredPrefix begins the name of an empty file, which ends in the height at which the node got over a loss.
const recoveredPrefix = "recovered-at-"

// findLoss tells a folder that was lost from that of a node which has never run, though both are empty. The
// partner is written before the marker, so a marker alone means a loss.
func (n *Node) findLoss() (*engine.Loss, error) {
	marker := n.config.Marker
	if marker == "" {
		return nil, nil
	}
	_, err := os.Stat(marker)
	if errors.Is(err, fs.ErrNotExist) && n.isRetired() && !HoldsData(n.config.Dir) {
		// No node is new to a ledger that has ended, so its marker may have gone with its data.
		if err := WriteMarker(marker); err != nil {
			n.config.Log.Warn("the next start will take this node's data for whole", "cause", err)
		}
		err = nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		// Keys may be on a read-only volume, and a full disk must not keep a node from pruning.
		if err := n.writeMarkers(); err != nil {
			n.config.Log.Warn("this node will not notice if it loses its data", "cause", err)
		}
		return nil, nil
	}
	names, listErr := n.dir.List()
	if err = errors.Join(err, listErr); err != nil || slices.Contains(names, wholeFile) {
		return nil, err
	}
	n.config.Log.Warn("this node has lost its data, and will not sign on its own word", "dir", n.config.Dir)
	return &engine.Loss{Marker: marker, OnRecovered: func() {
		recovered := fmt.Sprint(recoveredPrefix, n.newest.Load().Height)
		n.jobs.start(func() {
			if err := n.mark(recovered, wholeFile); err != nil {
				n.config.Log.Warn("the next start will take this node's data for lost", "cause", err)
			}
		}, func() {})
	}}, nil
}

// HoldsData reports whether a node's folder, which need not exist, has more than its lock and marks.
func HoldsData(dir string) bool {
	entries, _ := os.ReadDir(dir) // A folder that cannot be read stops its node.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		info, err := entry.Info()
		return err == nil && !info.IsDir() && info.Size() > 0
	})
}

// RanUnmarked reports whether the node of a folder and a marker has only run under a release that wrote no markers.
func RanUnmarked(dir, marker string) bool {
	// In this order, since a node that starts meanwhile writes its marks before any data.
	hasRun := HoldsData(dir)
	_, notWhole := os.Stat(filepath.Join(dir, wholeFile))
	_, noMarker := os.Stat(marker)
	return hasRun && notWhole != nil && noMarker != nil
}

// HasLostData reports whether the node of a folder and a marker has lost its data, and has yet to get over that.
func HasLostData(dir, marker string) bool {
	_, noMarker := os.Stat(marker)
	_, notWhole := os.Stat(filepath.Join(dir, wholeFile))
	return noMarker == nil && notWhole != nil
}

// LostDataSince reports whether such a node has lost its data, and had not got over that before a height.
func LostDataSince(dir, marker string, height uint64) bool {
	return HasLostData(dir, marker) || highestMark(dir, recoveredPrefix) >= max(height, 1)
}

func (n *Node) writeMarkers() error {
	if err := n.mark(wholeFile); err != nil {
		return err
	}
	return WriteMarker(n.config.Marker)
}

// WriteMarker says that a node has run, unless that is known. Its next start takes a folder that is not whole for lost.
func WriteMarker(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}
