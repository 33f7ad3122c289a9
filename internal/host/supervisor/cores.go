package supervisor

import (
	"math"
	"runtime"
	"sync/atomic"

	"harbor/internal/engine/flow"
	"harbor/internal/host/child"
	"harbor/internal/sleep"
)

// isNews reports whether a count of cores has changed enough to be worth a message. Steady ledgers send none.
func isNews(cores, told float64) bool { return math.Abs(cores-told) > max(0.03, told/4) }

// shareCores tells each node what the validator's other ledgers use, if that is news to it. The Go runtime
// knows the validator's cores, under a container's limit too.
func (f *fleet) shareCores() {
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
		p.tellMachine(flow.Machine{Cores: float64(runtime.GOMAXPROCS(0)), Ledgers: len(running), Others: max(total-p.coresUsed(), 0)})
	}
}

func (p *process) coresUsed() float64 { return math.Float64frombits(p.used.Load()) }

func (p *process) tellMachine(machine flow.Machine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if told := p.want.Machine; told.Cores != machine.Cores || told.Ledgers != machine.Ledgers || isNews(machine.Others, told.Others) {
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

// grant is called under the hold on the engine, so it waits for nothing.
func (c *coreShare) grant(used float64) float64 {
	if isNews(used, math.Float64frombits(c.used.Load())) {
		c.used.Store(math.Float64bits(used))
		c.changed.Ring()
	}
	return c.machine.Load().Grant(used)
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
		// Blocks are about half of a busy node's work, and come in bursts.
		if wanted := max(usual, int(min(math.Ceil(6*used), c.machine.Load().Cores))); wanted != threads {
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
