package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"harbor/internal/lab/schedule"
)

// An outlook is what a network could do under some faults. It follows from the schedule, the distances
// and the prices alone, never from what an engine did. journal/random-exam.md derives the bounds.
type outlook struct {
	*weather
	// sound tells for each validator whether it is of the healthy, connected quorum. It is nil without one.
	sound []bool
	// overloaded means that users offer more than half of what the cores can do.
	overloaded bool
	// unsettled means that a link between sound validators is cut, or that some are not sound.
	unsettled bool
	// hop is the longest way between two sound validators, round is from a proposal until all hold its
	// certificate, and period from one block to the next.
	hop, round, period time.Duration
}

// wait bounds that of a transaction which meets no faulty leader or entry node: the way to the leader, the
// time until its block, and a round. While something is wrong, it may take another round to find that out.
func (o *outlook) wait() time.Duration {
	if o.unsettled {
		return o.hop + o.period + 2*o.round
	}
	return o.hop + o.period + o.round
}

// A bench works out outlooks, each once.
type bench struct {
	*dealer
	exam     *Exam
	plan     plan
	outlooks map[string]*outlook
}

func (x *Exam) newBench(d *dealer) *bench { return &bench{d, x, x.plan(), map[string]*outlook{}} }

// linger is how long a fault still counts after its end. A stalled link's gaps between tries reach half
// its timeout, a dial takes redialGap, and a validator that has restarted sits out two blocks.
func (x *Exam) linger() time.Duration {
	return x.LinkTimeout/2 + redialGap + 2*x.BlockInterval
}

// outlook is that of all faults that count at some time from one to another, as if they struck at once.
func (b *bench) outlook(from, to time.Duration) *outlook {
	blows := b.during(from-b.exam.linger(), to)
	key := fmt.Sprint(blows)
	if b.outlooks[key] == nil {
		b.outlooks[key] = b.workOut(blows)
	}
	return b.outlooks[key]
}

func (b *bench) workOut(blows []*schedule.Blow) *outlook {
	o := &outlook{weather: weatherOf(b.layout, blows)}
	var healthy []int
	for i, v := range b.plan.validators {
		if v.adversary == "" && o.ailments[i] == (ailments{}) {
			healthy = append(healthy, i)
		}
	}
	sound := b.connect(o, healthy)
	if 3*b.layout.Power(func(i int) bool { return slices.Contains(sound, i) }) <= 2+1e-9 {
		return o
	}
	o.sound, o.unsettled = make([]bool, len(b.plan.validators)), len(sound) < len(b.plan.validators)
	for _, i := range sound {
		o.sound[i] = true
		for _, j := range sound {
			o.hop, o.unsettled = max(o.hop, b.route(o, i, j, healthy)), o.unsettled || !o.joins(i, j)
		}
	}
	var offered float64
	for _, ledger := range b.layout.Loaded {
		offered += rate(ledger, float64(b.exam.Rate), blows)
	}
	o.overloaded = offered > b.plan.costs.capacity()/2
	work := times(b.exam.BlockInterval, offered*b.plan.costs.ofPayment().Seconds())
	o.round = hopsARound*o.hop + work + leastResend
	o.period = max(b.exam.BlockInterval, o.round)
	return o
}

// hopsARound are the proposal, and for each of the two votes the way to a collector and the certificate's back.
const hopsARound = 5

// noRoute is the length of a way that does not exist.
const noRoute = time.Duration(math.MaxInt64)

// route is the time from one validator to another: straight, or if that is cut through the nearest carrier.
func (b *bench) route(o *outlook, from, to int, carriers []int) time.Duration {
	straight := func(i, j int) time.Duration {
		return b.plan.latency + b.plan.distances[b.plan.validators[i].region][b.plan.validators[j].region]/2
	}
	if o.joins(from, to) {
		return straight(from, to)
	}
	shortest := noRoute
	for _, carrier := range carriers {
		if o.joins(from, carrier) && o.joins(carrier, to) {
			shortest = min(shortest, straight(from, carrier)+straight(carrier, to))
		}
	}
	return shortest
}

// connect leaves out whoever has a route to the least power, until all that are left have routes to each other.
func (b *bench) connect(o *outlook, healthy []int) []int {
	left := slices.Clone(healthy)
	for {
		worst, mostLost := -1, 0.0
		for place, i := range left {
			if lost := b.layout.Power(func(j int) bool { return slices.Contains(left, j) && b.route(o, i, j, healthy) == noRoute }); lost > mostLost {
				worst, mostLost = place, lost
			}
		}
		if worst < 0 {
			return left
		}
		left = slices.Delete(left, worst, worst+1)
	}
}
