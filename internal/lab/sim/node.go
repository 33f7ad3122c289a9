package sim

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
	"harbor/internal/signer/shift"
	"harbor/internal/storage/disk/memdisk"
)

// A node is what outlives a crash: a place in the network, a clock and a disk.
type node struct {
	world *world
	// validator is nil for a follower.
	validator     *validator
	ledger        *chronicle
	name, address string
	disk          *memdisk.Disk
	// skew is how far its clock is always off, and step how far a fault has moved it besides.
	skew, step time.Duration
	// ignoresOtherClocks makes it stamp blocks by its own, however far off that is.
	ignoresOtherClocks bool
	// stepBefore is what step was until an exam changed it, at steppedAt.
	stepBefore, steppedAt time.Duration
	// distance is its share of the latency to any other node.
	distance time.Duration
	// uplinkFreeAt is when all the bulk that it has sent will have left.
	uplinkFreeAt time.Duration
	seeds        []string
	// process is nil while the node is down.
	process *process
	// heldUntil is when power returns, if it has failed everywhere.
	heldUntil time.Duration
	backups   []*memdisk.Disk
	// slowJobs counts the faults that hold up its background jobs.
	slowJobs int
	// flushTakes is how long a job that flushes takes besides, in a run without costs.
	flushTakes time.Duration
	// onFlush, if set, hears of each file that is flushed, and may change that.
	onFlush func(file string)
	backed  backed
	// recoversAt is the block that it must flush to make up for its last loss of data.
	recoversAt uint64
	// lostData means that its disk was wiped, damaged or rolled back at some time in the run.
	lostData bool
	// boot is empty in a run whose machines do not tell one boot from the next.
	boot string
	// apart, if set, is a disk for the signer's record alone. signer is that of the newest process.
	apart  *memdisk.Disk
	signer *signer.Signer
	// remote is set if it shares its signer with another node, and heir between two of its shifts.
	remote *remoteSigner
	heir   *signerLine

	// saved is the highest block for which the present disk could have given a receipt.
	saved uint64
	// pastSignatures and pastRuns are the work of its earlier processes on transactions.
	pastSignatures, pastRuns uint64
	// votedAt is when a prepare or commit last left it.
	votedAt time.Duration
	// mayStop lets the engine stop for a cause other than its disk, which is then kept in stopped.
	mayStop bool
	stopped error

	census census
}

// A process is one life of a node. It is its engine's Clock and Network.
type process struct {
	*node
	id        peer.ID
	engine    *engine.Engine
	startedAt time.Duration
	// head is the height at which the engine was last seen.
	head uint64
	// finalAtStart is the ledger's height when the process began, and answers whether it has caught up since.
	finalAtStart uint64
	answers      bool
	// alarms counts the calls of WakeAt, of which only the last stands.
	alarms  int
	targets []peer.Target
	ends    []*end
	// pauses counts the faults that hold the process still, and busy means that its loop is in a call.
	// backlog is what came for it meanwhile.
	pauses  int
	busy    bool
	backlog []func()
	meter   meter
	// coresUsed is what the engine last said that its blocks take.
	coresUsed float64
	// shownBeforeJob is nil unless a job is running.
	shownBeforeJob *uint64
	// flushed means that the newest job has flushed.
	flushed bool
	// redialAt is when each node that did not answer a dial is tried next.
	redialAt map[*node]time.Duration
	// lastDealt is the newest large part that it has sent.
	lastDealt *wire.BlockPart
	// These are for a node with a remote signer. jobs counts those under way.
	line  *signerLine
	shift shift.Number
	jobs  int
}

func (n *node) String() string { return n.name }

func (n *node) isHonest() bool { return n.validator == nil || n.validator.cheat == nil }

// isAwake reports whether the node would answer a call now.
func (n *node) isAwake() bool { return n.process != nil && n.process.pauses == 0 }

func (n *node) rules() ledger.Rules {
	switch {
	case n.ledger.isProvider():
		return ledger.Rules{Role: provider.NewRole(), Application: paddedStaking}
	case n.validator != nil && n.validator.program != nil:
		return ledger.Rules{Role: consumer.NewRole(), Application: n.validator.program}
	default:
		return ledger.Rules{Role: consumer.NewRole(), Application: paddedPayments}
	}
}

// start does nothing to a node that is up, or has no power.
func (n *node) start() {
	w := n.world
	if n.process != nil || w.now < n.heldUntil {
		return
	}
	p := &process{node: n, startedAt: w.now, finalAtStart: n.ledger.height(), redialAt: map[*node]time.Duration{}}
	binary.BigEndian.PutUint64(p.id[:], w.rng.Uint64())
	config := engine.Config{
		Genesis: n.ledger.genesis, Rules: n.rules(), FirstState: n.ledger.loadFirstState, Seeds: n.seeds, Salt: w.rng.Uint32(),
		SnapshotStep: w.plan.snapshotStep, Segments: w.plan.segments(),
		Disk: watchedDisk{n.disk, p}, Clock: p, Network: p, Background: p.inBackground, Chore: p.asChore, Log: slog.New(slog.DiscardHandler),
		Machine: p.describeMachine, ProcessorTime: p.processorTime, Nonce: chain.Hash(p.id),
		OnFinal: p.onFinal, OnTurn: func() {}, OnCaughtUp: func() {}, Work: &p.meter.work,
	}
	p.keepStateInPages(&config)
	if v := n.validator; v != nil {
		config.KeepBlocks = v.keepBlocks
		config.OnTurn = func() { w.after(time.Millisecond, func() { w.relayFor(v) }) }
	}
	if w.trace != nil {
		config.Log = slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{ReplaceAttr: withoutTime}))
	}
	w.note("%v starts", n)
	n.checkGrounds()
	if n.remote != nil {
		p.useRemoteSigner(&config)
	} else if n.validator != nil {
		n.signer = must(n.openSigner(watchedDisk{n.recordDisk(), p}))
		if config.Signer = n.signer; n.signer.Status().Copied {
			w.reach("record found to be a copy")
		}
	}
	n.process, n.stopped = p, nil
	var err error
	if p.engine, err = engine.Open(config); err != nil {
		p.onStop(err)
		return
	}
	p.head = p.engine.Head().Height
	p.checkSaved()
	p.call(p.engine.Start)
	w.after(w.upTo(20*time.Millisecond), p.dial)
}

func withoutTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

// Write takes the engine's log for the trace.
func (p *process) Write(line []byte) (int, error) {
	p.world.note("%v %s", p, strings.TrimSpace(string(line)))
	return len(line), nil
}

// kill ends the process. What it has written still reaches the disk, and its peers soon know.
func (n *node) kill() { n.halt(2 * n.world.plan.latency) }

// cutPower also drops or tears what was not flushed, and leaves the peers to find out.
func (n *node) cutPower() {
	n.halt(pick(n.world.rng, n.world.plan.latency, linkPatience))
	if n.disk.Crash(n.world.rng); n.apart != nil {
		n.apart.Crash(n.world.rng)
	}
}

func (n *node) halt(noticedWithin time.Duration) {
	if p := n.process; p != nil {
		n.process = nil
		n.pastSignatures, n.pastRuns = n.pastSignatures+p.meter.work.TxSignatures.Load(), n.pastRuns+p.meter.work.TxsRun.Load()
		for _, e := range p.ends {
			e.closed = true
			n.world.after(n.world.upTo(noticedWithin), e.far.hearClose)
		}
	}
}

// call runs something in the process's loop: now, or once the loop is free, or never if the process has ended.
func (p *process) call(do func()) {
	p.backlog = append(p.backlog, do)
	p.runBacklog()
}

func (p *process) runBacklog() {
	for p.process == p && p.pauses == 0 && !p.busy && len(p.backlog) > 0 {
		do := p.backlog[0]
		p.backlog, p.busy = p.backlog[1:], true
		if p.world.plan.costs == nil {
			do()
			p.busy = false
		} else {
			p.runAtCost(do, func() {
				p.busy = false
				p.runBacklog()
			})
		}
		if err := p.engine.Err(); errors.Is(err, shift.ErrOver) {
			p.handOver()
		} else if err != nil {
			p.onStop(err)
		} else if !p.answers && p.engine.CaughtUp() {
			p.answers = true
			p.checkCaughtUp()
		}
	}
}

func (p *process) pause() { p.pauses++ }

func (p *process) resume() {
	p.pauses--
	p.runBacklog()
}

// onStop judges why an engine gave up. After a fault of its disk it is started again, as a
// supervisor would.
func (p *process) onStop(cause error) {
	w := p.world
	w.note("%v stops: %v", p, cause)
	switch {
	case errors.Is(cause, memdisk.ErrFailed):
		w.reach("crash between two disk operations")
		p.cutPower()
		w.after(w.upTo(time.Second), p.start)
	case errors.Is(cause, syscall.EIO):
		w.reach("stop on a failed flush")
		p.kill()
		w.after(200*time.Millisecond, p.start)
	case errors.Is(cause, syscall.ENOSPC):
		w.reach("stop on a full disk")
		p.kill()
		w.after(time.Second, p.start)
	case p.mayStop:
		p.kill()
		p.stopped = cause
	default:
		w.violate(promiseNoStop, "%v stopped: %v", p, cause)
	}
}

func (p *process) asChore(work, done func()) { p.runJob(20*time.Millisecond, work, done) }

// inBackground keeps the jobs that a block waits for in proportion to the run's network.
func (p *process) inBackground(work, done func()) {
	p.runJob(min(p.world.plan.latency, 20*time.Millisecond)+100*time.Microsecond, work, done)
}

func (p *process) runJob(usual time.Duration, work, done func()) {
	w, work := p.world, p.watchingFlushes(work)
	if w.plan.costs != nil {
		p.afterWork(func() { p.onACore(func() { p.runAtCost(work, func() { p.call(done) }) }) })
		return
	}
	// A block may need several jobs in turn, so slow ones are the exception unless a fault makes them the rule.
	longest := usual
	if p.slowJobs > 0 && w.chance(0.5) || w.now < w.calmAt && w.chance(0.03) {
		longest = 2 * time.Second
	}
	w.after(w.upTo(longest), func() {
		p.call(func() {
			p.flushed = false
			work()
			var flush time.Duration
			if p.flushed {
				flush = p.flushTakes
			}
			w.after(flush+w.upTo(usual/2), func() { p.call(done) })
		})
	})
}

// Now implements engine.Clock.
func (p *process) Now() chain.Time {
	now := chain.TimeOf(epoch.Std().Add(p.world.now + p.spent() + p.skew + p.step))
	if p.isHonest() {
		p.world.latestClock = max(p.world.latestClock, now)
	}
	return now
}

// Uptime implements engine.Clock.
func (p *process) Uptime() time.Duration { return p.world.now + p.spent() - p.startedAt }

// Awake implements engine.Clock.
func (p *process) Awake() time.Duration { return p.Uptime() }

// WakeAt implements engine.Clock.
func (p *process) WakeAt(uptime time.Duration) {
	p.alarms++
	alarm := p.alarms
	p.world.after(p.startedAt+uptime-p.world.now, func() {
		if p.alarms == alarm {
			p.call(p.engine.Tick)
		}
	})
}
