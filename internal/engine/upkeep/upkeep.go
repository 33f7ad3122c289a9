// Package upkeep keeps a node's restarts quick and its disk bounded: it writes snapshots, starts from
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
	Chore        job.Runner
	// Rest, if set, is called between the chunks of a snapshot, with the time that the last one took.
	Rest   func(worked time.Duration)
	Uptime func() time.Duration
	Log    *slog.Logger
	Fail   func(error)

	// txs counts the transactions that a restart would replay.
	txs     uint64
	writing bool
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
	machine, commit, damaged, err := k.resume(rules)
	if err != nil {
		return nil, nil, err
	}
	// Nothing is deleted until the data has proved to be this release's.
	for _, height := range damaged {
		if err := k.Snapshots.Remove(height); err != nil {
			return nil, nil, err
		}
	}
	if err := k.makeRoom(); err != nil {
		return nil, nil, fmt.Errorf("dropping old blocks: %w", err)
	}
	if machine != nil {
		return machine, commit, nil
	}
	tree, err := CheckedFirstState(k.Genesis, firstState)
	if err != nil {
		return nil, nil, err
	}
	if machine, err = ledger.Start(rules, k.Genesis, tree); err != nil {
		return nil, nil, fmt.Errorf("loading the first state: %w", err)
	}
	return machine, nil, nil
}

// resume starts a machine from the newest sound snapshot, if there is one, and names the damaged ones above it. It
// fails on a snapshot that is intact and yet of no use, which a later release may have written.
func (k *Keeper) resume(rules ledger.Rules) (machine *ledger.Machine, commit *chain.Certificate, damaged []uint64, _ error) {
	for _, height := range k.Snapshots.Heights() {
		tree, header, err := k.Snapshots.Load(height)
		if err == nil {
			machine, err = ledger.Resume(rules, k.Genesis, tree, &header.Header)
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
	return nil, nil, damaged, nil
}

// CheckedFirstState loads a first state, and fails with ErrFirstState unless it is the one that a genesis names.
func CheckedFirstState(genesis *chain.Genesis, load func() (*state.Tree, error)) (*state.Tree, error) {
	tree, err := load()
	if err == nil && tree.Root() != genesis.FirstState {
		err = errors.New("it is not the one that the genesis names")
	}
	if err != nil {
		return nil, fmt.Errorf("%w (%w)", ErrFirstState, err)
	}
	return tree, nil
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
	k.txs += uint64(header.TxCount)
	if isDue(header.Height, k.Genesis.Slot, k.txs, k.SnapshotStep) {
		k.Snapshot(machine, commit)
	}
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

func (k *Keeper) noteHorizon(header *chain.Header) {
	if header.Ledger == chain.ProviderID {
		k.horizon = max(k.horizon, header.MaturedThrough)
	}
}

// Snapshot writes a machine's state, unless another is being written.
func (k *Keeper) Snapshot(machine *ledger.Machine, commit *chain.Certificate) {
	if k.txs = 0; k.writing {
		return
	}
	k.writing = true
	head, version := machine.PinHead()
	var err error
	k.Chore(func() {
		defer version.Release()
		err = k.Snapshots.Write(&chain.CertifiedHeader{Header: *head.Header, Certificate: *commit}, version, k.rester())
	}, func() {
		k.writing, k.pruned, k.swept = false, false, false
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
