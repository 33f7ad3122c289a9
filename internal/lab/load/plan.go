package load

import (
	"math"
	"math/rand/v2"
	"slices"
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
	// signAhead is how much of a fast plan is signed before it is due.
	signAhead = 300 * time.Millisecond
	// longestRun makes a fast plan go out in small bursts, and not with a timer for each transaction.
	longestRun = 10 * time.Millisecond
)

// A flight is one planned transaction.
type flight struct {
	tx *chain.Tx
	// id spares a look at tx, which has left the cache by the time of its receipt.
	id      chain.TxID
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

// sign fills signed with a lane's transactions, in runs that leave together. It continues a story where one is waiting.
func (d *driver) sign(l lane, signed chan<- []flight) {
	defer close(signed)
	config, ledger := &d.run.config, d.target.Ledger.Domain().Ledger
	rng := rand.New(rand.NewPCG(config.Seed, uint64(ledger)<<32|uint64(l.first)))
	choices, fresh := newDraw(rng, d.target.Accounts, config.Validators), mixOf(d.target.Terms.Application, config.Validators)
	choices.Traffic = config.Traffic
	var run []flight
	var orders []order
	for number := l.first; ; number += l.stride {
		planned := config.Start.Add(config.plannedAt(number, d.target.Rate))
		isOver := !planned.Before(d.run.endTime())
		if len(run) > 0 && (isOver || planned.Sub(run[0].planned) >= longestRun) {
			txs, err := d.signAll(orders)
			if err != nil {
				panic("load: a mix made a transaction that does not parse: " + err.Error())
			}
			for i, tx := range txs {
				run[i].tx, run[i].id = tx, tx.ID
			}
			select {
			case signed <- run:
			case <-d.run.ctx.Done():
				return
			}
			run, orders = make([]flight, 0, len(run)+1), orders[:0]
		}
		if isOver {
			return
		}
		act := d.nextAct(choices, fresh)
		orders = append(orders, order{act.sender, chain.TxBody{
			Ledger: ledger, MaxFee: d.target.Terms.Fee, Operations: []chain.Operation{act.operation},
			Guard: chain.Guard{Expiry: chain.TimeOf(planned.Add(config.Lifetime)), Salt: rng.Uint32()},
		}})
		run = append(run, flight{planned: planned, entry: d.entries.draw(rng), next: act.next, movesStake: act.movesStake})
	}
}

func (d *driver) nextAct(choices *draw, fresh story) act {
	if transfer, isDrawn := d.drawTransfer(choices); isDrawn {
		return transfer
	}
	select {
	case next := <-d.stories:
		return next(choices)
	default:
		return fresh(choices)
	}
}

// dispatch sends each run once all of it is due, or as soon after as it can.
func (d *driver) dispatch(sender carrier, signed <-chan []flight) {
	for run := range signed {
		last := run[len(run)-1].planned
		// Stop may bring the end forward meanwhile.
		for time.Until(last) > 0 && run[0].planned.Before(d.run.endTime()) {
			if !sleep.For(d.run.ctx, min(time.Until(last), signAhead)) {
				return
			}
		}
		d.send(sender, slices.DeleteFunc(run, func(f flight) bool { return !f.planned.Before(d.run.endTime()) }))
	}
}
