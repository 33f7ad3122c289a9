package peerset

import (
	"slices"
	"time"

	"harbor/internal/p2p/peer"
)

// An Audience is a list of peers that never changes, so a job may send to it.
type Audience []peer.ID

// To returns some peers as an audience.
func To(peers ...*Peer) Audience {
	a := make(Audience, len(peers))
	for i, p := range peers {
		a[i] = p.ID
	}
	return a
}

// Seats returns the members for which wanted is true, the largest first.
func (s *Set) Seats(wanted func(seat int) bool) Audience {
	a := make(Audience, 0, len(s.all))
	for _, seat := range s.byPower {
		if wanted(seat) {
			for _, p := range s.At(seat) {
				a = append(a, p.ID)
			}
		}
	}
	return a
}

// ToSeat returns the peers in a seat as an audience.
func (s *Set) ToSeat(seat int) Audience { return To(s.At(seat)...) }

// Everyone returns all members, the largest first.
func (s *Set) Everyone() Audience { return s.Seats(func(int) bool { return true }) }

// Readers returns the members, but for one seat, that have not asked to be spared the parts of new blocks.
func (s *Set) Readers(but int, now time.Duration) Audience {
	reads := func(p *Peer) bool { return now >= p.SparedUntil }
	return s.Seats(func(seat int) bool { return seat != but && slices.ContainsFunc(s.At(seat), reads) })
}

// fewSends take no time worth saving.
const fewSends = 32

// Largest returns the members that hold four fifths of the power, or fewSends at least, and then the others.
func (s *Set) Largest() (largest, others Audience) {
	var power uint64
	among := make([]bool, s.members.Len())
	for rank, seat := range s.byPower {
		among[seat] = rank < fewSends || power < s.members.Power()/5*4
		power += s.members.Members()[seat].Power
	}
	return s.Seats(func(seat int) bool { return among[seat] }), s.Seats(func(seat int) bool { return !among[seat] })
}
