package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/node/queryprocess"
	"harbor/internal/node/server"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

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
	n.learnEnd()
	n.handlers = &handlerWatch{log: n.config.Log, metrics: n.metrics}
	if config.LoadModule != nil {
		n.rules.LoadModule = n.lineage.loadModule
	}
	n.rules.Watch = n.lineage.watch
	n.rules.Watch.OnFault, n.rules.Watch.Quarantine = n.handlers.onFault, n.openQuarantine()
	n.rules.Watch.Stage = queryprocess.NewPool(n.config.Log)
	// It starts first, since a restart may meet the same handler as it replays a block.
	go n.everySecond(func() { n.handlers.look(n.rules.Watch.Running()) })
	if err := n.startEngine(); err != nil {
		return nil, err
	}
	n.recalled = n.recallEvidence()
	n.ending.Go(n.keepEvidence)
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
		Disk: n.dir, Clock: clock{n}, Network: network, Background: n.jobs.start, Chore: n.jobs.start, Rest: rest, Machine: n.config.Machine, ProcessorTime: processorTime, Log: n.config.Log,
		HostRules: n.config.HostRules, FirstStateFile: n.config.FirstState,
		OnFinal: n.onFinal, OnTurn: n.turn.raise, OnCaughtUp: n.caughtUp.raise, Work: &n.work, Retired: n.isRetired, EndedBy: n.hasEndedBy,
		LastState: n.config.lastState(), LastHeight: cmp.Or(n.config.Retired, new(Retirement)).Reached,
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
		MaxMessage: wire.MaxMessageBytes, Handler: handler{n}, IsAtWork: n.attends, Log: n.config.Log,
	})
	if err != nil {
		return errors.Join(err, opened.Close())
	}
	n.Block(n.config.Blocked)
	n.engine, network.Mesh = opened, n.mesh
	n.newest.Store(opened.Head())
	n.openEntrance()
	n.recallAccepted()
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

func (n *Node) startAPI() (err error) {
	var history *server.History
	if n.config.Index {
		if history, err = n.startIndex(); err != nil {
			return err
		}
	}
	n.api, err = server.Listen(n.config.APIListen, service{n}, server.Options{
		FirstStates: n.config.FirstStates, Modules: n.config.Modules, OwnModules: n.config.OwnModules, Scratch: n.config.Dir,
		Endorse: n.endorse, Lodger: n.lodgerAPI, History: history, Metrics: n.metrics.registry, Root: n.pages(), Log: n.config.Log,
	})
	return err
}
