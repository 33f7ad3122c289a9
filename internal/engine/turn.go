package engine

import (
	"harbor/internal/engine/height"
	"harbor/internal/engine/job"
	"harbor/internal/engine/pace"
)

// stepsPerCall bounds the work of one call, so that it cannot shut out the links.
const stepsPerCall = 32

// Tick is the call that Clock.WakeAt asks for. An extra one is harmless.
func (e *Engine) Tick() {
	if now := e.env.Uptime(); now >= e.wake {
		e.env.Pace.Woke(e.wake, now)
	}
	e.wake = pace.Never
	e.advance()
}

// advance follows every event, and gives each part a turn to do what is due. A part looks at the state, not at the
// event that led here, so nothing can be missed by events that come in an odd order.
//
// Each part notes its next deadline on the alarm, and only here is the node's timer set, for the earliest of them.
func (e *Engine) advance() {
	var alarm pace.Alarm
	for steps := 0; !e.stopped(); steps++ {
		if alarm = pace.NewAlarm(e.env.Uptime()); steps == stepsPerCall {
			alarm.Set(alarm.Now)
			break
		}
		if !e.step(e.height, &alarm) {
			break
		}
	}
	if e.stopped() {
		return
	}
	e.tend(e.height, &alarm)
	e.pen.Advance()
	// Most deadlines are met, and to wake an idle process for each costs far more than to move its timer.
	// One that has passed stays, since its lateness is a measure of the machine.
	if alarm.At < e.wake || alarm.At > e.wake && alarm.Now < e.wake && alarm.At != pace.Never {
		e.wake = alarm.At
		e.config.Clock.WakeAt(e.wake)
	}
}

// step runs the parts that move consensus on, until one changes what those before it go by. It reports whether one did.
func (e *Engine) step(h *height.Height, alarm *pace.Alarm) bool {
	if err := e.sync.Mend(e.head.Height, alarm); err != nil {
		e.fail(err)
		return true
	}
	e.seat.LookForTwin(h)
	if e.judge(h) || e.finalize(h, alarm) || e.resolve(h, alarm) || e.replayEarly() || e.voter.Vote(h, alarm) {
		return true
	}
	if e.standing.TakesDeliveries(h) {
		e.intake.Forward(h, alarm)
	} else {
		e.intake.HandOver(h, alarm)
	}
	return e.proposer.Advance(h, alarm)
}

// tend runs the parts that only start jobs and send messages, once the steps have come to rest.
func (e *Engine) tend(h *height.Height, alarm *pace.Alarm) {
	e.link.Spare(h, alarm.Now)
	e.follower.Advance(h, alarm)
	e.intake.MindCut()
	e.proposer.CheckForwards(h, alarm)
	e.deliveries.ReportConflicts(h)
	e.pipeline.Advance(h.LiveRun())
	e.voteEarly(h)
	e.ahead.CheckInherited(h, e.window.CheckedBytes(0))
	e.resolver.Server.Advance(alarm)
	e.recovery.CallRoll(h, alarm)
	e.prover.Advance(h, alarm)
	e.sectors.Advance(h.Number, alarm)

	ask := e.standing.Inquire(h, alarm)
	if len(ask) > 0 {
		e.router.CarrySkip(h)
	}
	e.standing.Prove(h, alarm)
	e.deliveries.WatchTurn(h, e.standing.TakesDeliveries(h), e.window.Work(0), alarm)
	e.standing.AskAgain(h, e.recovery.WantLocks(h, alarm))
	e.standing.AskAgain(h, append(ask, e.standing.Poll(h, alarm)...))
}

// advancing makes the end of a job an event like any other.
func (e *Engine) advancing(run job.Runner) job.Runner {
	return func(work, done func()) {
		run(work, func() {
			if !e.stopped() || e.isEndingShift() {
				done()
				e.advance()
			}
		})
	}
}

// voteEarly checks, runs and prepares the next height's block while that of h is being decided.
func (e *Engine) voteEarly(h *height.Height) {
	child, leader := e.ahead.Child(h)
	if child == nil || child.Outline() == nil {
		return
	}
	if parent := e.voter.EarlyParent(h, leader); parent != nil {
		child.Follow(e.window.CheckedBytes(0), false)
		e.pipeline.AdvanceEarly(child.Run(), parent.Hash)
		e.voter.PrepareEarly(h, parent, child)
	}
}
