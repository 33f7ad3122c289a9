package sim

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

// backed is what a node has proposed or prepared at its newest height, and the disk that must hold it.
type backed struct {
	disk   *memdisk.Disk
	newest chain.Statement
	// blocks are those of the kept rounds, and late those of the others.
	blocks, late []chain.Hash
}

func (n *node) noteBacked(statement chain.Statement) {
	if n.validator == nil || !n.isHonest() || statement.Kind != chain.KindProposal && statement.Kind != chain.KindPrepare {
		return
	}
	b := &n.backed
	if b.disk != n.disk || statement.Height > b.newest.Height {
		*b = backed{disk: n.disk}
	}
	if statement.Before(b.newest.Position) {
		return
	}
	if b.newest = statement; statement.Round >= voted.KeptRounds {
		b.late = append(b.late, statement.Block)
	} else if !slices.Contains(b.blocks, statement.Block) {
		b.blocks = append(b.blocks, statement.Block)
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
	memory := must(n.openSigner(n.recordDisk().Clone())).Status().Memory
	shelf := must(voted.Open(folder, log))
	// A node does the same as it enters the height.
	shelf.Adopt(b.newest.Height, n.ledger.blocks[b.newest.Height-1].hash())
	kept := shelf.Blocks(b.newest.Height)
	if !b.newest.Before(memory.Position) && !slices.Contains(memory.SignedAt(b.newest.Position), b.newest) {
		w.violate(promiseGrounds, "%v voted for %v at %v, but its record lacks that vote", n, b.newest.Block, b.newest.Position)
		return
	}
	for _, hash := range b.owed(memory, kept) {
		if !slices.ContainsFunc(kept, func(block *chain.Block) bool {
			return block.Header.Hash() == hash && chain.HashBody(block.Body) == block.Header.Body
		}) {
			w.violate(promiseGrounds, "%v voted for %v by %v, but its disk lacks that block", n, hash, memory.Position)
		}
	}
}

// owed adds to the blocks of the kept rounds that of a later lock, and that of the last vote if nothing has displaced it.
func (b *backed) owed(memory signer.Memory, kept []*chain.Block) []chain.Hash {
	owed := slices.Clone(b.blocks)
	if lock := memory.Lock; lock != nil && lock.Height == b.newest.Height && lock.Round >= voted.KeptRounds {
		owed = append(owed, lock.Block)
	}
	if len(kept) <= voted.KeptRounds || !b.isForLaterVote(kept[len(kept)-1].Header.Hash(), memory.Lock) {
		owed = append(owed, b.newest.Block)
	}
	return owed
}

// isForLaterVote reports whether a block was stored for a vote that had yet to leave. Only a lock's is voted for again.
func (b *backed) isForLaterVote(block chain.Hash, lock *chain.Certificate) bool {
	return lock != nil && lock.Block == block || !slices.Contains(b.blocks, block) && !slices.Contains(b.late, block)
}
