package carry

import (
	"cmp"
	"slices"
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// Expected is what a validator awaits from a round's leader.
type Expected struct {
	// These are the uptimes at which its first part, its next and its proposal are due. The first may be pace.Never.
	First, Next, Proposal time.Duration
	// Overtaken means that helpers have brought a part which left after the leader's greeting.
	Overtaken bool
}

// Seek asks a few peers for the leader's word, if that is overdue or the path to the leader is broken.
func (r *Rider) Seek(expected Expected, alarm *pace.Alarm) []outbox.Letter {
	s, slack := &r.search, r.Pace.Patience()/4
	if s.isUnheard || alarm.Now >= s.checkAt {
		was := s.isUnheard
		if s.isUnheard, s.checkAt = r.Peers.IsPathBroken(s.leader), alarm.Now+slack/2; s.isUnheard && !was {
			// The voter has had its turn, and goes by this too.
			alarm.Set(alarm.Now)
		}
	}
	if s.via != nil && r.Via() == nil && alarm.Now >= r.cutUntil {
		// The leader's own link has caught up, so it was only slow.
		return r.Alight()
	}
	wanted := r.overdue(expected, slack, alarm)
	if s.isOverdue = wanted != nothing; s.isUnheard && s.via == nil {
		wanted = max(wanted, aPart)
	}
	if wanted > s.wanted {
		s.wanted, s.waves, s.againAt = wanted, 0, 0
	}
	isCut := s.isUnheard || expected.Overtaken && s.direct == nothing
	if wanted == nothing || !alarm.Reached(s.againAt) || !isCut && !r.suspects(alarm.Now) {
		return nil
	}
	wave := r.nextWave()
	for _, p := range wave {
		s.asked[p] = s.wanted
	}
	const mostDoublings = 6
	s.againAt = alarm.Now + r.Peers.Farthest(wave) + slack<<min(s.waves, mostDoublings)
	s.waves, s.soughtAt = s.waves+1, cmp.Or(s.soughtAt, alarm.Now+r.Peers.Farthest(wave)/2)
	alarm.Set(s.againAt)
	r.Work.Seeks.Add(1)
	seek := &wire.Seek{Position: s.position, Proposal: wanted == theProposal}
	return []outbox.Letter{outbox.Control.Letter(peerset.To(wave...), &wire.Message{Seek: seek})}
}

// suspects reports whether to ask without evidence. The kernel needs longer to find a cut than a brisk round waits, and
// never finds one that stops only the leader's data. But where leaders are merely late, questions add to the load that
// makes them so. A faulty leader can be late on purpose, which ends the suspicion for one round after its own.
func (r *Rider) suspects(now time.Duration) bool {
	s := &r.search
	isBrisk := r.Pace.Patience() < 2*pace.LongestTrip
	followsTrouble := s.position.Round > 0 && s.direct == nothing || now < r.cutUntil
	return !s.wasLate && !s.followsLate && (s.waves == 0 && isBrisk || followsTrouble)
}

// nextWave returns whom to ask for the leader now.
func (r *Rider) nextWave() []*peerset.Peer {
	s := &r.search
	suits := func(p *peerset.Peer) bool {
		return p.Seat != s.leader && s.asked[p] < s.wanted && (s.waves > 0 || !r.isDoubted(p))
	}
	// A neighbour would answer first, since it hears a distant leader as this validator does, and be as unheard itself.
	if s.isUnheard && s.direct != nothing && s.waves == 0 && r.Peers.TripTo(s.leader) > peer.Nearby {
		if far := Candidates(r.Peers, AskedAtOnce, func(p *peerset.Peer) bool { return suits(p) && r.Peers.Trip(p) > peer.Nearby }); len(far) > 0 {
			return far
		}
	}
	return Candidates(r.Peers, AskedAtOnce, suits)
}

// Candidates returns so many peers that suit and might carry, spread by distance. It passes over those whose path is
// broken, but asks the kernel about all only if one of the first few is.
func Candidates(peers *peerset.Set, count int, suits func(*peerset.Peer) bool) []*peerset.Peer {
	isCut := func(p *peerset.Peer) bool { return peers.IsPathBroken(p.Seat) }
	few := peers.Spread(count, suits)
	if slices.ContainsFunc(few, isCut) {
		if sound := peers.Spread(count, func(p *peerset.Peer) bool { return suits(p) && !isCut(p) }); len(sound) > 0 {
			return sound
		}
	}
	return few
}

// overdue returns what the leader owes by more than some slack.
func (r *Rider) overdue(expected Expected, slack time.Duration, alarm *pace.Alarm) sign {
	s := &r.search
	isTrusted := func(c *carrier) bool { return !r.isDoubted(c.Peer) }
	switch heard := max(s.direct, s.trusted); {
	case max(heard, s.brought) == theProposal && heard != nothing:
	case alarm.Reached(expected.Proposal + slack):
		return theProposal
	case heard != nothing:
		if alarm.Reached(expected.Next + slack) {
			return aPart
		}
	case !r.Peers.IsPresent(s.leader) && (!slices.ContainsFunc(r.carriers, isTrusted) || alarm.Reached(s.begunAt+2*slack)):
		return aPart
	case expected.First != pace.Never && alarm.Reached(expected.First+slack):
		return aPart
	}
	return nothing
}
