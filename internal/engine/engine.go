// Package engine is one node of one ledger, without its sockets and goroutines. It feeds the rules of
// package consensus with what arrives, and carries out what they decide: it builds, spreads and runs
// blocks, signs and counts votes, and saves what is final.
//
// The clock, the network and the disk are interfaces, and one goroutine at a time may call an
// Engine. So the simulator runs exactly the code that a real node does, and a seed fixes a run.
package engine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/consensus/signer"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/pool"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/peer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
	"harbor/light"
)

// A Clock tells the time and wakes the engine.
type Clock interface {
	// Now is the wall clock, which stamps and judges blocks. It may step.
	Now() chain.Time
	// Uptime never steps, and measures every timeout.
	Uptime() time.Duration
	// WakeAt asks for a call of Tick at that uptime, in place of the one asked for before.
	WakeAt(uptime time.Duration)
}

// A Network is the part of a peer.Mesh that the engine uses.
type Network interface {
	catchup.Network
	Want(targets []peer.Target)
	Know(keys []chain.PublicKey)
}

// Config is what an engine runs on.
type Config struct {
	Genesis *chain.Genesis
	Rules   ledger.Rules
	// FirstState is called only if the disk holds no snapshot.
	FirstState func() (*state.Tree, error)
	// Keys are none for a follower, and two around a rotation.
	Keys  []chain.PrivateKey
	Seeds []string
	// Checkpoint, if set, is believed in place of any older set, unless Liable speaks for that one.
	Checkpoint *light.Checkpoint
	Liable     light.Liable
	// KeepBlocks is how many blocks to keep at least, or 0 to keep all.
	KeepBlocks uint64
	// SnapshotStep and Segments are zero except in a simulation, which has few blocks to play with.
	SnapshotStep uint64
	Segments     blockstore.Options
	// Salt makes nodes differ in which peers they turn to.
	Salt uint32

	Disk    disk.FS
	Clock   Clock
	Network Network
	// Background runs work on another goroutine, and afterwards calls done as the engine's caller.
	Background func(work, done func())
	Log        *slog.Logger
	// Work, if set, is where the engine counts the costly things that it does.
	Work *trace.Work
	// OnFinal is called once a block is flushed, and OnTurn when Turn or Evidence has changed.
	OnFinal func(Final)
	OnTurn  func()
}

// An Engine is one node.
type Engine struct {
	config    Config
	log       *slog.Logger
	machine   *ledger.Machine
	blocks    *blockstore.Store
	snapshots *catchup.Snapshots
	sync      *catchup.Sync
	signer    *signer.Signer
	recovery  *consensus.Recovery

	// commit is the certificate of the machine's head, or nil at height 0.
	commit *chain.Certificate
	height *height
	// past holds the tallies of the heights just before, newest last.
	past     []*consensus.Tally
	patience time.Duration

	links      links
	txs        *pool.Txs
	forwarding forwarding
	deliveries pool.Deliveries
	detected   []*chain.Evidence
	upkeep     upkeep
	standing   standing
	// checkingOffers means that another goroutine is checking a batch of them.
	checkingOffers bool

	wake time.Duration
	err  error
}

const (
	poolBytes = 16 << 20
	// stepsPerCall bounds the work of one call, so that a long replay does not shut out the links.
	stepsPerCall = 32
)

// Open recovers a node from its disk, whatever that holds. It does not use the network yet.
func Open(config Config) (_ *Engine, err error) {
	config.Work = cmp.Or(config.Work, new(trace.Work))
	e := &Engine{
		config: config, log: config.Log, links: newLinks(), txs: pool.NewTxs(poolBytes),
		patience: consensus.BasePatience, wake: consensus.Forever,
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, e.Close())
		}
	}()
	if e.blocks, err = blockstore.Open(config.Disk, config.Segments); err != nil {
		return nil, fmt.Errorf("opening the block log: %w", err)
	}
	if e.signer, err = signer.Open(config.Disk, config.Genesis.Domain, config.Keys); err != nil {
		return nil, fmt.Errorf("opening the record of votes: %w", err)
	}
	if e.snapshots, err = catchup.OpenSnapshots(config.Disk); err != nil {
		return nil, fmt.Errorf("opening the snapshots: %w", err)
	}
	if err := e.loadState(); err != nil {
		return nil, err
	}
	e.sync = catchup.NewSync(catchup.Config{
		Domain: config.Genesis.Domain, Checkpoint: config.Checkpoint, Liable: config.Liable, SnapshotGap: 4 * e.snapshotStep(),
		Disk: config.Disk, Blocks: e.blocks, Snapshots: e.snapshots, Network: config.Network, Log: e.log,
	})
	e.recovery = consensus.NewRecovery(e.ownKeys(), e.flushedPosition())
	return e, nil
}

