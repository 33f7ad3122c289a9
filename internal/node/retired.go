package node

// A Retirement is the provider's word that the node's ledger has ended. A ledger that was halted never hears it.
type Retirement struct {
	// Reached is the height of the newest block that the provider has read.
	Reached uint64
}

// Retire makes the node sign nothing more, since a later block would be missing from a successor. It goes
// on fetching the blocks that exist, and serves readers.
func (n *Node) Retire(r *Retirement) { n.retirement.Store(r) }

func (n *Node) isRetired() bool { return n.retirement.Load() != nil }

// isReadable reports whether the node may answer from its state. A retired ledger may never have a quorum
// again to say that a node has caught up, so there it must only lack no block that is known to exist.
func (n *Node) isReadable() bool {
	if r := n.retirement.Load(); r != nil {
		return n.newest.Load().Height >= max(r.Reached, n.engine.Blocks().Last(), n.engine.NetworkHeight())
	}
	return n.engine.CaughtUp()
}
