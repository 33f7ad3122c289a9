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

var errReadableAgain = errors.New("the files that this node had set aside can be read again; its next start puts them back")

// findLoss returns nil if the node's folder has all that it has signed, as far as it can know.
func (n *Node) findLoss() (*engine.Loss, error) {
	files := &aside{fs: n.dir}
	if err := files.putBack(); err != nil {
		// A full disk must not keep a node from pruning.
		n.config.Log.Warn("a file that was set aside cannot be put back", "cause", err)
	}
	isWiped, err := n.wasWiped(files)
	if err != nil {
		return nil, err
	}
	causes, err := files.setAside()
	if err != nil {
		return nil, err
	}
	for _, cause := range causes {
		n.config.Log.Error("a file cannot be read; it is set aside, and its blocks will be fetched again. Check the disk", "cause", cause)
	}
	if len(n.config.Keys) == 0 && n.config.Marker == "" {
		return nil, files.getOver()
	}
	if lacksFiles(n.config.Dir) {
		go n.everySecond(n.stopOnceCured(files))
	} else if !isWiped {
		return nil, nil
	}
	n.config.Log.Warn("this node has lost its data, and will not sign on its own word", "dir", n.config.Dir)
	return &engine.Loss{Marker: n.config.Marker, OnRecovered: func() {
		recovered := fmt.Sprint(recoveredPrefix, n.newest.Load().Height)
		n.jobs.start(func() {
			err := n.mark(recovered, wholeFile)
			if err == nil {
				err = files.getOver()
			}
			if err != nil {
				n.config.Log.Warn("the next start will take this node's data for lost", "cause", err)
			}
		}, func() {})
	}}, nil
}

// stopOnceCured returns the duty that ends a wait for peers after a failure that has passed. It looks ever more
// seldom, since a drive may spend seconds on a bad sector.
func (n *Node) stopOnceCured(files *aside) (duty func()) {
	seconds := 0
	return func() {
		if seconds++; seconds&(seconds-1) == 0 && files.isCured() {
			n.stop(errReadableAgain)
		}
	}
}

// wasWiped tells a folder that was lost from that of a node which has never run, though both are empty. The
// partner is written before the marker, so a marker alone means a loss.
func (n *Node) wasWiped(files *aside) (bool, error) {
	marker := n.config.Marker
	if marker == "" {
		return false, nil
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
			return false, nil
		}
		// An operator deletes the marker to have the node go on with what it has.
		return false, files.getOver()
	}
	names, listErr := n.dir.List()
	return !slices.Contains(names, wholeFile), errors.Join(err, listErr)
}

func lacksFiles(dir string) bool {
	entries, _ := os.ReadDir(dir) // A folder that cannot be read stops its node.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return isLacked(entry.Name()) })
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

// LostDataSince reports whether the node of a folder and a marker has lost its data, and had not got over that before a height.
func LostDataSince(dir, marker string, height uint64) bool {
	_, noMarker := os.Stat(marker)
	_, notWhole := os.Stat(filepath.Join(dir, wholeFile))
	return noMarker == nil && notWhole != nil || lacksFiles(dir) || highestMark(dir, recoveredPrefix) >= max(height, 1)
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
