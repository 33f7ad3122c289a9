// Package upkeep keeps a node's restarts quick and its disk bounded: it writes snapshots and checkpoints, starts from
// the newest, and drops old blocks.
package upkeep

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"harbor/chain"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/job"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// ErrFirstState means that a node needs its first state, and the file must be fetched again.
var ErrFirstState = errors.New("the first state is absent or damaged")

// A Keeper is one node's upkeep. It writes to the block log, so no block may be on its way there
// during a call.
type Keeper struct {
	Genesis   *chain.Genesis
	Blocks    *blockstore.Store
	Snapshots *catchup.Snapshots
	// KeepBlocks is how many blocks to keep at least, or 0 to keep all.
	KeepBlocks uint64
	// SnapshotStep, if not 0, takes a snapshot every so many blocks whatever they hold.
	SnapshotStep uint64
	// WaypointTxs, if not 0, replaces the usual number of transactions from one waypoint to the next.
	WaypointTxs uint64
	Chore       job.Runner
	// Rest, if set, is called between the chunks of a snapshot, with the time that the last one took.
	Rest   func(worked time.Duration)
	Uptime func() time.Duration
	Log    *slog.Logger
	Fail   func(error)

	// txs counts the transactions that a restart would replay.
	txs       uint64
	writing   bool
	waypoints waypoints
	// tree is the state in use. Of its savings, the first is being written and at most two wait.
	tree    *state.Tree
	savings []saving
	cache   cacheFitter
	// offering says that a checkpoint is being made ready for peers.
	offering bool
	// lacksSnapshot says that the state has come from peers or a snapshot was interrupted, and none has been begun since.
	lacksSnapshot bool
	// triedTurn is that of the last snapshot of pages that was begun, which may have been too large to write.
	triedTurn uint64
	// horizon is the newest of the provider's that the node has seen.
	horizon uint64
	// pruned is whether blocks have been dropped since the start, or since the newest snapshot.
	pruned bool
	// swept is whether the block log has since been asked to free their space, and sweeping whether it is at it.
	swept, sweeping bool
}

// Step is the number of blocks from one chance of a snapshot to the next.
func (k *Keeper) Step() uint64 { return cmp.Or(k.SnapshotStep, defaultSnapshotStep) }

// Load starts a machine from the newest sound snapshot, whose commit certificate it returns too, or
// else from the first state.
func (k *Keeper) Load(rules ledger.Rules, firstState func() (*state.Tree, error)) (*ledger.Machine, *chain.Certificate, error) {
	if last, err := k.Blocks.Header(k.Blocks.Last()); err == nil && last.Header.Domain != k.Genesis.Domain {
		return nil, nil, fmt.Errorf("the data folder belongs to another ledger or network than %s; give each its own", k.Genesis.Name)
	}
	k.waypoints.store.FS = k.Snapshots.FS()
	machine, commit, damaged, err := k.resume(rules)
	if err != nil {
		return nil, nil, err
	}
	if machine != nil {
		if err := k.Blocks.ResumeFrom(machine.Head().Height); err != nil {
			return nil, nil, fmt.Errorf("taking back the blocks past a bad sector: %w", err)
		}
	}
	// Nothing is deleted until the data has proved to be this release's.
	for _, height := range damaged {
		if err := k.Snapshots.Remove(height); err != nil {
			return nil, nil, err
		}
	}
	if k.waypoints.store.Height() == 0 {
		if err := k.waypoints.store.Clear(); err != nil {
			return nil, nil, fmt.Errorf("deleting an old waypoint: %w", err)
		}
	}
	if err := k.makeRoom(); err != nil {
		return nil, nil, fmt.Errorf("dropping old blocks: %w", err)
	}
	if machine != nil {
		k.tree, k.Snapshots.Damage = machine.State(), machine.State().Damage()
		return machine, commit, nil
	}
	tree, err := CheckedFirstState(k.Genesis, firstState)
	if err != nil {
		return nil, nil, err
	}
	k.tree = tree
	if machine, err = ledger.Start(rules, k.Genesis, tree); err != nil {
		return nil, nil, fmt.Errorf("loading the first state: %w", err)
	}
	return machine, nil, nil
}

// resume starts a machine from the newest sound snapshot or checkpoint, if there is one, and names the damaged snapshots above it. It
// fails on a snapshot that is intact and yet of no use, which a later release may have written.
func (k *Keeper) resume(rules ledger.Rules) (machine *ledger.Machine, commit *chain.Certificate, damaged []uint64, _ error) {
	paged, pagedAt, err := k.resumePages()
	if err != nil {
		return nil, nil, nil, fmt.Errorf("opening the state: %w", err)
	}
	defer func() {
		if paged != nil && (machine == nil || machine.State() != paged) {
			paged.Close()
		}
	}()
	// A node that has pages writes no waypoint, and one whose state has outgrown memory moves there from a snapshot.
	if paged == nil && !k.Snapshots.IsNewestLarge() {
		if machine, commit = k.resumeWaypoint(rules, k.newestSnapshot()); machine != nil {
			return machine, commit, nil, nil
		}
	}
	for _, height := range k.Snapshots.Heights() {
		if paged != nil && height <= pagedAt.Header.Height {
			break
		}
		tree, header, err := k.Snapshots.Load(height)
		if err == nil {
			machine, err = ledger.Resume(rules, k.Genesis, tree, &header.Header)
		}
		if err == nil && paged != nil && !tree.IsOnDisk() {
			err = k.Snapshots.Large.Clear()
		}
		switch {
		case err == nil:
			return machine, &header.Certificate, damaged, nil
		case errors.Is(err, snapshot.ErrDamaged):
			damaged = append(damaged, height)
			k.Log.Warn("a snapshot is damaged, and the state will be rebuilt", "height", height, "cause", err)
		case errors.Is(err, snapshot.ErrUnreadable):
			k.Log.Warn("a snapshot cannot be read; it is kept, and the state will be rebuilt", "height", height, "cause", err)
		default:
			return nil, nil, nil, fmt.Errorf("loading the snapshot of block %d: %w", height, err)
		}
	}
	if paged == nil {
		return nil, nil, damaged, nil
	}
	if machine, err = ledger.Resume(rules, k.Genesis, paged, &pagedAt.Header); err != nil {
		return nil, nil, nil, fmt.Errorf("opening the state of block %d: %w", pagedAt.Header.Height, err)
	}
	return machine, &pagedAt.Certificate, damaged, nil
}

