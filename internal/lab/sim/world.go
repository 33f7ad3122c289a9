package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"harbor/chain"
	"harbor/internal/lab/stakemodel"
)

// epoch is the true time of the founding.
const epoch chain.Time = 1_800_000_000_000

// maxEventsAtOnce is how many events may share one instant before the run counts as spinning.
const maxEventsAtOnce = 100_000

// A world is one run. Nothing in it reads the real clock or ranges over a map in a way that matters.
type world struct {
	plan plan
	rng  *rand.Rand

	now     time.Duration
	agenda  agenda
	ordinal uint64

	validators []*validator
	// ledgers has the provider first, and is indexed by id.
	ledgers       []*chronicle
	nodes         []*node
	remoteSigners []*remoteSigner
	mesh          mesh
	// weather is nil outside an exam.
	weather *weather
	traffic traffic
	// calmAt is when the storm ends, and every fault with it.
	calmAt time.Duration
	// latestClock is the furthest that an honest node's clock has ever read.
	latestClock chain.Time
	stake       *stakemodel.Model
	checkers    []checker
	// onShown, if set, is told when a node shows a block to its clients.
	onShown func(p *process, height uint64)

	trace       io.Writer
	counts      Counts
	fingerprint uint64
	violation   *Violation
}

func newWorld(p plan, trace io.Writer) *world {
	w := &world{plan: p, rng: rand.New(rand.NewPCG(p.seed, 2)), trace: trace, counts: newCounts(), calmAt: p.storm}
	w.counts.Runs = 1
	w.note("%v", &p)
	w.found()
	w.checkers = newCheckers(w)
	for _, n := range w.nodes {
		w.after(w.upTo(100*time.Millisecond), n.start)
	}
	w.every(meshPeriod, w.tendLinks)
	w.every(relayPeriod, w.pollRelays)
	w.every(glancePeriod, w.glance)
	return w
}

type event struct {
	at time.Duration
	// ordinal keeps the events of one instant in the order in which they were made.
	ordinal uint64
	do      func()
}

type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].ordinal < a[j].ordinal
}
func (a *agenda) Push(e any) { *a = append(*a, e.(*event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) after(delay time.Duration, do func()) {
	w.ordinal++
	heap.Push(&w.agenda, &event{w.now + max(delay, 0), w.ordinal, do})
}

func (w *world) every(period time.Duration, do func()) {
	w.after(period, func() {
		do()
		w.every(period, do)
	})
}

// runUntil runs events until done, which it asks after each, and reports whether that came in time.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	defer func() {
		if cause := recover(); cause != nil {
			w.violate(promiseNoStop, "panic: %v\n%s", cause, debug.Stack())
		}
	}()
	end, atOnce := w.now+limit, 0
	for w.violation == nil {
		if done() {
			return true
		}
		if w.agenda[0].at > end {
			w.now = end
			break
		}
		next := heap.Pop(&w.agenda).(*event)
		if atOnce++; next.at > w.now {
			w.now, atOnce = next.at, 0
		}
		if atOnce > maxEventsAtOnce {
			w.violate(promiseProgress, "a node keeps asking to be woken at the same instant")
		}
		next.do()
	}
	return false
}

func (w *world) runFor(span time.Duration) { w.runUntil(span, func() bool { return false }) }

// trueTime is what a perfect clock reads.
func (w *world) trueTime() chain.Time { return epoch.Add(chain.DurationOf(w.now)) }

func (w *world) provider() *chronicle { return w.ledgers[chain.ProviderID] }

func (w *world) violate(promise, format string, arguments ...any) {
	if w.violation == nil {
		w.violation = &Violation{
			Seed: w.plan.seed, At: w.now.Round(time.Millisecond).String(), Promise: promise, Detail: fmt.Sprintf(format, arguments...),
		}
	}
}

func (w *world) note(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) countFault(kind string, detail any) {
	w.counts.Faults++
	w.counts.FaultsByKind[kind]++
	w.note("FAULT %s: %v", kind, detail)
}

func (w *world) reach(what string) { w.counts.Reached[what]++ }

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.rng.Int64N(int64(most) + 1))
}

func (w *world) chance(probability float64) bool { return w.rng.Float64() < probability }

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
