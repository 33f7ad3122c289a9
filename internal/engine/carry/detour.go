package carry

import (
	"slices"
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
)

// This file starts a ride before any leader's word has proved a cut. A cut between regions may leave the round's leader in
// reach, and take away the next leader, or the votes that nearby collectors need. No search would then begin, and the
// validator would learn a second late that the others have gone on.
//
// Such a ride is no proof that anyone beyond the cut lives.
// A faulty validator can stall its own link, which costs some of the others a ride while it leads or collects.

// Foresee boards a validator of a third region, if the link to one of some distant seats has stalled. isAnxious means
// that something is late already, so that it is worth waking to look.
func (r *Rider) Foresee(needed func() []int, isAnxious bool, alarm *pace.Alarm) []outbox.Letter {
	s := &r.search
	if len(r.carriers) > 0 && !r.IsGuessing() || s.hasForeseen {
		return nil
	}
	if alarm.Now >= s.foreseeAt {
		s.foreseeAt = alarm.Now + r.Pace.Patience()/4
		for _, seat := range needed() {
			if trip := r.Peers.TripTo(seat); (trip > peer.Nearby || r.IsGuessing()) && r.Peers.IsPathBroken(seat) {
				s.hasForeseen = true
				return r.goRound(trip, alarm)
			}
		}
	}
	if (isAnxious || s.isOverdue) && alarm.Now < s.begunAt+2*r.Pace.Period() {
		alarm.Set(s.foreseeAt)
	}
	return nil
}

// IsGuessing reports whether this validator rides with a peer that it chose by distance, and that has brought no news of a leader yet.
func (r *Rider) IsGuessing() bool { return len(r.carriers) > 0 && r.carriers[0].isGuess }

// goRound begins or prolongs a ride round the region at some round trip.
func (r *Rider) goRound(lost time.Duration, alarm *pace.Alarm) (letters []outbox.Letter) {
	if !r.IsGuessing() {
		p := r.inThirdRegion(lost)
		if p == nil {
			return nil
		}
		r.carriers, r.since, r.lostTrip = []*carrier{{Peer: p, isGuess: true}}, alarm.Now, lost
		letters = append(letters, outbox.Control.Letter(r.Carriers(), r.ride()))
		// The forwarder has had its turn, and goes by this too.
		alarm.Set(alarm.Now)
	}
	r.carriers[0].neededUntil = alarm.Now + 2*r.Pace.Period()
	return letters
}

// isSpared reports whether a guess puts the cut elsewhere than on the way to a peer.
func (r *Rider) isSpared(p *peerset.Peer) bool {
	return r.IsGuessing() && (r.Peers.Trip(p)-r.lostTrip).Abs() > peer.Nearby
}

// inThirdRegion returns a peer that is neither nearby nor about as far as some round trip, or nil. An idle link
// across the same cut would still look sound. Each seat picks another, which spreads the riders.
func (r *Rider) inThirdRegion(lost time.Duration) *peerset.Peer {
	suited := slices.DeleteFunc(slices.Clone(r.Peers.All()), func(p *peerset.Peer) bool {
		trip := r.Peers.Trip(p)
		return p.Seat < 0 || trip <= peer.Nearby || (trip-lost).Abs() <= peer.Nearby || r.isDoubted(p) || !r.Peers.IsPresent(p.Seat) || r.Peers.IsPathBroken(p.Seat)
	})
	if len(suited) == 0 {
		return nil
	}
	return suited[(uint64(r.Peers.Self())+r.search.position.Height)%uint64(len(suited))]
}