// CheckedFirstState loads a first state, and fails with ErrFirstState unless it is the one that a genesis names.
func CheckedFirstState(genesis *chain.Genesis, load func() (*state.Tree, error)) (*state.Tree, error) {
	tree, err := load()
	if err == nil && tree.Root() != genesis.FirstState {
		err = errors.New("it is not the one that the genesis names")
	}
	if err != nil && !errors.Is(err, largestate.ErrNotStored) {
		return nil, fmt.Errorf("%w (%w)", ErrFirstState, err)
	}
	return tree, err
}

// AfterBlock takes the block that has just become a machine's head.
func (k *Keeper) AfterBlock(machine *ledger.Machine, executed *ledger.Executed, commit *chain.Certificate) {
	header := &executed.Block.Header
	k.noteHorizon(header)
	for _, delivery := range executed.Body.Relayed() {
		if delivery.Packet != nil {
			k.noteHorizon(&delivery.Packet.Header)
		}
	}
	cost := replayCost(uint64(header.TxCount), machine.Head().IsQuick())
	k.txs, k.waypoints.txs = k.txs+cost, k.waypoints.txs+cost
	if due := k.isDueAfter(machine); machine.State().IsOnDisk() {
		k.cache.afterBlock(k.Snapshots.Large, machine.State(), header)
		k.checkpointAfterBlock(machine, commit, due)
	} else if due || k.lacksSnapshot && !k.writing {
		k.snapshot(machine, commit)
	}
	k.waypointAfterBlock(machine)
	// The first pruning does not wait for a snapshot. By then the node would have fetched much history
	// that it does not want.
	if !k.pruned {
		if err := k.prune(header); err != nil {
			k.Fail(fmt.Errorf("dropping old blocks: %w", err))
		}
	}
	if !k.swept {
		k.swept = true
		k.sweep()
	}
}

func (k *Keeper) isDueAfter(machine *ledger.Machine) bool {
	head, txs := machine.Head(), k.txs
	// A node that starts from a full block has all that it needs to end the next turn.
	if head.IsQuick() {
		return false
	}
	if k.isBusy(machine) {
		// It needs snapshots only for its peers, so one a turn is enough.
		txs = txsAtTurn
	}
	return isDue(head.Turn(), k.Genesis.Slot, txs, k.SnapshotStep) ||
		k.SnapshotStep == 0 && isWorthItsCost(head.Turn(), k.Genesis.Slot, head.NextSigners.Len(), k.txs, head.Room.Size)
}

func (k *Keeper) noteHorizon(header *chain.Header) {
	if header.Ledger == chain.ProviderID {
		k.horizon = max(k.horizon, header.MaturedThrough)
	}
}

// Adopt takes a machine whose state has come from peers, in the place of the last.
func (k *Keeper) Adopt(machine *ledger.Machine, commit *chain.Certificate) {
	// Somebody may still be reading the old tree, so its files are left for the garbage collector to close.
	k.tree, k.savings, k.lacksSnapshot, k.cache = machine.State(), nil, true, cacheFitter{}
	if k.Snapshots.Withdraw(); k.tree.IsOnDisk() {
		k.checkpoint(machine, commit, saving{isOffered: true})
	} else {
		k.snapshot(machine, commit)
	}
}

// snapshot writes a state that is in memory, unless another is being written.
func (k *Keeper) snapshot(machine *ledger.Machine, commit *chain.Certificate) {
	if k.txs = 0; k.writing {
		return
	}
	head, version := machine.PinHead()
	k.waypoints.txs = 0
	k.writeSnapshot(&chain.CertifiedHeader{Header: *head.Header, Certificate: *commit}, version, func() {})
}

// writeSnapshot releases the version, and then calls released.
func (k *Keeper) writeSnapshot(header *chain.CertifiedHeader, version *state.Version, released func()) {
	head := &header.Header
	k.writing, k.lacksSnapshot = true, false
	var err error
	k.Chore(func() {
		defer released()
		defer version.Release()
		err = k.Snapshots.Write(header, version, k.rester())
	}, func() {
		k.writing, k.pruned, k.swept = false, false, false
		if errors.Is(err, catchup.ErrInterrupted) {
			k.lacksSnapshot = true
			return
		}
		// Every node would stop at this height, and again at each replay.
		if errors.Is(err, snapshot.ErrTooLarge) {
			k.Log.Error("no snapshot is written, so restarts grow longer and no more blocks are pruned", "height", head.Height, "cause", err)
			return
		}
		if err != nil {
			k.Fail(fmt.Errorf("saving the state of block %d: %w", head.Height, err))
			return
		}
		deleteOld := k.Snapshots.Use(head.Height)
		k.Chore(func() { err = deleteOld() }, func() {
			if err != nil {
				k.Fail(fmt.Errorf("deleting an old snapshot: %w", err))
			}
		})
	})
}

func (k *Keeper) rester() func() {
	if k.Rest == nil {
		return func() {}
	}
	resumed := k.Uptime()
	return func() {
		k.Rest(k.Uptime() - resumed)
		resumed = k.Uptime()
	}
}
