package peerset

import (
	"slices"
	"time"

	"harbor/internal/engine/job"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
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

// A Letter is a message to be sent. The engine's parts return letters, and only the engine posts them.
type Letter struct {
	To      Audience
	Message *wire.Message
	// Bulk lets urgent messages overtake it.
	Bulk bool
	// InJob is for a letter that takes long to send, and that the engine's next step does not wait for.
	InJob bool
}

// Urgent addresses a message that overtakes bulk ones.
func (a Audience) Urgent(m *wire.Message) Letter { return Letter{To: a, Message: m} }

// Bulk addresses a message that urgent ones may overtake.
func (a Audience) Bulk(m *wire.Message) Letter { return Letter{To: a, Message: m, Bulk: true} }

// Beside returns the letter marked to be sent by a job.
func (l Letter) Beside() Letter {
	l.InJob = true
	return l
}

// A Post sends letters.
type Post struct {
	Network    Network
	Background job.Runner
}

// Send sends letters in order. Those for a job share one.
func (p Post) Send(letters ...Letter) {
	var beside []Letter
	for _, l := range letters {
		switch {
		case len(l.To) == 0:
		case l.InJob:
			beside = append(beside, l)
		default:
			p.write(l)
		}
	}
	if len(beside) > 0 {
		p.Background(func() {
			for _, l := range beside {
				p.write(l)
			}
		}, func() {})
	}
}

func (p Post) write(l Letter) {
	raw, send := wire.Encode(l.Message), p.Network.Send
	if l.Bulk {
		send = p.Network.SendBulk
	}
	for _, id := range l.To {
		send(id, raw)
	}
}
