package node

import (
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
)

// stopIfUntrusted ends a follower that has been cut off for so long that its set may have left.
func (n *Node) stopIfUntrusted() {
	now := chain.TimeOf(time.Now())
	if now.Since(n.newest.Load().Time) <= n.config.TrustFor {
		return
	}
	if err := n.config.checkTrust(n.engine.Blocks(), now); err != nil {
		n.stop(err)
	}
}

// checkTrust refuses to start from what would let validators who have left lead the node.
func (c *Config) checkTrust(blocks *blockstore.Store, now chain.Time) error {
	checkpoint := c.Checkpoint
	if checkpoint == nil {
		return nil
	}
	if c.Genesis.Ledger == chain.ProviderID {
		held, err := blocks.Ancestors(checkpoint.ProviderHeight, 1)
		if err == nil && held[0].NextSigners != checkpoint.Set.Hash() {
			return fmt.Errorf("block %d in %s names other validators than the profile's checkpoint, so one is from a false history; "+
				"if you trust the checkpoint, empty the data folder of every ledger", checkpoint.ProviderHeight, c.Dir)
		}
	}
	newest := checkpoint.Time
	last, err := blocks.Header(blocks.Last())
	if err == nil {
		newest = max(newest, last.Header.Time)
	}
	if c.TrustFor == 0 || now.Since(newest) <= c.TrustFor {
		return nil
	}
	stale := fmt.Errorf("the profile's checkpoint and the blocks in %s are over %v old, so their validators may have nothing left to lose; "+
		"get a newer file from `harbor network export`, and pass it to `harbor network join`", c.Dir, c.TrustFor)
	if !c.holdsSeat(blocks, checkpoint.Set) {
		return stale
	}
	// The whole network may have been down that long, and then no newer checkpoint can exist.
	c.Log.Warn("unless the whole network has stood still, " + stale.Error())
	return nil
}

// holdsSeat reports whether a quorum may need this node: it has a key of its newest block's set, or of the checkpoint's.
func (c *Config) holdsSeat(blocks *blockstore.Store, trusted *chain.Set) bool {
	signers, err := blocks.Signers(blocks.Last())
	return err == nil && slices.ContainsFunc(c.Keys, func(key chain.PrivateKey) bool {
		_, wasSeated := signers.ByKey(key.Public())
		_, isSeated := trusted.ByKey(key.Public())
		return wasSeated || isSeated
	})
}