// Start sets the engine going. It comes before any other event.
func (e *Engine) Start() {
	e.standing.startHeight, e.standing.startTime = e.flushedPosition().Height, e.config.Clock.Now()
	e.enterHeight()
	e.advance()
}

// Stop makes the engine ignore every further event.
func (e *Engine) Stop() { e.fail(errors.New("the node has stopped")) }

// Close closes the files of an engine that has stopped, and whose background work has ended.
func (e *Engine) Close() error {
	var errs []error
	if e.sync != nil {
		errs = append(errs, e.sync.Close())
	}
	if e.snapshots != nil {
		errs = append(errs, e.snapshots.Close())
	}
	if e.signer != nil {
		errs = append(errs, e.signer.Close())
	}
	if e.blocks != nil {
		errs = append(errs, e.blocks.Close())
	}
	return errors.Join(errs...)
}

// Err returns why the engine has stopped for good, or nil. A stopped engine ignores every event.
func (e *Engine) Err() error { return e.err }

func (e *Engine) stopped() bool { return e.err != nil }

func (e *Engine) fail(err error) {
	if !e.stopped() {
		e.err = err
	}
}

// Head returns the newest final block whose state the node holds.
func (e *Engine) Head() *ledger.Head { return e.machine.Head() }

// Pin returns the head's state.
func (e *Engine) Pin() *state.Version { return e.machine.Pin() }

// Blocks returns the block log, which any goroutine may read.
func (e *Engine) Blocks() *blockstore.Store { return e.blocks }

func (e *Engine) now() time.Duration { return e.config.Clock.Uptime() }

func (e *Engine) ownKeys() []chain.PublicKey {
	keys := make([]chain.PublicKey, len(e.config.Keys))
	for i, key := range e.config.Keys {
		keys[i] = key.Public()
	}
	return keys
}

// Tick is the call that Clock.WakeAt asks for. An extra one is harmless.
func (e *Engine) Tick() {
	e.wake = consensus.Forever
	e.advance()
}

// advance does everything that is due. Each duty looks at the state, not at the event that led
// here, so none can be missed by an event that comes in an odd order.
func (e *Engine) advance() {
	var wake alarm
	for steps := 0; !e.stopped(); steps++ {
		wake = alarm(consensus.Forever)
		if steps == stepsPerCall {
			wake.set(e.now())
			break
		}
		if !e.finalize(&wake) && !e.catchUp(&wake) && !e.replayEarly() && !e.vote(&wake) {
			e.checkOffers(&wake)
			e.sendAhead(&wake)
			e.buildEarly(&wake)
			e.pull(&wake)
			e.askOthers(&wake)
			e.reportConflicts()
			e.forward(&wake)
			e.watch(&wake)
			break
		}
	}
	// A wake that comes too soon costs less than moving the timer at every message.
	if time.Duration(wake) < e.wake && !e.stopped() {
		e.wake = time.Duration(wake)
		e.config.Clock.WakeAt(e.wake)
	}
}

// An alarm keeps the earliest of the uptimes at which something will be due.
type alarm time.Duration

func (a *alarm) set(at time.Duration) { *a = min(*a, alarm(at)) }

// reached reports whether an uptime has come, and otherwise sets the alarm for it.
func (a *alarm) reached(at, now time.Duration) bool {
	if now < at {
		a.set(at)
	}
	return now >= at
}
