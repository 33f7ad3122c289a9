package pace

import (
	"slices"
	"time"
)

// quick is what a node knows of a ledger's quick blocks.
type quick struct {
	gap time.Duration
	// spans holds how long the newest took here, over a few leaders' turns, and cycle is their median.
	spans        []time.Duration
	least, cycle time.Duration
	spanAt       time.Duration
	// others are the last spans of other leaders' blocks. One hiccup can delay two, since they overlap.
	others [3]time.Duration
}

const (
	spansPerTurn = 8
	keptSpans    = 5*spansPerTurn - 1
)

// SetGap takes the least time between the ledger's blocks, or 0 if it makes no quick ones.
func (p *Pace) SetGap(gap time.Duration) { p.gap = gap }

// Gap returns that.
func (p *Pace) Gap() time.Duration { return p.gap }

// BlocksPerTurn is the most that a turn has, if it ends on time.
func (p *Pace) BlocksPerTurn() uint64 {
	if p.gap == 0 {
		return 1
	}
	return uint64(p.interval / p.gap)
}

// ObserveSpan takes a block of a quick ledger that was saved so long after this node had both its proposal and its parent.
// It counts for the time since the last. Slow blocks are few, and would otherwise take many turns to move the median.
func (p *Pace) ObserveSpan(span, detour, now time.Duration, isOwn bool) {
	// The detour is only a bound, so it can excuse a slow block, but shows none to be quicker than usual.
	span = max(span-detour, min(span, p.Cycle()))
	// A leader sees sooner that a block of its own is overdue.
	if !isOwn {
		p.others = [...]time.Duration{span, p.others[0], p.others[1]}
	}
	weight := min(max(int(spansPerTurn*(now-p.spanAt)/p.Period()), 1), spansPerTurn)
	p.spans, p.spanAt = append(p.spans, slices.Repeat([]time.Duration{span}, weight)...), now
	p.spans = p.spans[max(len(p.spans)-keptSpans, 0):]
	sorted := slices.Sorted(slices.Values(p.spans))
	p.least, p.cycle = sorted[0], sorted[len(sorted)/2]
}

// Lately is what each of the last few blocks of other leaders took at least. It shows a sudden load turns before the Cycle does.
func (p *Pace) Lately() time.Duration { return slices.Min(p.others[:]) }

// quickPatience follows those blocks, since a slow turn would time out before its full block could teach the ledger's
// patience. A leader can make its own blocks slow, so this only ever doubles that.
func (p *Pace) quickPatience() time.Duration {
	if p.gap == 0 {
		return 0
	}
	return min(p.Lately()*5/4, 2*p.LedgersPatience(), mostPatience)
}

// LeastSpan is the shortest of those that are remembered.
func (p *Pace) LeastSpan() time.Duration { return p.least }

// Cycle is how often a quorum can decide a block. The way from the leader is no part of it, since it delays the outline and the
// votes alike. It grows when machines, disks or links fill, and blocks that came any sooner would only queue.
func (p *Pace) Cycle() time.Duration {
	if len(p.spans) == 0 {
		return p.usual
	}
	return p.cycle
}
