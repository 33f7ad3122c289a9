// Package sim runs a whole network in one goroutine: the real engines of a provider and its
// consumers, and their relays, on a simulated clock, network and disk.
//
// A seed fixes everything about a run (plan.go). First comes a storm of user traffic (traffic.go)
// and faults (faults.go), in which validators with under a third of the power may also cheat
// (adversary*.go). Then the faults end, though the cheating does not, and the network must recover
// (recovery.go). Throughout, each promise has a checker (check_*.go) that sees every vote as it
// leaves a node and every block as it becomes final.
//
// An exam (exam*.go) is the other kind of run: a steady load and a schedule of faults, in which
// computing and sending take time (costs.go, machine.go, tcp.go), so that it measures how long users wait.
// A seed can draw one (exam_draw.go), which is then held to three rules (exam_judge.go).
package sim

import (
	"context"
	"fmt"
	"io"
	"sync"
)

// Counts say how much happened, so that an idle run cannot pass for a good one.
type Counts struct {
	Runs int `json:"runs"`
	// Blocks counts each final block once, however many nodes saved it.
	Blocks       int `json:"blocks"`
	Transactions int `json:"transactions"`
	Faults       int `json:"faults"`
	// FaultsByKind counts an adversary once for each run in which it takes part.
	FaultsByKind map[string]int `json:"faults_by_kind"`
	// Reached counts the rarer things that the faults led to, such as slashes and hand-overs.
	Reached map[string]int `json:"reached"`
	// SlowestRecovery is the most simulated seconds from the end of a storm until every node was back.
	SlowestRecovery float64 `json:"slowest_recovery_seconds"`
}

func newCounts() Counts { return Counts{FaultsByKind: map[string]int{}, Reached: map[string]int{}} }

func (c *Counts) add(other Counts) {
	c.Runs += other.Runs
	c.Blocks += other.Blocks
	c.Transactions += other.Transactions
	c.Faults += other.Faults
	c.SlowestRecovery = max(c.SlowestRecovery, other.SlowestRecovery)
	for kind, count := range other.FaultsByKind {
		c.FaultsByKind[kind] += count
	}
	for kind, count := range other.Reached {
		c.Reached[kind] += count
	}
}

// An Outcome is what one run did.
type Outcome struct {
	Counts
	// Fingerprint sums up every message and its time. Equal seeds give equal ones.
	Fingerprint uint64
	// Violation is the first broken promise, or nil.
	Violation *Violation
}

// A Violation is a broken promise.
type Violation struct {
	Seed uint64 `json:"seed"`
	// At is the simulated time since the founding.
	At      string `json:"at"`
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d breaks %q at %s: %s", v.Seed, v.Promise, v.At, v.Detail)
}

// Run simulates one seed. If trace is not nil, it gets a line for each fault, block and log entry.
func Run(seed uint64, trace io.Writer) Outcome {
	w := newWorld(drawPlan(seed), trace)
	w.storm()
	w.demandRecovery()
	return Outcome{Counts: w.counts, Fingerprint: w.fingerprint, Violation: w.violation}
}

// RunMany calls run with that many seeds from first on, several at a time. It starts no more once one has
// failed or ctx has ended, and returns the violation with the lowest seed, if any.
func RunMany(ctx context.Context, run func(uint64, io.Writer) Outcome, first uint64, runs, workers int, progress func(Counts)) (Counts, *Violation) {
	var violation *Violation
	total := newCounts()
	eachSeed(ctx, first, runs, workers, func(seed uint64) Outcome { return run(seed, nil) }, func(seed uint64, outcome Outcome) bool {
		total.add(outcome.Counts)
		progress(total)
		if outcome.Violation != nil && (violation == nil || seed < violation.Seed) {
			violation = outcome.Violation
		}
		return violation == nil
	})
	return total, violation
}

// eachSeed plays seeds several at a time, and takes their outcomes one at a time. It starts no more once
// take has returned false or ctx has ended.
func eachSeed[T any](ctx context.Context, first uint64, runs, workers int, play func(seed uint64) T, take func(seed uint64, outcome T) bool) {
	var (
		mutex   sync.Mutex
		running sync.WaitGroup
		started int
		stopped bool
	)
	for range min(workers, runs) {
		running.Go(func() {
			mutex.Lock()
			defer mutex.Unlock()
			for started < runs && !stopped && ctx.Err() == nil {
				seed := first + uint64(started)
				started++
				mutex.Unlock()
				outcome := play(seed)
				mutex.Lock()
				stopped = !take(seed, outcome) || stopped
			}
		})
	}
	running.Wait()
}
