// Package part is what every part of the engine is given, and the rules that they all follow.
//
//   - A part has one job and its own state. It holds only the few other parts that it needs, and never the engine.
//   - Events come in as calls. Each names the height that it is about, as a *height.Height.
//   - Messages leave through the outbox, and slow work through a job.Runner.
//   - A part has no timer. When the engine gives it a turn, it notes its next deadline on a pace.Alarm.
package part

import (
	"log/slog"
	"time"

	"harbor/chain"
	"harbor/internal/engine/clockcheck"
	"harbor/internal/engine/job"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/peer"
)

// A Clock tells the time, on any goroutine.
type Clock interface {
	// Now is the wall clock, which stamps and judges blocks. It may step.
	Now() chain.Time
	// Uptime never goes back, runs on while the machine sleeps, and measures every timeout.
	Uptime() time.Duration
	// Awake is the uptime without the sleeps, so that no step of the wall clock enters it.
	Awake() time.Duration
}

// An Env is a part's surroundings. It holds nothing of the ledger's state.
type Env struct {
	Clock
	Domain chain.Domain
	Peers  *peerset.Set
	Out    *outbox.Outbox
	Pace   *pace.Pace
	// Background runs the jobs that a block waits for.
	Background job.Runner
	Work       *trace.Work
	Log        *slog.Logger
	// Fail stops the node for good.
	Fail func(error)

	clocks struct {
		clockcheck.Survey
		offset time.Duration
		// It was taken at that uptime, and at that time by the node's own clock.
		at   time.Duration
		wall chain.Time
	}
}

// Charge takes a cost from a peer's budget.
func (e *Env) Charge(p *peerset.Peer, cost time.Duration) { e.Peers.Charge(p, cost, e.Uptime()) }

// Affords charges a peer for something that consensus can do without, unless it is in debt.
func (e *Env) Affords(p *peerset.Peer, cost time.Duration) bool {
	if e.Peers.InDebt(p, e.Uptime()) {
		e.Work.Ignored.Add(1)
		return false
	}
	e.Charge(p, cost)
	return true
}

// Serve calls answer, which returns the bytes that it sends, unless the peer has had its allowance.
func (e *Env) Serve(p *peerset.Peer, answer func() (bytes int)) {
	if !e.Peers.Serve(p, e.Uptime(), answer) {
		e.Work.Ignored.Add(1)
	}
}

// AgreedTime is the median of the validators' clocks. Blocks are due and stamped by it, so a wrong clock
// delays nobody. They are still judged by the node's own, on which safety rests.
func (e *Env) AgreedTime() chain.Time {
	e.Clocks()
	return chain.TimeOf(e.Now().Std().Add(e.clocks.offset))
}

// Clocks returns what the links know of the validators' clocks. A survey visits every link, so it is kept for as
// long as the links themselves may take to notice a change, unless this node's own clock is set.
func (e *Env) Clocks() clockcheck.Survey {
	c, now, wall := &e.clocks, e.Uptime(), e.Now()
	if age := now - c.at; age >= peer.ClockLag || (wall.Since(c.wall).Std()-age).Abs() > peer.ClockStep {
		c.Survey, c.at, c.wall = e.Peers.Clocks(), now, wall
		c.offset = c.Offset()
	}
	return c.Survey
}

// TimeAfter is the time that a block after head would bear, if this node made it now by its own clock.
func (e *Env) TimeAfter(head *ledger.Head) chain.Time { return max(e.Now(), head.Time+1) }

// IsHalted reports whether the lease of head has run out.
func (e *Env) IsHalted(head *ledger.Head) bool { return e.TimeAfter(head) > head.LeaseEnd }
