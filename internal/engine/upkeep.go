package engine

import (
	"fmt"
	"sort"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

// upkeep is the state of the work that keeps restarts quick and the disk bounded.
type upkeep struct {
	// txs counts the transactions that a restart would replay.
	txs     uint64
	writing bool
	// horizon is the newest of the provider's that the node has seen.
	horizon uint64
	// pruned is whether blocks have been dropped since the start, or since the last jump to a snapshot.
	pruned bool
}

func (u *upkeep) noteHorizon(executed *ledger.Executed) {
	note := func(header *chain.Header) {
		if header.Ledger == chain.ProviderID {
			u.horizon = max(u.horizon, header.MaturedThrough)
		}
	}
	note(&executed.Block.Header)
	for _, delivery := range executed.Body.Deliveries {
		if delivery.Packet != nil {
			note(&delivery.Packet.Header)
		}
	}
}

// A snapshot may be taken every step. It is taken once a restart would replay more than a second or
// two of work. That depends only on the blocks, so all nodes hold the same snapshots, and a new
// one can fetch chunks from many.
const (
	defaultSnapshotStep = 30
	txsPerStep          = 6_000
	mostStepsApart      = 20
)

func (e *Engine) snapshotStep() uint64 {
	if e.config.SnapshotStep != 0 {
		return e.config.SnapshotStep
	}
	return defaultSnapshotStep
}

// loadState starts the machine from the newest sound snapshot, or from the first state.
func (e *Engine) loadState() error {
	genesis, rules := e.config.Genesis, e.config.Rules
	if last, err := e.blocks.Header(e.blocks.Last()); err == nil && last.Header.Domain != genesis.Domain {
		return fmt.Errorf("the data folder belongs to another ledger or network than %s; give each its own", genesis.Name)
	}
	for _, height := range e.snapshots.Heights() {
		tree, header, err := e.snapshots.Load(height)
		if err == nil {
			if e.machine, err = ledger.Resume(rules, genesis, tree, &header.Header); err == nil {
				e.commit = &header.Certificate
				return nil
			}
		}
		e.log.Warn("a snapshot is damaged, and the state will be rebuilt", "height", height, "cause", err)
		if err := e.snapshots.Remove(height); err != nil {
			return err
		}
	}
	tree, err := e.config.FirstState()
	if err == nil {
		e.machine, err = ledger.Start(rules, genesis, tree)
	}
	if err != nil {
		return fmt.Errorf("loading the first state: %w", err)
	}
	return nil
}

// adopt jumps to a verified state from peers.
func (e *Engine) adopt(tree *state.Tree, header *chain.CertifiedHeader) {
	machine, err := ledger.Resume(e.config.Rules, e.config.Genesis, tree, &header.Header)
	if err != nil {
		e.fail(fmt.Errorf("resuming from the snapshot of block %d: %w", header.Header.Height, err))
		return
	}
	e.height.discard()
	e.machine, e.commit, e.upkeep.pruned = machine, &header.Certificate, false
	e.log.Info("restored the state from peers", "height", header.Header.Height)
	e.writeSnapshot()
	e.config.OnFinal(Final{Head: e.Head(), Round: e.commit.Round})
	e.height = nil
	e.enterHeight()
}

func (e *Engine) considerSnapshot() {
	head, step := e.Head(), e.snapshotStep()
	e.upkeep.txs += uint64(head.Header.TxCount)
	// The offset keeps one machine's ledgers from all writing at once.
	place := head.Height + 7*uint64(e.config.Genesis.Slot)
	if place%step == 0 && (e.upkeep.txs >= txsPerStep*step || place%(mostStepsApart*step) == 0 || e.config.SnapshotStep != 0) {
		e.writeSnapshot()
	}
}

func (e *Engine) writeSnapshot() {
	e.upkeep.txs = 0
	if e.upkeep.writing {
		return
	}
	e.upkeep.writing = true
	header, version := &chain.CertifiedHeader{Header: *e.Head().Header, Certificate: *e.commit}, e.machine.Pin()
	var err error
	e.config.Background(func() {
		defer version.Release()
		err = e.snapshots.Write(header, version)
	}, func() {
		e.upkeep.writing = false
		if e.stopped() {
			return
		}
		if err == nil {
			err = e.snapshots.Keep(header.Header.Height)
		}
		if err == nil {
			err = e.prune()
		}
		if err != nil {
			e.fail(fmt.Errorf("saving the state of block %d: %w", header.Header.Height, err))
		}
	})
}

// considerPruning does not leave the first pruning to the next snapshot. By then the node would have
// fetched much history that it does not want, and on a full disk that snapshot never comes.
func (e *Engine) considerPruning() {
	if !e.upkeep.pruned {
		if err := e.prune(); err != nil {
			e.fail(fmt.Errorf("dropping old blocks: %w", err))
		}
	}
}

// prune drops old blocks if the operator asked for that, except those still needed: to replay from
// a snapshot, to tell whether a recent transaction is saved, or for evidence and relays, which
// reach back to the provider's horizon.
func (e *Engine) prune() error {
	head := e.Head()
	if e.config.KeepBlocks == 0 || head.Height <= e.config.KeepBlocks {
		return nil
	}
	first, snapshots := e.blocks.First(), e.snapshots.Heights()
	if len(snapshots) == 0 {
		return nil
	}
	needed := func(i int) bool {
		header, err := e.blocks.Header(first + uint64(i))
		return err != nil || header.Header.NextProviderHeight >= e.upkeep.horizon ||
			header.Header.Time.Add(2*chain.MaxTxLifetime) >= head.Time
	}
	below := min(head.Height-e.config.KeepBlocks, snapshots[len(snapshots)-1])
	if below <= first || needed(0) {
		return nil
	}
	e.upkeep.pruned = true
	return e.blocks.Prune(first + uint64(sort.Search(int(below-first), needed)))
}
