package sim

import (
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/trace"
)

// A machine is what a validator's nodes share in a run with costs.
type machine struct {
	cores, uplink *shared
	// frozen means that it answers no ping either, so its peers give up their links.
	frozen bool
}

func (w *world) newMachine() machine {
	if w.plan.costs == nil {
		return machine{}
	}
	return machine{cores: &shared{world: w, units: w.plan.costs.cores}, uplink: &shared{world: w, units: 1}}
}

func (n *node) isFrozen() bool { return n.validator != nil && n.validator.machine.frozen }

// A meter charges a process for its calls and jobs. Each runs at once and whole, so its cost is known
// only afterwards. What it does to the outside is therefore put off until the machine has served the
// work that came before.
type meter struct {
	work trace.Work
	// thread is nil unless a call or a job is running.
	thread *line
	// extra is all that was charged beside work.
	extra time.Duration
	// begun is the reading when the call or job began, and billed that up to which thread has its steps.
	begun, billed reading
	// load is the newest, taken at loadAt, when the cores had been used for so long.
	load         pace.Load
	loadAt, used time.Duration
}

// load tells how busy the validator's cores have been since the last call.
func (p *process) load() pace.Load {
	if p.world.plan.costs == nil {
		return pace.Load{}
	}
	m, cores := &p.meter, p.validator.machine.cores
	if span := p.world.now - m.loadAt; span >= 400*time.Millisecond {
		busy := float64(cores.usedByNow()-m.used) / float64(span)
		m.load, m.loadAt, m.used = pace.Load{Idle: float64(cores.units) - busy, Busy: busy}, p.world.now, cores.usedByNow()
	}
	return m.load
}

// A reading is how long a process has computed, and waited for its disk.
type reading struct{ computed, waited time.Duration }

func (p *process) readMeter() reading {
	return reading{p.world.plan.costs.ofWork(&p.meter.work) + p.meter.extra, time.Duration(p.disk.Flushes()) * flushWait}
}

// runAtCost runs a call or a job on a thread of its own, and calls served once the machine has done it.
func (p *process) runAtCost(do, served func()) {
	m, now := &p.meter, p.readMeter()
	m.thread, m.begun, m.billed = new(line), now, now
	m.extra += callCost
	do()
	p.afterWork(served)
	m.thread = nil
}

// afterWork has an effect once all that the running call or job has done so far is served.
func (p *process) afterWork(effect func()) {
	m := &p.meter
	if m.thread == nil {
		effect()
		return
	}
	now := p.readMeter()
	m.thread.add(p.validator.machine.cores, step{now.computed - m.billed.computed, now.waited - m.billed.waited, func() {
		if p.process == p {
			effect()
		}
	}})
	m.billed = now
}

// spent is the least time that the running call or job has taken, by which its clock is ahead.
func (p *process) spent() time.Duration {
	if p.meter.thread == nil {
		return 0
	}
	now := p.readMeter()
	return now.computed - p.meter.begun.computed + now.waited - p.meter.begun.waited
}

func (p *process) chargeMessage(raw []byte) {
	if costs := p.world.plan.costs; costs != nil {
		p.meter.extra += costs.ofMessage(len(raw))
	}
}

// transmit charges for sending a message, and calls sent once it has left the machine.
func (e *end) transmit(raw []byte, lane int, sent func()) {
	p := e.owner
	p.chargeMessage(raw)
	e.unsent += len(raw)
	p.afterWork(func() {
		e.outbox[lane].add(p.validator.machine.uplink, step{use: p.world.plan.costs.onUplink(len(raw)), effect: func() {
			e.unsent -= len(raw)
			sent()
		}})
	})
}
