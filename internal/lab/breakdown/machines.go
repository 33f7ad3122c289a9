package breakdown

import (
	"harbor/internal/lab/usage"
)

// Machines is what the validators' machines did.
type Machines struct {
	Count int `json:"count"`
	// Processors counts them by model.
	Processors map[string]int `json:"processors"`
	Gauges     []Gauge        `json:"gauges"`
}

// A Gauge is one measure, over the machines.
type Gauge struct {
	Name   string  `json:"name"`
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	Most   float64 `json:"most"`
	// MostOn is the validator that has the most.
	MostOn string `json:"most_on"`
}

// A use is one machine's record over the window.
type use struct {
	*usage.Machine
	usage.Second
}

func usesOf(run Run) (uses []use) {
	for i := range run.Machines {
		if sum := run.Machines[i].Over(run.Window.From, run.Window.To); sum.Counts[usage.Elapsed] > 0 {
			uses = append(uses, use{&run.Machines[i], sum})
		}
	}
	return uses
}

// ownCores are those that the validator's processes used.
func (u use) ownCores() float64 {
	return u.Counts.PerMs(usage.Computing) + u.Counts.PerMs(usage.Kernel)
}

func rateOf(counter usage.Counter, unit float64) func(use) float64 {
	return func(u use) float64 { return max(u.Counts.PerMs(counter)*unit, 0) }
}

func machinesOf(run Run, txPerSecond float64) *Machines {
	const mbit, mb = 1.024 * 8, 1.024
	uses := usesOf(run)
	if len(uses) == 0 {
		return nil
	}
	m := &Machines{Count: len(uses), Processors: map[string]int{}}
	for _, u := range uses {
		m.Processors[u.Processor]++
	}
	add := func(name string, of func(use) float64) {
		gauge := Gauge{Name: name, Median: quantileOf(uses, 0.5, of), P90: quantileOf(uses, 0.9, of), Most: quantileOf(uses, 1, of)}
		for _, u := range uses {
			if of(u) == gauge.Most && gauge.Most > 0 {
				gauge.MostOn = u.Validator
			}
		}
		m.Gauges = append(m.Gauges, gauge)
	}
	add("cores computing", rateOf(usage.Computing, 1))
	add("cores in the kernel, mostly sending", rateOf(usage.Kernel, 1))
	add("cores in interrupts, mostly sending", rateOf(usage.Interrupts, 1))
	add("cores in other programs, such as tunnels", rateOf(usage.OtherPrograms, 1))
	add("cores waiting for the disk", rateOf(usage.DiskWait, 1))
	add("cores stolen by the host", rateOf(usage.Stolen, 1))
	add("cores idle", rateOf(usage.Idle, 1))
	if txPerSecond > 0 {
		add("µs a transaction", func(u use) float64 { return u.ownCores() * 1e6 / txPerSecond })
	}
	add("MiB", func(u use) float64 { return float64(u.MemoryMiB) })
	add("MiB of the largest node", func(u use) float64 { return float64(u.NodeMiB) })
	add("Mbit/s sent", rateOf(usage.SentKB, mbit))
	add("Mbit/s received", rateOf(usage.ReceivedKB, mbit))
	add("MB/s written", rateOf(usage.WrittenKB, mb))
	return m
}
