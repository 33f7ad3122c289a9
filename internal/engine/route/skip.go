package route

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// This file is the way of skips. A skipped round may have no proposal to name collectors, so the leaders of the
// next rounds collect. All validators know them, and the first needs the certificate before anyone else does.
//
// One honest collector is enough, since each sends the certificate to everyone. If all fail, validators repeat their
// skips to further collectors, and to other peers in turn. In the end every honest validator thus has every honest skip.

const (
	// liveCollectors is how many of a validator's collectors should seem alive to it.
	liveCollectors = 2
	// farthestCollector bounds the rounds that are searched for those.
	farthestCollector = 16
)

// skipCollectors returns the seats that get this validator's skip of the round of h. One is outside the leader's region,
// since that may have failed with it and still seem alive.
func (r *Router) skipCollectors(h *height.Height) (seats []int) {
	rounds, live := uint32(height.ComingRounds), 0
	if h.Round.Stuck {
		rounds *= 2
	}
	trip := r.Peers.TripTo(h.Leader())
	areWithLeader := trip > peer.Nearby
	for ahead := uint32(1); ahead <= rounds || (live < liveCollectors || areWithLeader) && ahead <= farthestCollector; ahead++ {
		seat := h.Schedule.Leader(h.Round.Round + ahead)
		isElsewhere := (r.Peers.TripTo(seat) - trip).Abs() > peer.Nearby
		if !slices.Contains(seats, seat) && (ahead <= rounds || live < liveCollectors || isElsewhere) {
			if seats = append(seats, seat); r.Rider.MayLead(seat, r.Uptime()) && !h.IsAbsent(seat) {
				live, areWithLeader = live+1, areWithLeader && !isElsewhere
			}
		}
	}
	return seats
}

// SkipAudience returns who gets this validator's skip of the round of h. The round's leader does too, so that it
// gives up once a third has. Leaders send their own to everyone, which shows who of them is alive.
func (r *Router) SkipAudience(h *height.Height) peerset.Audience {
	if !h.Round.Stuck && (h.Leads() || slices.Contains(r.skipCollectors(h), h.Self)) {
		return r.Peers.Everyone()
	}
	seats := append(r.skipCollectors(h), h.Leader())
	return r.Peers.Seats(func(seat int) bool { return slices.Contains(seats, seat) })
}

// BriefNextLeader sends what the next round's leader needs ahead of the skips, since it starts as soon as they add up.
func (r *Router) BriefNextLeader(h *height.Height) {
	next := h.Schedule.Leader(h.Round.Round + 1)
	if r.Attend(h, next); h.Lock() != nil {
		r.sendCertificate(r.Peers.ToSeat(next), h.Lock())
	}
}

// SendSkip sends this validator's skip to some peers, and through its carriers to the coming leaders of h.
func (r *Router) SendSkip(h *height.Height, to peerset.Audience, skip *wire.Vote) {
	r.Out.Send(outbox.Vote, to, &wire.Message{Vote: skip})
	r.sendRound(h, skip.Vote, 0, h.ComingLeaders()...)
}

// UrgeSkips has a collector show its skips, once, to those who are still waiting well after a third has given up. Only
// collectors see that third. With another third away, the round would otherwise last as long as the most patient validator waits.
func (r *Router) UrgeSkips(h *height.Height, alarm *pace.Alarm) {
	round := h.Round
	if round.UrgeAt == 0 && h.Self >= 0 && h.Set.IsOverThird(h.Tally.Power(h.Skip())) && h.HasSkipped(h.Self) {
		round.UrgeAt = alarm.Now + r.Pace.Patience()/2
	}
	if round.UrgeAt == 0 || !alarm.Reached(round.UrgeAt) {
		return
	}
	round.UrgeAt = pace.Never
	if slices.Contains(r.skipCollectors(h), h.Self) {
		waiting := r.Peers.Seats(func(seat int) bool { return !h.HasSkipped(seat) && !r.Peers.IsPathBroken(seat) })
		r.Out.Send(outbox.Vote, waiting, &wire.Message{Skips: h.Tally.Attendance(&chain.Certificate{Statement: h.Skip()})})
	}
}

// tellsAll reports whether everyone counts on this validator for a certificate that ends the round of h.
func (r *Router) tellsAll(h *height.Height, certificate *chain.Certificate) bool {
	return certificate.Statement == h.Skip() && slices.Contains(r.skipCollectors(h), h.Self)
}
