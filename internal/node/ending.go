package node

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/storage/disk"
)

// endingFile, in the node's folder, holds an engine.Ending. The keys that made it may since have been destroyed.
const endingFile = "closings"

// readEnding takes a file that is missing or damaged for an empty one. Peers have the same closings.
func readEnding(dir string) engine.Ending {
	summed, _ := os.ReadFile(filepath.Join(dir, endingFile))
	data, _ := disk.Checked(summed, 0)
	kept, err := codec.Decode[engine.Ending](data)
	if err != nil {
		return engine.Ending{}
	}
	return kept
}

// KeptClosings returns those that the node of a folder has gathered.
func KeptClosings(dir string) []chain.Closing { return readEnding(dir).Closings }

// recallEnding returns the duty that closes a retired ledger, gathers the others' closings, and keeps them on the disk.
func (n *Node) recallEnding() (duty func()) {
	n.with(func(e *engine.Engine) { e.RecallEnding(readEnding(n.config.Dir)) })
	var written []byte
	return func() {
		if !n.isRetired() && len(n.config.Keys) > 0 {
			return
		}
		n.closeLedger()
		var ending engine.Ending
		n.with(func(e *engine.Engine) {
			e.SeekClosings()
			ending = e.Ending()
		})
		// A write that fails, as on a full disk, is tried again.
		if data := codec.Encode(&ending); len(ending.Closings) > 0 && !bytes.Equal(data, written) && n.writeEnding(data) == nil {
			written = data
		}
	}
}

func (n *Node) closeLedger() {
	if n.mayClose() {
		n.with((*engine.Engine).CloseLedger)
	}
}

func (n *Node) writeEnding(data []byte) error {
	file, err := disk.Replace(filepath.Join(n.config.Dir, endingFile), 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := file.Write(slices.Concat(data, disk.Checksum(data, 0))); err != nil {
		return err
	}
	return file.Keep()
}
