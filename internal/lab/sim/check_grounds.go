package sim

import (
	"slices"

	"harbor/chain"
	"harbor/internal/consensus/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

// backed is the blocks that a node has proposed or prepared at its newest height, and the disk that must hold them.
type backed struct {
	disk   *memdisk.Disk
	newest chain.Position
	blocks []chain.Hash
}

func (n *node) noteBacked(statement chain.Statement) {
	if n.validator == nil || !n.isHonest() || statement.Kind != chain.KindProposal && statement.Kind != chain.KindPrepare {
		return
	}
	b := &n.backed
	if b.disk != n.disk || statement.Height > b.newest.Height {
		*b = backed{disk: n.disk}
	}
	if !statement.Before(b.newest) && statement.Round < signer.KeptRounds {
		b.newest, b.blocks = statement.Position, append(slices.DeleteFunc(b.blocks, func(h chain.Hash) bool { return h == statement.Block }), statement.Block)
	}
}

// checkGrounds holds a starting node to rule C6. A vote that is forgotten would otherwise show only if
// every other holder of its block lost power too.
func (n *node) checkGrounds() {
	b, w := &n.backed, n.world
	if b.disk != n.disk {
		return
	}
	folder := n.disk.Clone()
	log := must(blockstore.Open(folder, w.plan.segments()))
	if log.Last() >= b.newest.Height {
		return
	}
	if block, _, _ := log.Staged(); block != nil && block.Header.Height == b.newest.Height {
		w.reach("restart with a candidate in the log")
	}
	memory := must(signer.Open(folder, log, n.ledger.genesis.Domain, nil)).Memory()
	for _, hash := range b.blocks {
		if memory.Position.Before(b.newest) || !slices.ContainsFunc(memory.Blocks, func(block *chain.Block) bool {
			return block.Header.Hash() == hash && chain.HashBody(block.Body) == block.Header.Body
		}) {
			w.violate(promiseGrounds, "%v voted for %v at %v, but its disk lacks that vote or block", n, hash, b.newest)
		}
	}
}
