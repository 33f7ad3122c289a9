package catchup

import (
	"cmp"
	"slices"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
)

// longestPause bounds how long blocks have the link to themselves after snapshots have outrun it.
const longestPause = time.Hour

// stateBytesPerTurn is how much of a state, as a Room counts it, a node can take in while it could run one busy turn's blocks.
const stateBytesPerTurn = 16 << 20

// longestLag bounds, in turns, how far a false claim of a height can put off a jump.
const longestLag = 2400

// blocksWorth returns how many blocks take as long to run as a state of the head's size takes to fetch.
func (s *Sync) blocksWorth(head *ledger.Head) uint64 {
	turns := max(s.config.SnapshotGap, head.Room.Size/stateBytesPerTurn)
	return max(turns*max(head.Height/head.NextTurn(), 1), s.chase.lag)
}

// A chase is the record of downloads that ended because their sources had moved on to newer snapshots.
type chase struct {
	lost time.Duration
	// resumeAt is when a snapshot may next be fetched although blocks are coming.
	resumeAt time.Duration
	// lag is how far behind the last whole download left the node. A shorter jump would gain nothing.
	lag uint64
}

// lose gives blocks a turn, from the second loss on, that doubles each time. A link that is too slow for
// any snapshot may still be faster than the ledger.
func (c *chase) lose(spent, now time.Duration) {
	c.resumeAt, c.lost = now+c.lost, min(2*c.lost+spent, longestPause)
}

// rest gives blocks the link for as long as a download has had it.
func (c *chase) rest(spent, now time.Duration) { c.resumeAt = now + spent }

// chooseSnapshot returns a restore of a height that is worth jumping to, or nil. It goes by the weight of the
// validators whose offers have not failed. Without any, the sources take turns, so that no number of
// false offers can hide a true one.
func (s *Sync) chooseSnapshot(head *ledger.Head, now time.Duration) *restore {
	if now < s.roomAt {
		s.asker.wakeBy(s.roomAt)
		return nil
	}
	worthAbove := head.Height + s.blocksWorth(head)
	above := worthAbove
	if s.behindSince != never && now >= s.behindSince+s.stuckAfter(kindBody) {
		above = head.Height
	} else {
		if s.behindSince != never {
			s.asker.wakeBy(s.behindSince + s.stuckAfter(kindBody))
		}
		if now < s.chase.resumeAt {
			s.asker.wakeBy(s.chase.resumeAt)
			return nil
		}
	}
	var best uint64
	var next *source
	offers := map[uint64]uint64{}
	for _, from := range s.asker.sources {
		for _, height := range from.snapshots {
			switch {
			case height <= above:
			case from.isValidator() && !from.stalled:
				if offers[height] += from.weight; offers[height] > offers[best] || offers[height] == offers[best] && s.byUse(height, best) > 0 {
					best = height
				}
			case next == nil || from.offerAt < next.offerAt:
				next = from
			}
		}
	}
	switch {
	case best > 0:
		next = nil
	case next == nil:
		return nil
	default:
		best, next.offerAt = slices.MaxFunc(next.snapshots, s.byUse), now
	}
	r := &restore{height: best, sponsor: next, startedAt: now, steps: steps{progressAt: now}}
	if best <= worthAbove {
		r.stuckAfter = new(head.Height)
	}
	return r
}

// byUse ranks a newer snapshot above an older, unless that would throw away part of a large state.
func (s *Sync) byUse(a, b uint64) int {
	switch {
	case s.download.hasPagesOf(a):
		return 1
	case s.download.hasPagesOf(b):
		return -1
	}
	return cmp.Compare(a, b)
}

// stuckAfter is how long blocks may fail to come before any later snapshot will do, and how long a snapshot may
// fail to come before another is tried. It grows with what an answer is known to take.
func (s *Sync) stuckAfter(of ...kind) time.Duration {
	l := &s.asker.strangers
	if slices.ContainsFunc(s.asker.sources, func(from *source) bool { return from.isValidator() && from.proven }) {
		l = &s.asker.validators
	}
	var slowest time.Duration
	for _, k := range of {
		slowest = max(slowest, l.slow[k])
	}
	return pace.AbsentAfter + slowest
}
