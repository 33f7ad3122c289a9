package forward

import (
	"math"
	"time"

	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
)

// quotas returns how many bytes of fresh transactions, and of a backlog, may go to the leaders of a batch in all.
func (f *Forwarder) quotas(b *batch) (fresh, backlog int) {
	a := f.allowance
	fresh, backlog = a.Quota, a.BacklogQuota
	switch {
	case b.isAdopted:
		fresh, backlog = a.Held, a.Held/2
	case b.carrier != nil:
		fresh, backlog = f.carriedQuota(), max(a.Share/2, f.leastCarried())
	}
	// A quota is rounded up or down by lot, so that on average it holds for transactions that are larger than it.
	lot := f.lot(b.height, math.Phi)
	return fresh + int(lot*float64(f.unsent.Fresh.NextBytes())), backlog + int(lot*float64(f.unsent.Backlog.NextBytes()))
}

// take moves as many entries to a batch as its quotas allow, with so much time left until its cutoff. It returns how long the
// rest is held back, or 0.
//
// A queue leaves all at once. If every node's left at the same time, they would hold up the parent's votes. So each
// waits for a moment of its own, from a whole period to half of one before the cutoff.
func (f *Forwarder) take(b *batch, left time.Duration) (entries []*mempool.Entry, heldFor time.Duration) {
	period := max(f.Pace.Period(), 2*pace.LongestTrip)
	heldFor = max(left-period/2-time.Duration(f.lot(b.height, math.Sqrt2)*float64(period/2)), 0)
	fresh, backlog := f.quotas(b)
	// A queue that would only just miss the block goes whole. Large transactions get more slack, once a flood would have shown itself.
	slack := fresh / 2
	if left <= period/4 {
		slack += 2 * f.unsent.Fresh.NextBytes()
	}
	if b.fresh+f.unsent.Fresh.Bytes() <= fresh+slack && !f.allowance.IsOverloaded {
		fresh += slack
	}
	if heldFor == 0 || f.unsent.Fresh.Bytes() <= fresh || f.IsQuick() {
		entries = f.unsent.Fresh.TakeOldest(fresh - b.fresh)
		b.fresh += mempool.BytesOf(entries)
	}
	if f.allowance.IsShortOfWork {
		entries = mempool.OldestBetween(entries)
	}
	if heldFor == 0 && !f.backlogRests {
		old := f.unsent.Backlog.TakeOldest(backlog - b.backlog)
		entries, b.backlog = append(entries, old...), b.backlog+mempool.BytesOf(old)
	}
	b.entries = append(b.entries, entries...)
	return entries, heldFor
}

// IsQuick reports whether leaders may cut a block at any moment, so that nothing should be held back for the end of a turn.
func (f *Forwarder) IsQuick() bool { return f.Pace.Gap() > 0 && !f.allowance.IsFull }

// lot returns a number from 0 to 1. An irrational step spreads them evenly, over the seats and over the heights.
func (f *Forwarder) lot(height uint64, step float64) float64 {
	_, lot := math.Modf(float64(uint32(height)+uint32(f.Peers.Self())) * step)
	return lot
}
