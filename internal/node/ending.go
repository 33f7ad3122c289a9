package node

import (
	"fmt"
	"path/filepath"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/node/server"
)

// endingFile, in the node's folder, holds a keptEnding.
const endingFile = "closings"

// A keptEnding is what a node has learnt of its ledger's end. The peers that told it may since have gone.
type keptEnding struct {
	// Only release 0.3 wrote Last, Own, Closings and Holders.
	Last     chain.Hash
	Own      bool
	Closings []chain.Closing `max:"1024"`
	// Claimed is a height that over a third of the power has claimed. It is at most one past the node's own, since
	// the word of a set counts only for its own height.
	Claimed uint64
	Holders []string `max:"256" codec:"added"`
}

func readEnding(dir string) keptEnding { return readSummed[keptEnding](filepath.Join(dir, endingFile)) }

// GatheredClosings returns those that a node of release 0.3 kept in a folder, if they are of that block.
// Their signers may have left since, or destroyed their keys.
func GatheredClosings(dir string, last chain.Hash) []chain.Closing {
	if kept := readEnding(dir); kept.Last == last {
		return kept.Closings
	}
	return nil
}

// recallEnding returns the duty that keeps on the disk whether a retired ledger's node is known to lack a block.
// After a restart its peers may be gone, and it must not then take its own newest block for the last.
func (n *Node) recallEnding() (duty func()) {
	kept := readEnding(n.config.Dir)
	n.claimedBefore.Store(kept.Claimed)
	written := kept.Claimed
	return func() {
		// No ledger ends while its lease holds.
		if chain.TimeOf(time.Now()) > n.newest.Load().LeaseEnd {
			if n.learnEnd(); !n.isRetired() {
				n.learnHeirs()
			}
		}
		if r := n.retirement.Load(); r == nil || r.Ended {
			return
		}
		n.learnHeirs()
		if own := n.newest.Load().Height; own >= n.engine.Blocks().Last() && n.engine.NetworkHeight() > own {
			kept.Claimed = max(kept.Claimed, own+1)
		}
		// A write that fails, as on a full disk, is tried again.
		if kept.Claimed != written && writeSummed(filepath.Join(n.config.Dir, endingFile), codec.Encode(&kept)) == nil {
			written = kept.Claimed
		}
	}
}

// learnHeirs tells a halted or retired ledger of later rotations, which no update brings it.
func (n *Node) learnHeirs() {
	if n.config.Renewed == nil || n.config.Checkpoint == nil {
		return
	}
	// It reads a file, which is not done under the engine's lock.
	if newest, _ := n.config.Renewed(); newest != nil && newest.Network == n.config.Checkpoint.Network && newest.ProviderHeight > n.config.Checkpoint.ProviderHeight {
		n.with(func(e *engine.Engine) { e.LearnHeirs(newest) })
	}
}

// checkNotPastEnd fails if the node's state holds blocks that a vote or a takeover has given up.
func (n *Node) checkNotPastEnd() error {
	if r, own := n.retirement.Load(), n.newest.Load().Height; r != nil && r.Ended && own > r.Reached {
		return fmt.Errorf("the ledger ended at block %d, and this node's state is that of block %d, which %w; ask another node, or the ledger's successor", r.Reached, own, server.ErrUndone)
	}
	return nil
}

func (n *Node) closeLedger() {
	if n.mayClose() {
		n.with((*engine.Engine).CloseLedger)
	}
}
