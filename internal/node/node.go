// Package node runs one ledger's engine on real sockets, a real disk and the real clock, and serves
// its API.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
	"harbor/internal/node/server"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/sandbox/shelf"
	"harbor/internal/signer/shift"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
	"harbor/light"
)

// Config is what a node needs to start.
type Config struct {
	// Dir holds only what the node can get back from its peers.
	Dir     string
	Genesis *chain.Genesis
	// FirstState is the path of a snapshot file. It is read only while Dir holds no later snapshot.
	FirstState string
	// Application is the native one. It is nil on the provider, and on a ledger that was launched from a module.
	Application *app.Application
	// LoadModule gets each module that the ledger comes to. Modules is the folder from which the API serves them.
	LoadModule func(context.Context, chain.Hash) (*app.Application, error)
	Modules    shelf.Shelf
	// Validator is the name that the node is judged by, whatever its keys. A follower has none.
	Validator string
	// OpenSigner is nil for a follower. It is called before Dir is opened, and the node closes what it returns.
	// isRetired is for a signer in the node's own process, which has nobody else to ask.
	OpenSigner func(isRetired func() bool) (Signer, error)
	// Shared takes the place of OpenSigner. The node then stops with shift.ErrOver at each change of shift: see Succeed.
	Shared SharedSigner
	// PeerListen is empty for outbound links only, and APIListen for no API.
	PeerListen, APIListen string
	Seeds                 []string
	Checkpoint            *light.Checkpoint
	// TrustFor is how long the checkpoint, or a block on the disk, is good for. Zero is for ever.
	TrustFor chain.Duration
	// Consent, if it names the newest block on the disk, is as good as a block of its time.
	Consent Consent
	// Liable, on a consumer, asks the provider about a set that the checkpoint does not cover.
	Liable light.Liable
	// Tip, on a consumer, gives the newest header that the provider is proven to have read of it.
	Tip func() light.Link
	// Renewed, if set, gives the newest Checkpoint and TrustFor that the host has. The checkpoint is nil if it has none.
	Renewed func() (*light.Checkpoint, chain.Duration)
	// Retired is set if the ledger is already known to have ended.
	Retired *Retirement
	// KeepBlocks is how many blocks to keep at least, or 0 to keep all.
	KeepBlocks uint64
	// Index keeps an index of accounts, for their histories. It needs every block.
	Index bool
	// FirstStates is the folder from which a provider node serves new ledgers' first states.
	FirstStates string
	// Cores, if set, takes how many of its validator's cores the ledger uses, and returns how many it may.
	Cores   func(used float64) float64
	Blocked []chain.PublicKey
	Log     *slog.Logger

	// keys are the signer's: two around a rotation.
	keys []chain.PublicKey
}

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
	// newest is the head as last announced, so that no receipt waits for the hold on the engine.
	newest     atomic.Pointer[ledger.Head]
	retirement atomic.Pointer[Retirement]
	isUnread   atomic.Bool
	// claimedBefore is the keptEnding.Claimed with which the node started.
	claimedBefore atomic.Uint64
	// verifying admits one batch of signatures at a time, and delivering one packet or piece of evidence,
	// so that a flood leaves consensus its share.
	verifying, delivering sync.Mutex

	done     chan struct{}
	stopOnce sync.Once
	err      error
}

// RulesFor returns the rules of the provider, or of a consumer that runs application.
func RulesFor(genesis *chain.Genesis, application *app.Application) (ledger.Rules, error) {
	if genesis.Ledger == chain.ProviderID {
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, provider.Application.Check()
	}
	if genesis.Module != (chain.Hash{}) {
		// No block of such a ledger needs native code.
		return ledger.Rules{Role: consumer.NewRole(), Application: &app.Application{Name: genesis.Terms.Application}}, nil
	}
	if application == nil || application.Name != genesis.Terms.Application {
		return ledger.Rules{}, fmt.Errorf("%s runs the application %q, which this program lacks", genesis.Name, genesis.Terms.Application)
	}
	return ledger.Rules{Role: consumer.NewRole(), Application: application}, application.Check()
}

// Start recovers a node from its folder and sets it going.
func Start(config Config) (*Node, error) {
	n, err := start(&Node{config: config, lineage: newLineage()})
	if err == nil && config.Shared != nil {
		var beating context.Context
		beating, n.lineage.stopBeats = context.WithCancel(context.Background())
		go n.lineage.beat(beating, config.Shared)
	}
	return n, err
}

