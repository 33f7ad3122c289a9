package upkeep

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/state"
)

// resumePages returns the state that lies in pages, with its block. It returns nil if there is none that can be used.
func (k *Keeper) resumePages() (*state.Tree, *chain.CertifiedHeader, error) {
	tree, note, err := k.Snapshots.Large.Resume()
	if errors.Is(err, pagestore.ErrDamaged) || disk.IsUnreadable(err) {
		k.Log.Warn("the state's pages are damaged or cannot be read, and the state will be rebuilt", "cause", err)
		return nil, nil, nil
	}
	if tree == nil {
		return nil, nil, err
	}
	header, err := codec.Decode[chain.CertifiedHeader](note)
	if err != nil {
		tree.Close()
		return nil, nil, err
	}
	return tree, &header, nil
}

// checkpoint saves what has changed in a state that lies in pages, unless that is being done. Now and then it goes on to write a
// snapshot, which is what peers fetch and what damaged pages are rebuilt from. No block may be running.
func (k *Keeper) checkpoint(machine *ledger.Machine, commit *chain.Certificate) {
	tree, head := machine.State(), machine.Head()
	if k.saving == tree {
		return
	}
	checkpoint, err := tree.Checkpoint()
	if err != nil {
		k.Fail(err)
		return
	}
	k.saving, k.txs = tree, 0
	header := &chain.CertifiedHeader{Header: *head.Header, Certificate: *commit}
	k.Chore(func() { err = checkpoint.Write(codec.Encode(header)) }, func() {
		if k.tree != tree {
			// The node has jumped to a state from its peers, and this one's files are gone.
			return
		}
		if k.saving = nil; err != nil {
			k.Fail(fmt.Errorf("saving the state of block %d: %w", head.Height, err))
			return
		}
		isWanted := k.lacksSnapshot || isRareSnapshotDue(head.Height, k.newestSnapshot(), k.Genesis.Slot, head.Room.Size, k.SnapshotStep)
		if isWanted && !k.writing {
			// This takes minutes. A pin on the tree in use would keep all that blocks replace meanwhile.
			saved := checkpoint.Saved()
			k.writeSnapshot(header, saved.Pin(), saved.Close)
		}
		if waiting := k.waiting; waiting != nil {
			k.waiting = nil
			waiting()
		}
	})
}

// checkpointAfterBlock starts a checkpoint if one is due. If the last is still being written, blocks go on, unless the
// cache is filling up.
func (k *Keeper) checkpointAfterBlock(machine *ledger.Machine, commit *chain.Certificate, isDue bool) {
	switch tree := machine.State(); {
	case k.saving == tree && tree.IsOverdue():
		k.waiting = func() { k.checkpoint(machine, commit) }
	// Until the first checkpoint, a restart would load the first state all over again.
	case isDue || machine.Head().Height == 1 || tree.NeedsCheckpoint():
		k.checkpoint(machine, commit)
	}
}

// HoldsBlocks reports whether nothing may run on the state until a checkpoint has been written.
func (k *Keeper) HoldsBlocks() bool { return k.waiting != nil }

func (k *Keeper) newestSnapshot() uint64 {
	return slices.Max(append(k.Snapshots.Heights(), k.lastTried))
}

// Close gives up the files of the state, once nothing uses it.
func (k *Keeper) Close() {
	if k.tree != nil {
		k.tree.Close()
	}
}
