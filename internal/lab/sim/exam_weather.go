package sim

import (
	"slices"
	"time"

	"harbor/internal/lab/schedule"
)

// Weather is what some blows of a schedule add up to.
type weather struct {
	// dropped tells for two sites whether no packet passes from the first to the second, and muted whether none with data does.
	dropped, muted [][]bool
	// ailments is by validator.
	ailments []ailments
}

// ailments are what is wrong with one validator's machine. A zero is no limit.
type ailments struct {
	frozen, killed, powerless bool
	clock                     time.Duration
	loss, threadsACore        float64
	mbit, diskOperations      float64
	cores                     float64
}

func (w *weather) of(n *node) *ailments { return &w.ailments[n.validator.index] }

// tighter returns the lower of two limits, of which 0 is none.
func tighter(a, b float64) float64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

func (a *ailments) add(b *schedule.Blow) {
	switch b.Kind {
	case schedule.Freeze, schedule.FreezeLeaders:
		a.frozen = true
	case schedule.Kill:
		a.killed = true
	case schedule.PowerCut:
		a.powerless = true
	case schedule.Clock:
		a.clock += times(time.Millisecond, b.Amount)
	case schedule.Loss:
		a.loss = max(a.loss, b.Amount/100)
	case schedule.OtherWork:
		a.threadsACore += b.Amount
	case schedule.ThinLink:
		a.mbit = tighter(a.mbit, b.Amount)
	case schedule.SlowDisk:
		a.diskOperations = tighter(a.diskOperations, b.Amount)
	case schedule.CPULimit:
		a.cores = tighter(a.cores, b.Amount)
	case schedule.Cut, schedule.Unheard, schedule.CutLinks, schedule.Muted, schedule.MuteLinks, schedule.Burst:
	}
}

func weatherOf(layout *schedule.Layout, blows []*schedule.Blow) *weather {
	w := &weather{dropped: make([][]bool, layout.Sites()), muted: make([][]bool, layout.Sites()), ailments: make([]ailments, len(layout.Stakes))}
	for from := range w.dropped {
		for to := range layout.Sites() {
			w.dropped[from] = append(w.dropped[from], slices.ContainsFunc(blows, func(b *schedule.Blow) bool { return b.Drops(from, to) }))
			w.muted[from] = append(w.muted[from], slices.ContainsFunc(blows, func(b *schedule.Blow) bool { return b.Mutes(from, to) }))
		}
	}
	for _, b := range blows {
		for i := range w.ailments {
			if b.Hits[i] {
				w.ailments[i].add(b)
			}
		}
	}
	return w
}

// A dealer plays a schedule's faults.
type dealer struct {
	world  *world
	layout *schedule.Layout
	blows  []*schedule.Blow
	// start is when the first phase begins.
	start time.Duration
}

// during returns the blows that are in force at some time from one to another.
func (d *dealer) during(from, to time.Duration) []*schedule.Blow {
	return slices.DeleteFunc(slices.Clone(d.blows), func(b *schedule.Blow) bool { return d.start+b.At > to || d.start+b.End() <= from })
}

// rate returns the real transactions a second that a ledger is offered while some blows are in force.
func rate(ledger string, usual float64, blows []*schedule.Blow) float64 {
	for _, b := range blows {
		if b.Loads(ledger) {
			usual = max(usual, b.Amount)
		}
	}
	return usual
}

func (d *dealer) begin(l *load) {
	w := d.world
	change := func() {
		blows := d.during(w.now, w.now)
		w.setWeather(weatherOf(d.layout, blows))
		for _, c := range w.ledgers {
			c.turns.underBlows = len(blows) > 0
		}
		for _, ledger := range l.ledgers {
			ledger.rate = rate(ledger.String(), l.rate, blows)
		}
	}
	for _, b := range d.blows {
		w.after(d.start+b.At-w.now, func() {
			w.countFault(string(b.Kind), &b.Fault)
			if change(); b.Kind == schedule.FreezeLeaders {
				d.ambushLeaders(b, change)
			}
		})
		w.after(d.start+b.End()-w.now, change)
	}
}

// ambushLeaders aims a blow, shortly before a block is due, at the leaders of its first rounds. It waits
// for a height at which they differ, and hold under a third of the power.
func (d *dealer) ambushLeaders(b *schedule.Blow, strike func()) {
	w := d.world
	c := w.ledgers[slices.IndexFunc(w.ledgers, func(c *chronicle) bool { return c.String() == b.On })]
	interval := w.plan.settings.BlockInterval.Std()
	untilDue := c.newest().Header.Time.Since(epoch).Std() + interval - w.now
	if untilDue < interval/4 {
		untilDue = max(untilDue, 0) + interval
	}
	w.after(untilDue-w.upTo(interval/4), func() {
		if w.now >= d.start+b.End() {
			return
		}
		var leaders []int
		for round := range uint32(b.Amount) {
			if leader := c.newest().nextLeader(round).index; !slices.Contains(leaders, leader) {
				leaders = append(leaders, leader)
			}
		}
		if len(leaders) < int(b.Amount) || 3*d.layout.Power(func(i int) bool { return slices.Contains(leaders, i) }) >= 1 {
			d.ambushLeaders(b, strike)
			return
		}
		for _, i := range leaders {
			b.Hits[i] = true
		}
		w.note("the leaders %v freeze", leaders)
		strike()
	})
}

func (w *world) setWeather(now *weather) {
	w.weather = now
	costs, onCores := w.plan.costs, map[*shared]ailments{}
	for i, v := range w.validators {
		a, m := now.ailments[i], &v.machine
		// Validators may share their cores, which then suffer the worst that any of them does.
		worst := onCores[m.cores]
		worst.cores, worst.threadsACore = tighter(worst.cores, a.cores), max(worst.threadsACore, a.threadsACore)
		onCores[m.cores], m.frozen = worst, a.frozen
		m.cores.restrict(tighter(float64(costs.cores), worst.cores), worst.threadsACore*float64(costs.hostCores))
		m.uplink.restrict(a.mbit/float64(costs.uplinkMbit), 0)
		m.downlink.restrict(a.mbit/float64(costs.uplinkMbit), 0)
		m.disk.restrict(a.diskOperations/flushOperations*flushWait.Seconds(), 0)
	}
	for _, n := range w.nodes {
		n.suffer(now.of(n))
	}
}

func (n *node) suffer(a *ailments) {
	if n.step != a.clock {
		n.step, n.stepBefore, n.steppedAt = a.clock, n.step, n.world.now
	}
	switch {
	case a.powerless && n.process != nil:
		n.cutPower()
	case a.killed:
		n.kill()
	case !a.powerless:
		n.start()
	}
	switch p := n.process; {
	case p == nil:
	case a.frozen && p.pauses == 0:
		p.pause()
	case !a.frozen && p.pauses > 0:
		p.resume()
	}
}

// strikesAt reports whether a fault other than a burst begins at that very time.
func (d *dealer) strikesAt(at time.Duration) bool {
	return slices.ContainsFunc(d.blows, func(b *schedule.Blow) bool { return d.start+b.At == at && b.Kind != schedule.Burst })
}

// joins reports whether packets pass both ways between two sites.
func (w *weather) joins(a, b int) bool {
	return !w.dropped[a][b] && !w.dropped[b][a] && !w.muted[a][b] && !w.muted[b][a]
}
