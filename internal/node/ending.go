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

// endingFile, in the node's folder, holds a keptEnding.
const endingFile = "closings"

// A keptEnding is what a node has learnt of its ledger's end. The keys and the peers that told it may since have gone.
type keptEnding struct {
	Ending engine.Ending
	// Claimed is a height that over a third of the power has claimed. It is at most one past the node's own, since
	// the word of a set counts only for its own height.
	Claimed uint64
	Holders []string `max:"256" codec:"added"`
}

// readEnding takes a file that is missing or damaged for an empty one. Peers have the same closings.
func readEnding(dir string) keptEnding {
	summed, _ := os.ReadFile(filepath.Join(dir, endingFile))
	data, _ := disk.Checked(summed, 0)
	kept, err := codec.Decode[keptEnding](data)
	if err != nil {
		return keptEnding{}
	}
	return kept
}

// KeptClosings returns those that the node of a folder has gathered.
func KeptClosings(dir string) []chain.Closing { return readEnding(dir).Ending.Closings }

// ClosingHolders returns the validators that have shown the node of a folder that they hold its closings.
func ClosingHolders(dir string) []string { return readEnding(dir).Holders }

// IsClosedByQuorum reports whether the node has gathered a quorum's closings, which it keeps when it stops.
func (n *Node) IsClosedByQuorum() bool { return n.engine.IsClosedByQuorum() }

// recallEnding returns the duty that closes a retired ledger, gathers the others' closings, and keeps them on the disk.
func (n *Node) recallEnding() (duty func()) {
	kept := readEnding(n.config.Dir)
	n.claimedBefore.Store(kept.Claimed)
	n.with(func(e *engine.Engine) { e.RecallEnding(kept.Ending, kept.Holders) })
	var written []byte
	return func() {
		// Also before it hears of the retirement, since a leaver may by then have counted on what this node holds.
		n.closeLedger()
		n.learnHeirs()
		n.with(func(e *engine.Engine) {
			e.SeekClosings()
			// The engine gives none until it has replayed its log up to the block that was closed.
			if held := e.Ending(); len(held.Closings) > 0 {
				kept.Ending, kept.Holders = held, e.Holders()
			}
		})
		if own := n.newest.Load().Height; n.isRetired() && own >= n.engine.Blocks().Last() && n.engine.NetworkHeight() > own {
			kept.Claimed = max(kept.Claimed, own+1)
		}
		isWorthKeeping := len(kept.Ending.Closings) > 0 || kept.Claimed > 0
		// A write that fails, as on a full disk, is tried again.
		if data := codec.Encode(&kept); isWorthKeeping && !bytes.Equal(data, written) && n.writeEnding(data) == nil {
			written = data
		}
	}
}

// learnHeirs tells a ledger that has ended of later rotations, which no update will bring it.
func (n *Node) learnHeirs() {
	var isNeeded bool
	n.with(func(e *engine.Engine) { isNeeded = e.MayHaveEnded() })
	if !isNeeded || n.config.Renewed == nil || n.config.Checkpoint == nil {
		return
	}
	// It reads a file, which is not done under the engine's lock.
	if newest, _ := n.config.Renewed(); newest != nil && newest.Network == n.config.Checkpoint.Network && newest.ProviderHeight > n.config.Checkpoint.ProviderHeight {
		n.with(func(e *engine.Engine) { e.LearnHeirs(newest.Set) })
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
