package mempool

import (
	"fmt"
	"math/bits"

	"harbor/chain"
)

// ErrOutwaited turns away a transaction that might expire before its turn came.
var ErrOutwaited = fmt.Errorf("%w, or sign with a later expiry: this one might expire in the queue", ErrNoRoom)

// Limits say which ready transactions a pool takes.
type Limits struct {
	// Bytes bounds them all, and Backlog those that have waited long.
	Bytes, Backlog int
	// Modest is set when those may have fallen far below what the pool holds. Against an owner who has less than Modest,
	// only about as much of each other owner's queue counts as it has itself, since owners take turns. So a burst shuts nobody else out.
	Modest int
	// Few is the weight that such an owner may hold even while what has been accepted needs most of the blocks. With 0, it gets one in at a time.
	Few int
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
	life := e.Guard.Expiry.Since(l.From)
	// To turn away what has been accepted would only take its last chance. But anyone can say so from outside.
	if e.Origin == AdoptedFromOutside {
		life = max(life, urgentLife)
	}
	return l.Rate == 0 || e.Origin == AdoptedFromMember || float64(ahead) < rate*life.Std().Seconds()
}

// depthOf sorts what an owner holds by powers of two. Only nothing has depth 0.
func depthOf(held int) int { return bits.Len(uint(held / minWeight)) }

// countSurplus adds up, for each depth, the entries that lie deeper in their owners' queues.
func (p *Pool) countSurplus() {
	p.surplus = nil
	if p.limits.Modest == 0 {
		return
	}
	p.surplus = make([]classes, depthOf(p.limits.Modest)+1)
	held, ahead, isTight := map[Owner]int{}, 0, false
	for _, e := range p.ready.entries {
		isTight, ahead = isTight || !p.limits.reaches(e, 2*ahead), ahead+len(e.Raw)
		for depth := range min(depthOf(held[e.Owner]), len(p.surplus)) {
			p.surplus[depth].count(e, +1)
		}
		held[e.Owner] += weight(e.Tx)
	}
	// What has been accepted needs over a quarter of the blocks, so a later sender gets only a few in at a time. Half would be
	// too little slack, since new transactions often reach a leader before those that the last block left out.
	if isTight {
		clear(p.surplus[min(depthOf(p.limits.Few)+1, len(p.surplus)):])
	}
}

// queueFor returns the bytes that count against an owner who holds so much.
func (p *Pool) queueFor(held int) classes {
	if held >= p.limits.Modest {
		return p.byClass
	}
	later := p.surplus[depthOf(held)]
	return classes{fresh: p.byClass.fresh - later.fresh, backlog: p.byClass.backlog - later.backlog}
}
