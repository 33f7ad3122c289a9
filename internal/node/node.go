// Package node runs one ledger's engine on real sockets, a real disk and the real clock, and serves
// its API.
package node

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/trace"
	"harbor/internal/engine/voting"
	"harbor/internal/ledger"
	"harbor/internal/node/accepted"
	"harbor/internal/node/server"
	"harbor/internal/p2p/peer"
	"harbor/internal/signer/shift"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

// A Node is one running ledger.
type Node struct {
	config   Config
	rules    ledger.Rules
	started  time.Time
	sleeps   sleeps
	dir      *disk.Dir
	signer   Signer
	mesh     *peer.Mesh
	metrics  *metrics
	handlers *handlerWatch
	trace    trace.Log
	api      *server.Server
	accepted *accepted.Log
	indexing errgroup.Group
	// ending writes to the folder, so Close waits for it.
	ending sync.WaitGroup

	// shift is the one that this node works for a shared signer, and legacy is from the node before it, until it has started.
	lineage   *lineage
	shift     shift.Number
	legacy    *engine.Legacy
	isStarted atomic.Bool
	blocked   atomic.Pointer[[]chain.PublicKey]

	// mutex is the hold on the engine. Whichever goroutine has an event takes it and does the work,
	// which spares a hand-over to another for each message.
	mutex  sync.Mutex
	engine *engine.Engine
	timer  *time.Timer
	jobs   jobs
	// vouchedAt is the time of the newest reason that the node had, at its start, to trust its validators.
	vouchedAt chain.Time
	// signedAfter is the height of the newest block that the signer knew to be final, at the node's start.
	signedAfter uint64
	// markedRules is the newest version of the rules that this process has marked in the folder.
	markedRules uint32

	work trace.Work
	// longestHold is the longest that one event has held the engine, in nanoseconds.
	longestHold atomic.Int64

	head, turn, caughtUp signal
	// recalled is the evidence from before the start. It never changes.
	recalled voting.Detected
	// newest is the head as last announced, so that no receipt waits for the hold on the engine.
	newest     atomic.Pointer[ledger.Head]
	retirement atomic.Pointer[Retirement]
	isUnread   atomic.Bool
	lodgers    atomic.Pointer[map[chain.LedgerID]Lodger]
	// claimedBefore is the keptEnding.Claimed with which the node started.
	claimedBefore atomic.Uint64
	entrance      entrance
	// delivering admits one packet or piece of evidence at a time, so that a flood leaves consensus its share.
	delivering sync.Mutex

	done     chan struct{}
	stopOnce sync.Once
	err      error
}

// with calls the engine under the hold, unless it never opened.
func (n *Node) with(call func(*engine.Engine)) {
	n.mutex.Lock()
	defer n.unlock()
	if n.engine != nil {
		began := time.Now()
		n.stopIfUntrusted(chain.TimeOf(began))
		var unread error
		fault := app.CatchSandboxFault(func() { unread = state.Caught(func() { call(n.engine) }) })
		if fault != nil {
			n.stop(fault)
		}
		// A failed read has stopped the node too, and the engine is amid an event.
		if fault != nil || unread != nil {
			n.engine.Stop()
		}
		if held := int64(time.Since(began)); held > n.longestHold.Load() {
			n.longestHold.Store(held)
		}
	}
}

func (n *Node) unlock() {
	if n.engine != nil && n.engine.Err() != nil {
		n.stop(n.engine.Err())
	}
	n.mutex.Unlock()
}

func (n *Node) stop(err error) {
	n.stopOnce.Do(func() {
		n.err = err
		close(n.done)
	})
}

// everySecond counts from the node's start, so that all duties share one wake-up of the process.
func (n *Node) everySecond(do func()) {
	timer := time.NewTimer(time.Second)
	defer timer.Stop()
	for {
		timer.Reset(time.Second - time.Since(n.started)%time.Second)
		select {
		case <-timer.C:
			do()
		case <-n.done:
			return
		}
	}
}

// rest leaves the processor to consensus, on this ledger and others, for as long as a chore has just used it.
func rest(worked time.Duration) { time.Sleep(min(worked, 20*time.Millisecond)) }

func (n *Node) onFinal(final engine.Final) {
	n.markRules(final.Head.Rules)
	n.newest.Store(final.Head)
	n.head.raise()
	n.metrics.observe(final)
	if n.config.OnSaved != nil {
		n.config.OnSaved(final.Head.Header)
	}
	// A state that came whole, as a snapshot, has no record.
	if final.Trace.Height > 0 {
		n.trace.Add(final.Trace)
	}
}

// Trace returns the node's records of its newest blocks, oldest first.
func (n *Node) Trace() []trace.Block { return n.trace.Blocks() }

// Block replaces the keys whose holders get no link.
func (n *Node) Block(keys []chain.PublicKey) {
	n.blocked.Store(&keys)
	n.mesh.Block(keys)
}

// Locate gives the peer addresses that validators now publish on the provider, by name.
func (n *Node) Locate(addresses map[string]string) {
	n.with(func(e *engine.Engine) { e.Locate(addresses) })
}

// NoteUnread sets whether the supervisor's reads of this node fail, for the metrics.
func (n *Node) NoteUnread(isUnread bool) { n.isUnread.Store(isUnread) }

// Done is closed when the node can go no further, or has been closed.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err returns why the node stopped by itself, once Done is closed, and otherwise nil.
func (n *Node) Err() error {
	if n.isRunning() {
		return nil
	}
	return n.err
}

// Close stops the node. Nothing is lost by killing it instead.
func (n *Node) Close() error {
	n.stop(nil)
	n.lineage.stopBeats()
	if n.config.Shared != nil {
		// This comes first, so that a standby takes over at once.
		_ = n.config.Shared.Close()
	}
	if err := n.stuck(); err != nil {
		// Nothing can interrupt it, so only the end of the process frees the files.
		return err
	}
	return errors.Join(n.end((*engine.Engine).Stop, (*engine.Engine).Close), n.dir.Close())
}

func (n *Node) stuck() error { return cmp.Or(n.handlers.stuck(), n.handlers.stuckQuery()) }

// end stops all that a node has started, and its engine in two steps.
func (n *Node) end(stopEngine func(*engine.Engine), closeEngine func(*engine.Engine) error) error {
	var errs []error
	if n.api != nil {
		errs = append(errs, n.api.Close())
	}
	if n.accepted != nil {
		n.accepted.Close()
	}
	errs = append(errs, n.indexing.Wait())
	n.ending.Wait()
	n.with(stopEngine)
	if n.mesh != nil {
		n.mesh.Close()
	}
	n.timer.Stop()
	// A job may be waiting for a signer that does not answer.
	errs = append(errs, n.closeSigner())
	n.jobs.running.Wait()
	n.with(func(e *engine.Engine) { errs = append(errs, closeEngine(e)) })
	return errors.Join(errs...)
}
