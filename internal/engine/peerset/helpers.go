package peerset

import (
	"cmp"
	"math"
	"net"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/p2p/peer"
)

// Helpers are the validators to which a leader hands its chores, the nearest first.
type Helpers struct {
	Seats []int
	// Near is how many are about as near as the nearest, and AllNearby whether none is far away.
	Near      int
	AllNearby bool
	// Wary means that validators who are up have lately starved a part. Seats are cheap, and most of them may belong to a
	// minority of the power. So the leader goes by Draw, and not by distance.
	Wary bool

	members []chain.Validator
	// lot is from 0 to 1.
	lot float64
}

const (
	// enoughHelpers is the number from which large validators are spared. No quorum forms without most of
	// them, so their time is the whole ledger's.
	enoughHelpers = 16
	// leastSuspects is one more than the spare shards of the smallest part.
	leastSuspects = 3
)

// Helpers chooses among candidates, whose order it keeps among those at the same distance.
func (s *Set) Helpers(candidates []int, now time.Duration) Helpers {
	members := s.members.Members()
	seats := slices.DeleteFunc(slices.Clone(candidates), func(seat int) bool { return seat == s.self || !s.IsPresent(seat) })
	suspects := 0
	for _, seat := range seats {
		if now < s.records[seat].suspectUntil {
			suspects++
		}
	}
	h := Helpers{Wary: suspects >= leastSuspects, members: members}
	s.draws++
	_, h.lot = math.Modf(float64(s.draws+s.turn) * math.Phi)
	seats = s.withoutDoubted(seats, now)
	if small := slices.DeleteFunc(slices.Clone(seats), s.IsLarge); len(small) >= enoughHelpers && !h.Wary {
		seats = small
	}
	trips, nearest := make([]time.Duration, len(members)), pace.LongestTrip
	for _, seat := range seats {
		// Within a machine a long trip is a wait for the processor, which no choice of helpers shortens.
		if !sameHost(members[seat].Address, members[s.self].Address) {
			trips[seat] = s.TripTo(seat)
		}
		nearest = min(nearest, trips[seat])
	}
	band := func(seat int) time.Duration { return (trips[seat] - nearest) / peer.Nearby }
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(band(a), band(b)) })
	for h.Near < len(seats) && band(seats[h.Near]) == 0 {
		h.Near++
	}
	h.Seats, h.AllNearby = seats, !slices.ContainsFunc(seats, func(seat int) bool { return trips[seat] >= peer.Nearby })
	return h
}

// withoutDoubted leaves out the most doubted, up to a third of the power. More than that cannot be faulty, so the other doubts are false.
func (s *Set) withoutDoubted(seats []int, now time.Duration) []int {
	doubted := slices.DeleteFunc(slices.Clone(seats), func(seat int) bool { return s.IsTrusted(seat, now) })
	slices.SortStableFunc(doubted, func(a, b int) int { return cmp.Compare(s.records.doubtOf(b, now), s.records.doubtOf(a, now)) })
	isOut, power := make([]bool, s.members.Len()), uint64(0)
	for _, seat := range doubted {
		if more := power + s.members.Members()[seat].Power; !s.members.IsOverThird(more) {
			isOut[seat], power = true, more
		}
	}
	return slices.DeleteFunc(seats, func(seat int) bool { return isOut[seat] })
}

// Draw returns so many different helpers, or all, each with a chance that follows its power. It lays them side by side
// and takes those at equal steps, so they are also spread over the distances.
func (h Helpers) Draw(count int) (drawn []int) {
	powerOf := func(seat int) float64 { return float64(h.members[seat].Power) }
	var rest float64
	for _, seat := range h.Seats {
		rest += powerOf(seat)
	}
	// Whoever is longer than a step is drawn for certain, and once.
	byPower := slices.SortedStableFunc(slices.Values(h.Seats), func(a, b int) int { return cmp.Compare(powerOf(b), powerOf(a)) })
	for _, seat := range byPower {
		if powerOf(seat)*float64(count-len(drawn)) < rest || len(drawn) == count {
			break
		}
		drawn, rest = append(drawn, seat), rest-powerOf(seat)
	}
	certain, steps, point := drawn, float64(count-len(drawn)), h.lot
	for _, seat := range h.Seats {
		if before := int(point); !slices.Contains(certain, seat) {
			point += powerOf(seat) / rest * steps
			if int(point) > before && len(drawn) < count {
				drawn = append(drawn, seat)
			}
		}
	}
	// Rounding may lose the last step.
	for _, seat := range byPower {
		if len(drawn) < count && !slices.Contains(drawn, seat) {
			drawn = append(drawn, seat)
		}
	}
	return drawn
}

// IsLarge reports whether a seat has more than the mean power.
func (s *Set) IsLarge(seat int) bool {
	return seat < s.members.Len() && s.members.Members()[seat].Power > s.members.Power()/uint64(s.members.Len())+1
}

func sameHost(a, b string) bool {
	hostA, _, errA := net.SplitHostPort(a)
	hostB, _, errB := net.SplitHostPort(b)
	return errA == nil && errB == nil && hostA == hostB
}
