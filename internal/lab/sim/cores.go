package sim

import "harbor/internal/engine/flow"

// cores is what a real node learns through its supervisor: its share of the cores that the validator may use.
func (p *process) cores(used float64) float64 {
	p.coresUsed = used
	costs := p.world.plan.costs
	if costs == nil || p.validator == nil {
		// Computing is free. The number is finite, since the window divides by it.
		return 1 << 20
	}
	machine := flow.Machine{Cores: p.validator.machine.cores.limit}
	for _, n := range p.world.nodes {
		if n.validator == p.validator && n.process != nil {
			if machine.Ledgers++; n.process != p {
				machine.Others += n.process.coresUsed
			}
		}
	}
	return machine.Grant(used)
}
