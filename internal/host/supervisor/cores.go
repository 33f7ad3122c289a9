package supervisor

import (
	"cmp"
	"math"
	"runtime"
	"sync/atomic"

	"harbor/internal/engine/flow"
	"harbor/internal/host/child"
	"harbor/internal/host/supervisor/corewatch"
	"harbor/internal/sleep"
)

// isNews reports whether a count of cores has changed enough to be worth a message. Steady ledgers send none.
func isNews(cores, told float64) bool { return math.Abs(cores-told) > max(0.02, told/8) }

// processIDs returns those of the nodes that are running.
func (f *fleet) processIDs() (ids []int) {
	for _, l := range f.all() {
		if p := l.state().process; p != nil {
			ids = append(ids, p.PID())
		}
	}
	return ids
}

// takeCores takes a new reading of the machine.
func (f *fleet) takeCores(reading corewatch.Reading) {
	f.cores.Store(&reading)
	f.shareCores()
}

// shareCores tells each node what else uses the machine, if that is news to it.
func (f *fleet) shareCores() {
	host := f.cores.Load()
	if host == nil {
		return
	}
	f.sharing.Lock()
	defer f.sharing.Unlock()
	var running []*process
	var total float64
	for _, l := range f.all() {
		if p := l.state().process; p != nil && l.retired.Load() == nil {
			running, total = append(running, p), total+p.coresUsed()
		}
	}
	for _, p := range running {
		p.tellMachine(flow.Machine{
			Cores: host.Cores, Limit: host.Limit, Ledgers: len(running), Others: max(total-p.coresUsed(), 0), Foreign: host.Foreign,
		})
	}
}

func (p *process) coresUsed() float64 { return math.Float64frombits(p.used.Load()) }

func (p *process) tellMachine(machine flow.Machine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	told := p.want.Machine
	isOtherMachine := told.Cores != machine.Cores || told.Limit != machine.Limit || told.Ledgers != machine.Ledgers
	if isOtherMachine || isNews(machine.Others, told.Others) || math.Abs(machine.Foreign-told.Foreign) > machine.Cores/32 {
		p.want.Machine = machine
		p.unsent.Ring()
	}
}

// A coreShare is the node's end of shareCores.
type coreShare struct {
	machine atomic.Pointer[flow.Machine]
	used    atomic.Uint64
	changed sleep.Bell
}

func newCoreShare() *coreShare {
	c := &coreShare{changed: sleep.NewBell()}
	c.machine.Store(&flow.Machine{Cores: 1})
	return c
}

func (c *coreShare) hear(machine flow.Machine) {
	if machine.Cores > 0 {
		c.machine.Store(&machine)
	}
}

// describe is called under the hold on the engine, so it waits for nothing.
func (c *coreShare) describe(used float64) flow.Machine {
	if isNews(used, math.Float64frombits(c.used.Load())) {
		c.used.Store(math.Float64bits(used))
		c.changed.Ring()
	}
	return *c.machine.Load()
}

// report tells the supervisor what the ledger uses, until done closes. It also gives a busy ledger more
// threads, since the window keeps it within its share. An idle thread spins, so they go again afterwards.
func (c *coreShare) report(parent *child.Link, done <-chan struct{}) {
	usual := runtime.GOMAXPROCS(0)
	for threads := usual; ; {
		used := math.Float64frombits(c.used.Load())
		if parent.Send(notice{Uses: &used}) != nil {
			return
		}
		// Blocks come in bursts.
		machine := c.machine.Load()
		if wanted := max(usual, int(math.Ceil(min(4*used, machine.Cores, cmp.Or(machine.Limit, machine.Cores))))); wanted != threads {
			threads = wanted
			runtime.GOMAXPROCS(threads)
		}
		select {
		case <-c.changed:
		case <-done:
			return
		}
	}
}
