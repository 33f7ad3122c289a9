package sim

import (
	"time"

	"harbor/internal/engine/trace"
	"harbor/internal/p2p/wire"
)

// A machine is what a validator's nodes share in a run with costs.
type machine struct {
	cores, uplink, downlink, disk *shared
	// frozen means that it answers no ping either, so its peers give up their links.
	frozen bool
}

func (w *world) newMachine() machine {
	costs := w.plan.costs
	if costs == nil {
		return machine{}
	}
	m := machine{
		cores:  &shared{world: w, units: costs.hostCores, limit: float64(costs.cores), stolen: costs.profile.drawTheft(w.rng)},
		uplink: &shared{world: w, units: 1}, downlink: &shared{world: w, units: 1}, disk: &shared{world: w, units: parallelFlushes},
	}
	if costs.oneMachine && len(w.validators) > 0 {
		m.cores = w.validators[0].machine.cores
	}
	return m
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
	// begun is what had been computed when the call or job began, and billed that up to which thread has its steps.
	begun, billed time.Duration
	// waited is the least time that the running call or job has waited for flushes.
	waited time.Duration
}

// computed is the processor time that the process has been charged since its start.
func (p *process) computed() time.Duration {
	return p.world.plan.costs.ofWork(&p.meter.work) + p.meter.extra
}

// runAtCost runs a call or a job on a thread of its own, and calls served once the machine has done it.
func (p *process) runAtCost(do, served func()) {
	m, now := &p.meter, p.computed()
	m.thread, m.begun, m.billed, m.waited = new(line), now, now, 0
	m.extra += callCost
	do()
	p.afterWork(served)
	m.thread = nil
}

// onACore starts a job once the scheduler has given it a core.
func (p *process) onACore(start func()) {
	w, cores := p.world, p.validator.machine.cores
	slice := w.plan.costs.profile.slice
	if slice == 0 || cores.threads() < float64(cores.units) {
		start()
		return
	}
	w.after(w.upTo(2*slice), func() {
		if p.process == p {
			start()
		}
	})
}

// afterWork has an effect once all that the running call or job has done so far is served.
func (p *process) afterWork(effect func()) {
	m := &p.meter
	if m.thread == nil {
		effect()
		return
	}
	now := p.computed()
	m.thread.add(step{p.validator.machine.cores, now - m.billed, func() {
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
	return p.computed() - p.meter.begun + p.meter.waited
}

// chargeFlush has the running call or job wait for the disk, after the work that came before.
func (p *process) chargeFlush() {
	if m := &p.meter; m.thread != nil {
		p.afterWork(func() {})
		m.thread.add(step{p.validator.machine.disk, flushWait, func() {}})
		m.waited += flushWait
	}
}

func (p *process) chargeMessage(raw []byte) {
	if costs := p.world.plan.costs; costs != nil {
		p.meter.extra += costs.ofMessage(len(raw))
	}
}

// chargeOffers charges a leader for the transactions in a message that it has read, if there are any.
func (p *process) chargeOffers(raw []byte) {
	costs := p.world.plan.costs
	if costs == nil || costs.profile.offer == 0 {
		return
	}
	if m, err := wire.Decode(raw); err == nil && m.Forward != nil {
		p.meter.extra += costs.profile.offer * time.Duration(len(m.Forward.Txs)*costs.scale)
	}
}

// transmit charges for sending a message, and calls sent once it has left the machine.
func (e *end) transmit(raw []byte, lane int, sent func()) {
	p := e.owner
	p.chargeMessage(raw)
	e.unsent += len(raw)
	p.afterWork(func() {
		e.outbox[lane].add(step{p.validator.machine.uplink, p.world.plan.costs.onUplink(len(raw)), func() {
			e.unsent -= len(raw)
			sent()
		}})
	})
}
