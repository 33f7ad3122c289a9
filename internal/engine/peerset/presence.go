package peerset

import (
	"cmp"
	"net"
	"slices"
	"time"

	"harbor/internal/consensus"
	"harbor/internal/engine/pace"
	"harbor/internal/p2p/peer"
)

// Miss counts the peer as quiet, unless it has spoken since the uptime at which it should have.
func (p *Peer) Miss(since, now time.Duration) {
	if p.HeardAt < since && p.quietSince == 0 {
		// Where the skips themselves were slow, its own may well be on its way.
		p.quietSince = max(since, now-pace.LongestTrip)
	}
}

// Vouch takes a sign of a validator's life that another has brought.
func (s *Set) Vouch(seat int) {
	for _, p := range s.At(seat) {
		p.quietSince = 0
		s.SetTrails(p, false)
	}
}

// Trails reports whether the validator in a seat is behind by its own word. It talks, but can do no duty.
func (s *Set) Trails(seat int) bool {
	peers := s.At(seat)
	return seat != s.self && len(peers) > 0 && !slices.ContainsFunc(peers, func(p *Peer) bool { return !p.trails })
}

// NoteAttendance takes the sorted names that the newest block leaves out. Everyone else has caught up.
func (s *Set) NoteAttendance(absent []string) {
	for _, p := range s.all {
		if p.trails && p.Seat >= 0 {
			_, isAbsent := slices.BinarySearch(absent, s.members.Members()[p.Seat].Name)
			s.SetTrails(p, isAbsent)
		}
	}
}

// A Chore is the news that a helper has or has not done its part. Perhaps the leader never gave it one, so
// a default costs it nothing but further chores.
type Chore struct {
	Seat int
	Done bool
}

// A helper is trusted while its doubt is below mostDoubt. Its newest chores count most, and time heals.
const (
	mostDoubt    = 0.25
	doubtPerMiss = 0.3
	doubtFades   = 5 * time.Minute
)

// Judge takes the chores of a round.
func (s *Set) Judge(chores []Chore, now time.Duration) {
	for _, chore := range chores {
		for _, p := range s.At(chore.Seat) {
			if p.doubt, p.doubtedAt = p.doubtAt(now), now; chore.Done {
				p.doubt *= 1 - doubtPerMiss/2
			} else {
				p.doubt += (1 - p.doubt) * doubtPerMiss
			}
		}
	}
}

func (p *Peer) doubtAt(now time.Duration) float64 {
	return max(p.doubt-float64(now-p.doubtedAt)/float64(doubtFades), 0)
}

func (s *Set) doubtOf(seat int, now time.Duration) (doubt float64) {
	for _, p := range s.At(seat) {
		doubt = max(doubt, p.doubtAt(now))
	}
	return doubt
}

// IsTrusted reports whether a seat has not lately failed as a helper.
func (s *Set) IsTrusted(seat int, now time.Duration) bool { return s.doubtOf(seat, now) < mostDoubt }

// Presence tells whether the validator in a seat is alive and, if it is quiet, since when.
func (s *Set) Presence(seat int) (_ consensus.Presence, quietSince time.Duration) {
	peers := s.At(seat)
	if seat != s.self && len(peers) == 0 || s.Trails(seat) {
		return consensus.Gone, 0
	}
	if seat == s.self || slices.ContainsFunc(peers, func(p *Peer) bool { return p.quietSince == 0 }) {
		return consensus.Present, 0
	}
	return consensus.Quiet, peers[0].quietSince
}

// IsPresent reports whether the validator in a seat is linked and not quiet.
func (s *Set) IsPresent(seat int) bool {
	presence, _ := s.Presence(seat)
	return presence == consensus.Present
}

// RoundTrip returns the least of the latest round trips to a peer.
func (s *Set) RoundTrip(p *Peer) time.Duration { return s.network.RoundTrip(p.ID) }

