package peerset

import (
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
	s.records.excuse(s.members, absent)
	for _, p := range s.all {
		if p.trails && p.Seat >= 0 {
			_, isAbsent := slices.BinarySearch(absent, s.members.Members()[p.Seat].Name)
			s.SetTrails(p, isAbsent)
		}
	}
}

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
	return s.NextNearest(func(p *Peer) bool { return p.Seat >= 0 && p.quietSince == 0 && s.IsTrusted(p.Seat, now) })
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
