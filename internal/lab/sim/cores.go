package sim

import (
	"time"

	"harbor/internal/engine/flow"
)

// describeMachine is what a real node learns through its supervisor.
func (p *process) describeMachine(used float64) flow.Machine {
	p.coresUsed = used
	if p.world.plan.costs == nil || p.validator == nil {
		// Computing is free.
		return flow.Machine{Cores: 1 << 20}
	}
	cores := p.validator.machine.cores
	machine := flow.Machine{Cores: float64(cores.units) * (1 - cores.stolen), Limit: cores.limit}
	for _, n := range p.world.nodes {
		switch {
		case n.process == nil || n.validator == nil || n.validator.machine.cores != cores:
		case n.validator != p.validator:
			machine.Foreign += n.process.coresUsed
		case n.process != p:
			machine.Ledgers, machine.Others = machine.Ledgers+1, machine.Others+n.process.coresUsed
		default:
			machine.Ledgers++
		}
	}
	machine.Foreign += min(cores.others, max(machine.Cores-used-machine.Others-machine.Foreign, 0))
	return machine
}

func (p *process) processorTime() time.Duration {
	if p.world.plan.costs == nil {
		return 0
	}
	return p.computed()
}
