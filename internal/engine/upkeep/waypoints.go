package upkeep

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"harbor/chain"
	"harbor/internal/engine/catchup"
	"harbor/internal/ledger"
	"harbor/internal/storage/waypoint"
)

// waypoints are a busy ledger's, whose state is in memory. They bound what a restart replays, so its snapshots can be rare.
type waypoints struct {
	// store belongs to the chore while isWriting is set.
	store     waypoint.Store
	isWriting bool
	// txs counts the transactions since the last waypoint or snapshot.
	txs uint64
}

func (k *Keeper) txsPerWaypoint() uint64 { return cmp.Or(k.WaypointTxs, txsAtWaypoint) }

// isBusy reports whether a ledger makes a waypoint's worth of transactions within a step. All nodes agree on that.
func (k *Keeper) isBusy(machine *ledger.Machine) bool {
	return uint64(machine.RecentCount()) >= turnBlocks/defaultSnapshotStep*k.txsPerWaypoint()
}

// waypointAfterBlock writes a waypoint if one is due, or deletes the one that a calm ledger's snapshot has overtaken.
func (k *Keeper) waypointAfterBlock(machine *ledger.Machine) {
	w := &k.waypoints
	switch isWanted := k.isBusy(machine) && !machine.State().IsOnDisk(); {
	case w.isWriting || machine.Head().IsQuick():
	case isWanted && w.txs >= k.txsPerWaypoint():
		head, version := machine.PinHead()
		w.txs = 0
		k.waypointChore(func() error {
			defer version.Release()
			rest := k.rester()
			return w.store.Write(head.Height, version, func(file io.Writer) io.Writer { return k.Snapshots.Paced(file, rest) })
		})
	case !isWanted && w.store.Height() > 0 && w.store.Height() <= k.newestSnapshot():
		k.waypointChore(w.store.Clear)
	}
}

func (k *Keeper) waypointChore(work func() error) {
	k.waypoints.isWriting = true
	var err error
	k.Chore(func() { err = work() }, func() {
		if k.waypoints.isWriting = false; err != nil && !errors.Is(err, catchup.ErrInterrupted) {
			k.Log.Warn("a waypoint is not saved, so a restart would take longer", "cause", err)
		}
	})
}

func (k *Keeper) newestSnapshot() uint64 { return slices.Max(append(k.Snapshots.Heights(), 0)) }

// resumeWaypoint starts a machine from a sound waypoint above some height, or returns nil.
func (k *Keeper) resumeWaypoint(rules ledger.Rules, above uint64) (*ledger.Machine, *chain.Certificate) {
	store := &k.waypoints.store
	height, err := store.Newest()
	if err == nil && height <= above {
		return nil, nil
	}
	var header *chain.CertifiedHeader
	if err == nil {
		header, err = k.Blocks.Header(height)
	}
	var machine *ledger.Machine
	if err == nil {
		machine, err = k.loadWaypoint(rules, &header.Header)
	}
	if err != nil {
		k.Log.Warn("a waypoint cannot be used, so more blocks are run again", "height", height, "cause", err)
		*store = waypoint.Store{FS: store.FS}
		return nil, nil
	}
	// So many have been saved since the last snapshot that the next is due, here as on every other node.
	k.txs = k.txsPerWaypoint()
	return machine, &header.Certificate
}

func (k *Keeper) loadWaypoint(rules ledger.Rules, header *chain.Header) (*ledger.Machine, error) {
	tree, err := k.waypoints.store.Load(header.Height, header.State)
	if err != nil {
		return nil, err
	}
	return ledger.Resume(rules, k.Genesis, tree, header)
}