// Trip returns as much of the round trip to a peer as a wait may allow for.
func (s *Set) Trip(p *Peer) time.Duration { return min(s.RoundTrip(p), pace.LongestTrip) }

// Farthest returns the longest round trip to any of some peers, after which all should have answered.
func (s *Set) Farthest(peers []*Peer) (trip time.Duration) {
	for _, p := range peers {
		trip = max(trip, s.Trip(p))
	}
	return trip
}

// TripTo returns the round trip to a seat, which is 0 without a link.
func (s *Set) TripTo(seat int) time.Duration {
	if peers := s.At(seat); seat != s.self && len(peers) > 0 {
		return s.Trip(peers[0])
	}
	return 0
}

// NextNearby is NextNearest among the members that are alive and trusted.
func (s *Set) NextNearby(now time.Duration) *Peer {
	return s.NextNearest(func(p *Peer) bool { return p.Seat >= 0 && p.quietSince == 0 && p.doubtAt(now) < mostDoubt })
}

// NextNearest returns a peer that suits and is about as near as any that does, a different one each time, or nil.
// It passes over those whose path is broken, but asks the kernel about all only if its first choice is.
func (s *Set) NextNearest(suits func(*Peer) bool) *Peer {
	nearest := func(suits func(*Peer) bool) *Peer {
		farthest := pace.LongestTrip
		for _, p := range s.all {
			if suits(p) {
				farthest = min(farthest, s.Trip(p)+peer.Nearby)
			}
		}
		return s.Next(func(p *Peer) bool { return suits(p) && s.Trip(p) <= farthest })
	}
	if first := nearest(suits); first == nil || !s.network.IsStalled(first.ID) {
		return first
	}
	return nearest(func(p *Peer) bool { return suits(p) && !s.network.IsStalled(p.ID) })
}

// Helpers are the validators to which a leader hands its chores, the nearest first.
type Helpers struct {
	Seats []int
	// Near is how many are about as near as the nearest, and AllNearby whether none is far away.
	Near      int
	AllNearby bool
	// Wary means that many helpers have lately failed.
	Wary bool
}

// enoughHelpers is the number from which large validators are spared. No quorum forms without most of
// them, so their time is the whole ledger's.
const enoughHelpers = 16

// Helpers chooses among candidates, whose order it keeps among those at the same distance.
func (s *Set) Helpers(candidates []int, now time.Duration) Helpers {
	members := s.members.Members()
	seats := slices.DeleteFunc(slices.Clone(candidates), func(seat int) bool { return seat == s.self || !s.IsPresent(seat) })
	// Where many are doubted, the least doubted will have to do.
	doubts := make([]float64, len(seats))
	for i, seat := range seats {
		doubts[i] = s.doubtOf(seat, now)
	}
	slices.Sort(doubts)
	bar, wary := mostDoubt, len(doubts) > 0 && doubts[len(doubts)*3/4] >= mostDoubt
	if wary {
		bar = max(bar, doubts[min(len(doubts)/2, enoughHelpers)])
	}
	seats = slices.DeleteFunc(seats, func(seat int) bool { return s.doubtOf(seat, now) > bar })
	small := slices.DeleteFunc(slices.Clone(seats), s.IsLarge)
	if len(small) >= enoughHelpers {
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
	h := Helpers{Seats: seats, Wary: wary}
	for h.Near < len(seats) && band(seats[h.Near]) == 0 {
		h.Near++
	}
	h.AllNearby = !slices.ContainsFunc(seats, func(seat int) bool { return trips[seat] >= peer.Nearby })
	return h
}

// IsLarge reports whether a seat has more than the mean power.
func (s *Set) IsLarge(seat int) bool {
	return s.members.Members()[seat].Power > s.members.Power()/uint64(s.members.Len())+1
}

func sameHost(a, b string) bool {
	hostA, _, errA := net.SplitHostPort(a)
	hostB, _, errB := net.SplitHostPort(b)
	return errA == nil && errB == nil && hostA == hostB
}
