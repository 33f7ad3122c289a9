package node

import (
	"io"
	"os"
)

// A Retirement is the provider's word that the node's ledger is retired. A ledger that was halted never hears it.
type Retirement struct {
	// Reached is the height of the newest block that the provider has read. Ended means that it has recorded that block as the last.
	Reached uint64
	Ended   bool
}

// Retire makes the node sign nothing more, since a later block would be missing from a successor. It goes
// on fetching the blocks that exist, and serves readers. A node that has closed its ledger needs no telling.
func (n *Node) Retire(r *Retirement) {
	if r != nil {
		n.retirement.Store(r)
	}
}

// learnEnd lets a follower answer without validators' word that it has caught up, which an ended ledger may never give.
func (n *Node) learnEnd() {
	if n.config.End == nil || n.isRetired() {
		return
	}
	if end := n.config.End(); end != nil {
		n.Retire(&Retirement{Reached: end.Height, Ended: true})
	}
}

func (c *Config) lastState() func() (io.ReadCloser, error) {
	if c.LastState == "" {
		return nil
	}
	return func() (io.ReadCloser, error) { return os.Open(c.LastState) }
}

// mayClose reports whether the ledger is retired, and this validator's node lacks no block that is known to exist.
func (n *Node) mayClose() bool { return n.isRetired() && n.signer != nil && n.isReadable() }

func (n *Node) isRetired() bool { return n.retirement.Load() != nil }

func (n *Node) hasEndedBy(height uint64) bool {
	r := n.retirement.Load()
	return r != nil && r.Ended && r.Reached <= height
}

// isReadable reports whether the node may answer from its state. A retired ledger may never have a quorum
// again to say that a node has caught up, so there it must only lack no block that is known to exist and to count.
func (n *Node) isReadable() bool {
	if r := n.retirement.Load(); r != nil {
		own := n.newest.Load().Height
		return own >= max(r.Reached, n.engine.Blocks().Last()) && (r.Ended || own >= max(n.signedAfter, n.engine.NetworkHeight(), n.claimedBefore.Load()))
	}
	return n.engine.CaughtUp()
}