func start(n *Node) (_ *Node, err error) {
	config := n.config
	n.started, n.done = time.Now(), make(chan struct{})
	n.lineage.newest.Store(n)
	if n.config.Log == nil {
		n.config.Log = slog.Default()
	}
	if n.rules, err = RulesFor(config.Genesis, config.Application); err != nil {
		return nil, err
	}
	if err = n.openSigner(); err == nil && n.lineage.dir == nil {
		n.lineage.dir, err = disk.OpenDir(config.Dir)
	}
	if n.dir = n.lineage.dir; err != nil {
		return nil, errors.Join(err, n.closeSigner())
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, n.Close())
		}
	}()
	go n.everySecond(logSignaturePath(n.config.Log))
	n.metrics = newMetrics(n)
	n.Retire(config.Retired)
	n.handlers = &handlerWatch{log: n.config.Log, metrics: n.metrics}
	if config.LoadModule != nil {
		n.rules.LoadModule = n.lineage.loadModule
	}
	n.rules.Watch = n.lineage.watch
	n.rules.Watch.OnFault, n.rules.Watch.Quarantine = n.handlers.onFault, n.openQuarantine()
	// It starts first, since a restart may meet the same handler as it replays a block.
	go n.everySecond(func() { n.handlers.look(n.rules.Watch.Running()) })
	if err := n.startEngine(); err != nil {
		return nil, err
	}
	keepEnding := n.recallEnding()
	n.ending.Go(func() { n.everySecond(keepEnding) })
	if config.Validator != "" {
		go n.everySecond((&keyAlarm{node: n}).look)
	}
	if config.APIListen != "" {
		if err := n.startAPI(); err != nil {
			return nil, err
		}
	}
	n.isStarted.Store(true)
	return n, nil
}

func (n *Node) startEngine() (err error) {
	n.mutex.Lock()
	defer n.unlock()
	n.jobs.hold = func(event func()) { n.with(func(*engine.Engine) { event() }) }
	n.timer = time.AfterFunc(0, func() { n.jobs.follow(func() { n.engine.Tick() }) })
	// The mesh starts last, so that peers do not count on a node that is still loading its state.
	network := &lateMesh{}
	large := largestate.In(n.dir, n.config.Log, n.lineage.stop)
	opened, err := engine.Open(engine.Config{
		Large: large, FirstState: func() (*state.Tree, error) { return disk.Read(n.config.FirstState, large.LoadFirst) },
		Genesis: n.config.Genesis, Rules: n.rules, Signer: n.signer, Nonce: drawNonce(), Legacy: n.legacy, TakesShifts: n.config.Shared != nil,
		Seeds: n.config.Seeds, Checkpoint: n.config.Checkpoint, Liable: n.config.Liable, Tip: n.config.Tip, KeepBlocks: n.config.KeepBlocks, Salt: rand.Uint32(),
		Disk: n.dir, Clock: clock{n}, Network: network, Background: n.jobs.start, Chore: n.jobs.start, Rest: rest, Cores: n.config.Cores, Log: n.config.Log,
		OnFinal: n.onFinal, OnTurn: n.turn.raise, OnCaughtUp: n.caughtUp.raise, Work: &n.work, Retired: n.isRetired, EndedBy: n.hasEndedBy,
		Segments: blockstore.Options{Unprune: n.config.Index},
	})
	if n.legacy = nil; err != nil {
		return err
	}
	if n.vouchedAt, err = n.config.checkTrust(opened.Blocks(), chain.TimeOf(time.Now())); err != nil {
		return errors.Join(err, opened.Close())
	}
	n.mesh, err = peer.Start(peer.Config{
		Domain: n.config.Genesis.Domain, Vouch: n.vouch, Listen: n.peerListen(),
		MaxMessage: wire.MaxMessageBytes, ForProtocol4: wire.ForProtocol4, Handler: handler{n}, IsAtWork: n.attends, Log: n.config.Log,
	})
	if err != nil {
		return errors.Join(err, opened.Close())
	}
	n.Block(n.config.Blocked)
	n.engine, network.Mesh = opened, n.mesh
	n.newest.Store(opened.Head())
	n.engine.Start()
	return nil
}

func drawNonce() (nonce chain.Hash) {
	cryptorand.Read(nonce[:])
	return nonce
}

func (n *Node) loadFirstState() (*state.Tree, error) {
	return largestate.Scratch(largestate.EntriesIn(n.config.FirstState))
}

// with calls the engine under the hold, unless it never opened.
func (n *Node) with(call func(*engine.Engine)) {
	n.mutex.Lock()
	defer n.unlock()
	if n.engine != nil {
		began := time.Now()
		n.stopIfUntrusted(chain.TimeOf(began))
		// The failed read has stopped the node already, and the engine is amid an event.
		if state.Caught(func() { call(n.engine) }) != nil {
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

func (n *Node) startAPI() (err error) {
	var history *server.History
	if n.config.Index {
		if history, err = n.startIndex(); err != nil {
			return err
		}
	}
	n.api, err = server.Listen(n.config.APIListen, service{n}, server.Options{
		FirstStates: n.config.FirstStates, Modules: n.config.Modules, Scratch: n.config.Dir, Endorse: n.endorse, History: history,
		Metrics: n.metrics.registry, Root: n.pages(), Log: n.config.Log,
	})
	return err
}
