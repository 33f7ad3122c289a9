package flow

import (
	"cmp"
	"slices"
	"time"

	"harbor/internal/engine/job"
)

// A Gauge measures how fast a node gets through blocks: their bytes, over the time in which it had a job
// under way for them. That time includes every wait for a core.
type Gauge struct {
	Uptime func() time.Duration

	// A block is checked and run, and with cores to spare both go on at once.
	checking, running, either stopwatch
	// bytes is of the height being decided.
	bytes int
	// perCore is the speed while either stage is at work, and peak that of the slower one alone.
	perCore, peak speed
}

// Checking returns a runner whose jobs count as checking a block's signatures.
func (g *Gauge) Checking(run job.Runner) job.Runner { return g.timed(&g.checking, run) }

// Running returns a runner whose jobs count as running a block.
func (g *Gauge) Running(run job.Runner) job.Runner { return g.timed(&g.running, run) }

func (g *Gauge) timed(stage *stopwatch, run job.Runner) job.Runner {
	count := func(jobs int) {
		now := g.Uptime()
		stage.add(jobs, now)
		g.either.add(jobs, now)
	}
	return func(work, done func()) {
		count(+1)
		run(work, func() {
			count(-1)
			done()
		})
	}
}

// Count takes the bytes of transactions in a part that has been checked.
func (g *Gauge) Count(bytes int) { g.bytes += bytes }

// A block's fixed costs count as so many bytes, which lets an idle ledger measure its machine too.
const fixedBytes = 16 << 10

func (g *Gauge) sample(period time.Duration) {
	// A block that came whole, from a peer or the log, was not timed.
	if busy := g.either.read(g.Uptime()); busy > 0 || g.bytes > 0 {
		g.perCore.take(g.bytes+fixedBytes, busy, period)
		g.peak.take(g.bytes+fixedBytes, max(g.checking.read(g.Uptime()), g.running.read(g.Uptime())), period)
	}
}

func (g *Gauge) restart() {
	for _, s := range []*stopwatch{&g.checking, &g.running, &g.either} {
		s.read(g.Uptime())
		s.busy = 0
	}
	g.bytes = 0
}

// A stopwatch runs while it has a job.
type stopwatch struct {
	jobs        int
	since, busy time.Duration
}

func (s *stopwatch) add(jobs int, now time.Duration) {
	s.read(now)
	s.jobs += jobs
}

func (s *stopwatch) read(now time.Duration) time.Duration {
	if s.jobs > 0 {
		s.busy += max(now-s.since, 0)
	}
	s.since = now
	return s.busy
}

// A speed is the median of the last five blocks', or the newest one's if that is lower. So a leader that
// sends odd transactions cannot raise it on a busy ledger, and lowers it for one block.
type speed struct {
	newest  [5]sample
	current float64
	// proven is the speed as of the last block that kept the node busy.
	proven float64
}

// A sample weighs as much as its block, up to fullWeight: a small block shows little but the waits between jobs.
type sample struct {
	speed  float64
	weight int
}

const fullWeight = 1 << 20

// shortestBusy bounds a speed where the clock is too coarse to see the work.
const shortestBusy = time.Millisecond

func (s *speed) take(bytes int, busy, period time.Duration) {
	// So much of the time may have been waits that a larger block would not repeat. Within that, what was proven stands.
	slack := period / 32
	if isNearlyEmpty := bytes < 2*fixedBytes; isNearlyEmpty {
		slack = period / 4
	}
	speedIn := func(span time.Duration) float64 { return float64(bytes) / max(span, shortestBusy).Seconds() }
	copy(s.newest[1:], s.newest[:])
	s.newest[0] = sample{max(speedIn(busy), min(s.proven, speedIn(busy-slack))), min(bytes, fullWeight)}
	sorted, above := s.newest, 0
	slices.SortFunc(sorted[:], func(a, b sample) int { return cmp.Compare(a.speed, b.speed) })
	for _, each := range sorted {
		above += each.weight
	}
	for below, i := 0, 0; below < above; i++ {
		below, above = below+sorted[i].weight, above-sorted[i].weight
		if s.current = min(s.newest[0].speed, sorted[i].speed); busy >= slack {
			s.proven = sorted[i].speed
		}
	}
}
