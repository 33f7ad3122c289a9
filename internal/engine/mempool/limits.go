package mempool

import (
	"fmt"

	"harbor/chain"
)

// ErrOutwaited turns away a transaction that might expire before its turn came.
var ErrOutwaited = fmt.Errorf("%w, or sign with a later expiry: this one might expire in the queue", ErrNoRoom)

// Limits say which ready transactions a pool takes.
type Limits struct {
	// Bytes bounds them all, and Backlog those that have waited long.
	Bytes, Backlog int
	// Modest is set when those may have fallen far below what the pool holds. Against an owner who has less than Modest,
	// only that much of each other owner's queue counts, so that one burst shuts nobody else out.
	Modest int
	// Blocks are expected to take at least Rate bytes a second, starting at From. A Rate of 0 sets no limit.
	From chain.Time
	Rate float64
}

// SlowTo lowers the Rate of the limits that are in force.
func (p *Pool) SlowTo(rate float64) {
	if limits := p.limits; rate < limits.Rate {
		limits.Rate = rate
		p.Allow(limits)
	}
}

// BacklogShare is how many bytes of fresh transactions a full block holds for each byte of a backlog.
const BacklogShare = 8

// reaches reports whether an entry that has so many bytes of its class before it would be saved before it expires.
// Only half of the rate is sure to go to the oldest, since later senders have turns too (Line.TakeOldest).
func (l Limits) reaches(e *Entry, ahead int) bool {
	rate := l.Rate / 2
	if e.Backlog {
		rate = l.Rate / BacklogShare
	}
	return l.Rate == 0 || float64(ahead) < rate*e.Guard.Expiry.Since(l.From).Std().Seconds()
}

// countSurplus adds up what owners hold beyond Limits.Modest.
func (p *Pool) countSurplus() {
	p.surplus = classes{}
	if p.limits.Modest == 0 {
		return
	}
	held := map[Owner]int{}
	for _, e := range p.ready.entries {
		if held[e.Owner] >= p.limits.Modest {
			p.surplus.count(e, +1)
		}
		held[e.Owner] += weight(e.Tx)
	}
}

// queueFor returns the bytes that count against an owner who holds so much.
func (p *Pool) queueFor(held int) classes {
	if held >= p.limits.Modest {
		return p.byClass
	}
	return classes{fresh: p.byClass.fresh - p.surplus.fresh, backlog: p.byClass.backlog - p.surplus.backlog}
}
