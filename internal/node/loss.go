package node

import (
	"errors"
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

// findLoss tells a folder that was lost from that of a node which has never run, though both are empty. The
// partner is written before the marker, so a marker alone means a loss.
func (n *Node) findLoss() (*engine.Loss, error) {
	marker := n.config.Marker
	if marker == "" {
		return nil, nil
	}
	_, err := os.Stat(marker)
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
		n.jobs.start(func() {
			if err := n.markWhole(); err != nil {
				n.config.Log.Warn("the next start will take this node's data for lost", "cause", err)
			}
		}, func() {})
	}}, nil
}

func (n *Node) markWhole() error {
	file, err := n.dir.Open(wholeFile)
	if err != nil {
		return err
	}
	return file.Close()
}

func (n *Node) writeMarkers() error {
	if err := n.markWhole(); err != nil {
		return err
	}
	if err := os.WriteFile(n.config.Marker, nil, 0o600); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(n.config.Marker))
}
