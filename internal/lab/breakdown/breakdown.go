// Package breakdown shows where a run's time went, from the load's figures, the nodes' traces and the machines' records:
// the result beside its limit, each phase's tail, what the machines did meanwhile, and why the last ones were last.
package breakdown

import (
	"cmp"
	"math"
	"slices"

	"harbor/internal/lab/figures"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

// A Run is all that its files hold. Load and Machines may be missing.
type Run struct {
	Window   figures.Window
	Load     *figures.Report
	Nodes    []stages.Node
	Machines []usage.Machine
}

// A Table is where the time went.
type Table struct {
	Blocks int `json:"blocks"`
	// LaterRounds counts those that their first leader did not get through.
	LaterRounds int `json:"later_rounds"`
	// Rate is the transactions that the traced ledgers saved in a second.
	Rate float64 `json:"tx_per_second"`
	// Waits are those of the worst ledger.
	Waits    *figures.Waits `json:"waits,omitempty"`
	Limit    *Limit         `json:"limit,omitempty"`
	Phases   []Phase        `json:"phases"`
	Machines *Machines      `json:"machines,omitempty"`
	Last     []Straggler    `json:"last"`
	// Bounds counts the blocks by what kept them from being larger.
	Bounds  map[string]int `json:"bounds"`
	Returns []Return       `json:"returns"`
	// Missing counts, for each validator, the blocks that others have traced and it has not.
	Missing map[string]int `json:"missing"`
}

// A Tail is when half of the machines, nine in ten and the last had got somewhere, in milliseconds from a block's stamp.
type Tail [3]int64

func tailOf(times []int64) Tail {
	slices.Sort(times)
	return Tail{figures.Quantile(times, 0.5), figures.Quantile(times, 0.9), figures.Quantile(times, 1)}
}

// across returns a quantile of each of the three times, over many blocks.
func across(tails []Tail, q float64) (tail Tail) {
	for i := range tail {
		tail[i] = quantileOf(tails, q, func(t Tail) int64 { return t[i] })
	}
	return tail
}

func quantileOf[T any, V cmp.Ordered](all []T, q float64, of func(T) V) V {
	values := make([]V, len(all))
	for i, one := range all {
		values[i] = of(one)
	}
	slices.Sort(values)
	return figures.Quantile(values, q)
}

// A Phase is one stage of a block.
type Phase struct {
	Name string `json:"name"`
	// Median and P99 are over the blocks. Distance is the median if nothing but distance took time.
	Median   Tail  `json:"median_block_ms"`
	P99      Tail  `json:"p99_block_ms"`
	Distance *Tail `json:"distance_alone_ms,omitempty"`
	// MeanMs is how long the first nine machines in ten took for it, and Doing what they did meanwhile.
	MeanMs float64 `json:"mean_ms"`
	Doing  string  `json:"doing"`
}

var doing = [stages.PathLength]string{
	stages.Proposed: "waiting for the header", stages.Whole: "waiting for the body", stages.Executed: "computing",
	stages.Prepared: "flushing and signing", stages.Locked: "waiting for prepares", stages.Certified: "waiting for commits", stages.Final: "flushing",
}

// Of works the table out.
func Of(run Run) *Table {
	t := &Table{Bounds: map[string]int{}}
	if run.Load != nil {
		t.Waits = new(run.Load.WorstWaits())
	}
	journeys := stages.Journeys(run.Nodes, run.Window)
	for _, j := range journeys {
		t.Blocks, t.LaterRounds = t.Blocks+1, t.LaterRounds+int(min(j.Round, 1))
		t.Bounds[cmp.Or(j.Bound, "not traced")]++
	}
	t.Rate = savedPerSecond(run)
	world := worldOf(run)
	t.addPhases(journeys, world)
	t.Machines = machinesOf(run, t.Rate)
	t.Limit = limitOf(run.Machines, journeys, world)
	t.Returns, t.Missing = returnsOf(run), missingOf(run.Nodes, journeys)
	t.Last = stragglersOf(run, journeys, world, t.Returns)
	return t
}

// savedPerSecond spreads each block over the time since its parent, so that a short window does not gain or lose a whole one.
func savedPerSecond(run Run) (rate float64) {
	const margin = 10_000
	from, to := run.Window.From, run.Window.To
	journeys := stages.Journeys(run.Nodes, figures.Window{From: from - min(from, margin), To: to + margin})
	for i, j := range journeys {
		began := j.Stamp - 1
		if i > 0 && follows(&journeys[i-1], &j) {
			began = min(began, journeys[i-1].Stamp)
		}
		if inside := min(j.Stamp, to).Since(max(began, from)); inside > 0 {
			rate += float64(j.Txs) * float64(inside) / float64(j.Stamp.Since(began))
		}
	}
	return rate / to.Since(from).Std().Seconds()
}

func follows(parent, child *stages.Journey) bool {
	return parent.Ledger == child.Ledger && parent.Height+1 == child.Height
}

func (t *Table) addPhases(journeys []stages.Journey, world *world) {
	for stage := range stages.PathLength {
		var tails, floors []Tail
		var total, count float64
		for _, j := range journeys {
			times := make([]int64, len(j.Passages))
			for i := range j.Passages {
				times[i] = j.Passages[i].AtMs[stage]
			}
			for _, p := range j.Passages[:int(math.Ceil(0.9*float64(len(j.Passages))))] {
				total, count = total+float64(p.Step(stage)), count+1
			}
			tails = append(tails, tailOf(times))
			if f := world.floorUnder(j.Leader); f != nil {
				floors = append(floors, f.tails[stage])
			}
		}
		phase := Phase{Name: stages.NameOf(stage), Median: across(tails, 0.5), P99: across(tails, 0.99), MeanMs: total / max(count, 1), Doing: doing[stage]}
		if len(floors) > 0 {
			phase.Distance = new(across(floors, 0.5))
		}
		t.Phases = append(t.Phases, phase)
	}
}
