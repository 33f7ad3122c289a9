package carry

import (
	"slices"
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// Expected is what a validator awaits from a round's leader.
type Expected struct {
	// These are the uptimes at which its first part, its next and its proposal are due. The first may be pace.Never.
	First, Next, Proposal time.Duration
	// Overtaken means that helpers have brought a part which left after the leader's greeting.
	Overtaken bool
}

// Seek asks a few more peers for the leader, if its word is overdue and the path to it is broken. A leader that is
// merely late is late for everyone, and carriers would only add to the load that made it so.
func (r *Rider) Seek(expected Expected, alarm *pace.Alarm) []outbox.Letter {
	s, slack := &r.search, r.Pace.Patience()/4
	wanted := r.overdue(expected, slack, alarm)
	// The kernel can judge a path only by bytes that are on their way, so the leader itself is asked first.
	var letters []outbox.Letter
	if wanted > s.probed {
		s.probed, letters = wanted, []outbox.Letter{r.question(r.Peers.ToSeat(s.leader), wanted)}
	}
	if wanted == nothing || !r.isPathBroken(expected, slack, alarm) {
		return letters
	}
	if wanted > s.wanted {
		s.wanted, s.waves, s.againAt = wanted, 0, 0
	}
	if !alarm.Reached(s.againAt) {
		return letters
	}
	wave := r.Peers.Spread(AskedAtOnce, func(p *peerset.Peer) bool {
		return p.Seat != s.leader && s.asked[p] < s.wanted && (s.waves > 0 || !r.isDoubted(p))
	})
	for _, p := range wave {
		s.asked[p] = s.wanted
	}
	const mostDoublings = 6
	s.againAt = alarm.Now + r.Peers.Farthest(wave) + slack<<min(s.waves, mostDoublings)
	s.waves++
	alarm.Set(s.againAt)
	r.Work.Seeks.Add(1)
	return append(letters, r.question(peerset.To(wave...), wanted))
}

func (r *Rider) question(to peerset.Audience, wanted sign) outbox.Letter {
	return outbox.Control.Letter(to, &wire.Message{Seek: &wire.Seek{Position: r.search.position, Proposal: wanted == theProposal}})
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

// isPathBroken looks for evidence in either direction. The kernel knows only of the way to the leader.
func (r *Rider) isPathBroken(expected Expected, slack time.Duration, alarm *pace.Alarm) bool {
	s := &r.search
	s.isBroken = s.isBroken || r.isDeaf(expected, slack, alarm)
	if !s.isBroken && alarm.Reached(s.checkAt) {
		s.isBroken, s.checkAt = r.Peers.IsPathBroken(s.leader), alarm.Now+max(slack/2, (alarm.Now-expected.Proposal)/4)
		alarm.Set(s.checkAt)
	}
	return s.isBroken
}

// isDeaf judges the way from the leader, which may fail while acknowledgements still pass, as when the leader's TCP waits
// to try again after a cut. Nothing of the round may have come that way. Then it is enough that others hear the
// leader, or that its silence follows other trouble: a skipped round, or a cut that was found lately.
func (r *Rider) isDeaf(expected Expected, slack time.Duration, alarm *pace.Alarm) bool {
	s := &r.search
	switch {
	case s.direct != nothing:
		return false
	case expected.Overtaken || s.brought != nothing:
		return true
	default:
		followsTrouble := s.position.Round > 0 || r.SeesCut(alarm.Now) || !r.Peers.IsPresent(s.leader)
		return followsTrouble && r.overdue(expected, 2*slack, alarm) != nothing
	}
}
