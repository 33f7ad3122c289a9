package upkeep

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine/catchup"
	"harbor/internal/ledger"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// resumePages returns the state that lies in pages, with its block. It returns nil if there is none that can be used.
func (k *Keeper) resumePages() (*state.Tree, *chain.CertifiedHeader, error) {
	tree, header, err := k.openPages()
	if errors.Is(err, pagestore.ErrDamaged) || disk.IsUnreadable(err) {
		k.Log.Warn("the state's pages are damaged or cannot be read, and the state will be rebuilt", "cause", err)
		return nil, nil, nil
	}
	return tree, header, err
}

func (k *Keeper) openPages() (*state.Tree, *chain.CertifiedHeader, error) {
	tree, note, err := k.Snapshots.Large.Resume()
	if tree == nil {
		return nil, nil, err
	}
	header, err := codec.Decode[chain.CertifiedHeader](note)
	if err == nil {
		err = k.mendFromLog(tree, &header.Header)
	}
	if err == nil {
		return tree, &header, nil
	}
	if tree.Close(); errors.Is(err, pagestore.ErrDamaged) {
		err = errors.Join(err, k.Snapshots.Large.Clear())
	}
	return nil, nil, err
}

// A saving is a checkpoint that has begun.
type saving struct {
	*state.Checkpoint
	header *chain.CertifiedHeader
	head   *ledger.Head
	// isOffered says that peers are to fetch it, and holdsBlocks that no block may run until it is being written.
	isOffered, holdsBlocks bool
}

// checkpointAfterBlock starts a checkpoint if one is due. If the last is still being written, most are left out. One that
// peers will fetch waits its turn, since all must offer the same. So does one that a filling cache needs, and blocks wait with it.
func (k *Keeper) checkpointAfterBlock(machine *ledger.Machine, commit *chain.Certificate, isDue bool) {
	tree, head := machine.State(), machine.Head()
	period := cmp.Or(k.SnapshotStep, k.Snapshots.Large.OfferEvery)
	s := saving{holdsBlocks: tree.IsOverdue()}
	s.isOffered = len(k.savings) < 2 && !head.IsQuick() && isOfferDue(head.Turn(), k.Genesis.Slot, head.Room.Size, period)
	// Until the first checkpoint, a restart would load the first state all over again.
	if s.isOffered || s.holdsBlocks || len(k.savings) == 0 && (isDue || k.txs >= txsAtWaypoint || head.Height == 1 || tree.NeedsCheckpoint()) {
		k.checkpoint(machine, commit, s)
	}
}

// checkpoint saves what has changed in a state that lies in pages. No block may be running.
func (k *Keeper) checkpoint(machine *ledger.Machine, commit *chain.Certificate, s saving) {
	var err error
	if s.Checkpoint, err = machine.State().Checkpoint(); err != nil {
		k.Fail(err)
		return
	}
	head := machine.Head()
	s.header, s.head = &chain.CertifiedHeader{Header: *head.Header, Certificate: *commit}, head
	if k.savings, k.txs = append(k.savings, s), 0; len(k.savings) == 1 {
		k.writeCheckpoint()
	}
}

func (k *Keeper) writeCheckpoint() {
	s, tree := k.savings[0], k.tree
	k.savings[0].holdsBlocks = false
	var err error
	k.Chore(func() { err = s.Write(codec.Encode(s.header)) }, func() {
		if k.tree != tree {
			// The node has jumped to a state from its peers, and this one's files are gone.
			return
		}
		if k.savings = slices.Delete(k.savings, 0, 1); err != nil {
			k.Fail(fmt.Errorf("saving the state of block %d: %w", s.header.Header.Height, err))
			return
		}
		if k.Snapshots.RestIdle(); s.isOffered {
			k.offer(s)
			k.snapshotIfDue(s)
		}
		if len(k.savings) > 0 {
			k.writeCheckpoint()
		}
	})
}

// offer lets peers fetch a checkpoint that has just been written.
func (k *Keeper) offer(s saving) {
	if k.offering {
		return
	}
	k.offering = true
	offered := &catchup.Checkpoint{Height: s.header.Header.Height, Saved: s.Saved()}
	var err error
	inUse := k.tree
	k.Chore(func() {
		tree := offered.Saved.Tree()
		defer tree.Close()
		offered.Outline, err = snapshot.OutlineOf(tree.Pin())
	}, func() {
		if k.offering = false; err != nil {
			k.Log.Error("peers cannot fetch this node's state", "height", offered.Height, "cause", err)
		}
		if err != nil || k.tree != inUse {
			offered.Saved.Close()
			return
		}
		k.Chore(k.Snapshots.Offer(offered), func() {})
	})
}

// snapshotIfDue now and then copies a checkpoint that has just been written. The copy shares no file with the
// pages, so a node that has no peer can rebuild them from it.
func (k *Keeper) snapshotIfDue(s saving) {
	isDue := isRareSnapshotDue(s.head.Turn(), k.newestSnapshotTurn(s.head), k.Genesis.Slot, s.head.Room.Size, k.SnapshotStep)
	if (isDue || k.lacksSnapshot) && !k.writing {
		// This takes minutes. A pin on the tree in use would keep all that blocks replace meanwhile.
		saved := s.Saved()
		k.triedTurn = s.head.Turn()
		defer saved.Close()
		tree := saved.Tree()
		k.writeSnapshot(s.header, tree.Pin(), tree.Close)
	}
}

// HoldsBlocks reports whether nothing may run on the state until a checkpoint has been written, or its pages mended.
func (k *Keeper) HoldsBlocks() bool {
	return k.Snapshots.Damage != nil || slices.ContainsFunc(k.savings, func(s saving) bool { return s.holdsBlocks })
}

// newestSnapshotTurn is a guess after a restart, since a file's name has only its height.
func (k *Keeper) newestSnapshotTurn(head *ledger.Head) uint64 {
	height := k.newestSnapshot()
	return cmp.Or(k.triedTurn, uint64(float64(height)*(float64(head.Turn())/float64(head.Height))))
}

// Close gives up the files of the state, once nothing uses it.
func (k *Keeper) Close() {
	if k.tree != nil {
		k.tree.Close()
	}
}
