package propose

import (
	"cmp"
	"slices"
	"time"

	"harbor/internal/engine/ahead"
	"harbor/internal/engine/height"
)

// This file spaces a leader's quick blocks. It goes by the cycle, which is how long a quorum needs for one. What distance
// does not explain of that is work, or a wait for a core, a disk or a link.

const (
	// busyShare keeps validators at that work for at most one part in so many of their time.
	busyShare = 3
	// Fewer blocks in a turn than this are not worth overlapping, and are spread evenly over it.
	fewestOverlapped = 3
)

// distances are a leader's round trips to those who attend, as measured in a turn.
type distances struct {
	turn uint64
	// toQuorum takes in a quorum. No quorum has all its members within a shorter round trip of each other than withinQuorum.
	toQuorum, withinQuorum time.Duration
}

func (p *Proposer) measure(h *height.Height) distances {
	if p.distances.turn == h.Turn {
		return p.distances
	}
	type member struct {
		trip  time.Duration
		power uint64
	}
	var members []member
	for seat, m := range h.Set.Members() {
		if hasJustSigned(h, m.Name) {
			members = append(members, member{p.Rider.TripTo(seat), m.Power})
		}
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.trip, b.trip) })
	d, nearest, power := distances{turn: h.Turn}, 0, uint64(0)
	for _, farthest := range members {
		for power += farthest.power; h.Set.IsQuorum(power); power, nearest = power-members[nearest].power, nearest+1 {
			if nearest == 0 {
				d.toQuorum, d.withinQuorum = farthest.trip, farthest.trip
			}
			d.withinQuorum = min(d.withinQuorum, farthest.trip-members[nearest].trip)
		}
	}
	p.distances = d
	return d
}

// Detour is the most that distance adds to a cycle, as this node sees the block of h. Far from the quorum, a leader's
// neighbours have its outline at once, and then wait for the way there and back.
func (p *Proposer) Detour(h *height.Height) time.Duration {
	if h.Parent.Gap() == 0 {
		return 0
	}
	d := p.measure(h)
	return max(d.toQuorum-d.withinQuorum-p.Rider.TripTo(h.Leader()), 0)
}

// nextCut returns the earliest that a block should leave, while so many before it are undecided. It should reach the quorum just as that has
// decided the last of them. Any sooner it would queue, and its transactions would be older for nothing.
//
// A leader among the quorum thus waits until the parent is final or due to be, and a distant one does not.
func (p *Proposer) nextCut(h *height.Height, undecided uint64) time.Duration {
	cycle, trip := p.Pace.Cycle(), p.measure(h).toQuorum
	distance := min(trip, p.Pace.LeastSpan())
	// An early prepare hides one of the two crossings, and none of the work.
	hidden := distance * 7 / 16
	gap := max(p.Pace.Gap(), busyShare*(cycle-trip)-hidden)
	if undecided == 0 {
		return p.cutAt + gap
	}
	step := cycle - hidden
	return max(p.cutAt+max(gap, step), h.OpenedAt+time.Duration(undecided+1)*step-p.ownSpan(h))
}

// A handover is when the full block before a leader's turn left, as nearly as that leader can tell.
type handover struct {
	turn uint64
	at   time.Duration
}

// firstCut returns the earliest that the first quick block of a turn may leave. Only the gap itself counts here,
// since nextCut's allowance for work would have a slow ledger's new leader wait twice.
func (p *Proposer) firstCut(h *height.Height, t ahead.Target, now time.Duration) time.Duration {
	switch {
	case t.Place > 0:
		return 0
	case !t.IsNextTurn:
		// A parent that is stamped ahead costs one gap at most.
		return min(h.OpenedAt, now-p.AgreedTime().Since(h.Parent.Time).Std()) + p.Pace.Gap()
	case p.handover.turn != h.Turn:
		p.handover = handover{h.Turn, now - p.Rider.TripTo(h.Leader())/2}
	}
	return p.handover.at + p.Pace.Gap()
}

// ownSpan is how long this leader should wait for one of its blocks to be final, once the parent is.
func (p *Proposer) ownSpan(h *height.Height) time.Duration {
	cycle := p.Pace.Cycle()
	return max(cycle, p.measure(h).toQuorum+cycle*3/8)
}

// isStuck reports whether the block of h is overdue. More quick blocks would queue behind it, until validators refuse
// one for dragging the turn out. The cycle cannot show that yet, since it goes by the blocks that have ended.
func (p *Proposer) isStuck(h *height.Height, now time.Duration) bool {
	return now > max(h.OpenedAt, h.Round.Block.EndedAt())+p.ownSpan(h)+p.Pace.Gap()/2
}

// affords reports whether validators have time for so many blocks in a period.
func (p *Proposer) affords(h *height.Height, blocks int) bool {
	d := p.measure(h)
	distance := d.toQuorum
	if distance > p.Pace.LeastSpan() {
		// The quorum that decides is nearer to itself than to this leader.
		distance = d.withinQuorum
	}
	cycle := p.Pace.Cycle()
	// A few blocks overrule the median only if they are clearly slower.
	if lately := p.Pace.Lately(); lately > cycle*3/2 {
		cycle = lately
	}
	return busyShare*(cycle-distance) <= max(p.Pace.Gap(), p.Pace.Period()/time.Duration(blocks))
}
