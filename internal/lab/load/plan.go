package load

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"harbor/chain"
	"harbor/internal/sleep"
)

const (
	// laneRate is the most that one goroutine is asked to sign in a second, and one Sender to carry.
	laneRate = 40_000
	// keyringRate takes its place where each signature costs its full price.
	keyringRate = 5000
	// signAhead is how much of the plan is signed before it is due.
	signAhead = 300 * time.Millisecond
	// shortestSleep makes a fast plan go out in small bursts, and not with a timer for each transaction.
	shortestSleep = 10 * time.Millisecond
)

// A flight is one planned transaction.
type flight struct {
	tx      *chain.Tx
	planned time.Time
	entry   int
	next    story
	// movesStake marks a stake change.
	movesStake bool
}

// A lane is every stride-th transaction of a ledger's plan, from the one numbered first.
type lane struct{ first, stride int }

// lanesOf splits one share of a plan so that no goroutine has too much to sign.
func lanesOf(rate, each float64, share, shares int) []lane {
	lanes := make([]lane, int(math.Ceil(rate/float64(shares)/each)))
	for i := range lanes {
		lanes[i] = lane{share + i*shares, shares * len(lanes)}
	}
	return lanes
}

// popularity draws entry nodes with weights 1, 1/2, 1/3 and so on, in an order fixed by the seed.
type popularity struct {
	order      []int
	cumulative []float64
}

func newPopularity(nodes int, rng *rand.Rand) popularity {
	p, total := popularity{order: rng.Perm(nodes)}, 0.0
	for rank := range nodes {
		total += 1 / float64(rank+1)
		p.cumulative = append(p.cumulative, total)
	}
	return p
}

func (p popularity) draw(rng *rand.Rand) int {
	return p.order[sort.SearchFloat64s(p.cumulative, rng.Float64()*p.cumulative[len(p.order)-1])]
}

// sign fills signed with a lane's transactions. It continues a story where one is waiting.
func (d *driver) sign(l lane, signed chan<- *flight) {
	defer close(signed)
	config, domain := &d.run.config, d.target.Ledger.Domain()
	rng := rand.New(rand.NewPCG(config.Seed, uint64(domain.Ledger)<<32|uint64(l.first)))
	choices, fresh := newDraw(rng, d.target.Accounts, config.Validators), mixOf(d.target.Terms.Application, config.Validators)
	choices.Traffic = config.Traffic
	for number := l.first; ; number += l.stride {
		planned, next := config.Start.Add(config.plannedAt(number, d.target.Rate)), fresh
		if !planned.Before(d.run.endTime()) {
			return
		}
		act, isTransfer := d.drawTransfer(choices)
		if !isTransfer {
			select {
			case next = <-d.stories:
			default:
			}
			act = next(choices)
		}
		tx, err := d.signAs(act.sender, chain.TxBody{
			Ledger: domain.Ledger, MaxFee: d.target.Terms.Fee, Operations: []chain.Operation{act.operation},
			Guard: chain.Guard{Expiry: chain.TimeOf(planned.Add(config.Lifetime)), Salt: rng.Uint32()},
		})
		if err != nil {
			panic("load: a mix made a transaction that does not parse: " + err.Error())
		}
		select {
		case signed <- &flight{tx, planned, d.entries.draw(rng), act.next, act.movesStake}:
		case <-d.run.ctx.Done():
			return
		}
	}
}

// dispatch sends each transaction at its planned time, or as soon after as it can.
func (d *driver) dispatch(sender carrier, signed <-chan *flight) {
	var due []*flight
	for f := range signed {
		for early := time.Until(f.planned); early > 0 && f.planned.Before(d.run.endTime()); early = time.Until(f.planned) {
			d.send(sender, due)
			if due = due[:0]; !sleep.For(d.run.ctx, min(max(early, shortestSleep), signAhead)) {
				return
			}
		}
		if f.planned.Before(d.run.endTime()) {
			due = append(due, f)
		}
		if len(signed) == 0 || len(due) > cap(signed) {
			d.send(sender, due)
			due = due[:0]
		}
	}
}
