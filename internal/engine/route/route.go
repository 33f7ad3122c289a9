// Package route decides who is sent each vote and certificate. It decides nothing about what is signed.
//
//	A prepare or commit   goes to the round's leader and collectors, and a commit also to the next leader
//	A skip                goes to the round's leader and the next four, who send everyone its certificate (skip.go)
//	A certificate         goes to those who have asked for it with a vote or a status
//
// A peer that shows what it lacks is sent that again (resend.go). Where a link is cut, all of these go through a
// third validator, as do the parts of the block (cut.go).
//
// All that is routed bears its author's signature, and the receiver checks it. So a wrong route, or a faulty
// collector or carrier, can cost a round and nothing more.
package route

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/attendance"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/voting"
	"harbor/internal/p2p/wire"
)

// A Router sends one node's votes and certificates.
type Router struct {
	*part.Env
	Seat       *seat.Seat
	Tallies    *voting.Tallies
	Window     *flow.Window
	Rider      *carry.Rider
	Carrier    *carry.Carrier
	Attendance *attendance.Register

	requestsCarried int
}

// Propose sends this leader's signed proposal.
func (r *Router) Propose(proposal *wire.Proposal) {
	// The leader's own prepare must not wait behind messages to those whom no quorum needs.
	largest, others := r.Peers.Largest()
	m := &wire.Message{Proposal: proposal}
	r.Out.Post(outbox.Vote.Letter(largest, m), outbox.Vote.Letter(others, m).Beside())
}

// Cast sends this validator's prepare or commit of some round to those who collect it.
func (r *Router) Cast(h *height.Height, round *height.Round, vote chain.Vote) {
	way := round.Route
	endsTurn := vote.Kind == chain.KindCommit && !h.IsQuick(vote.Block)
	if endsTurn {
		way.Window = r.Window.OfferAfterBlock()
	}
	if vote.Kind == chain.KindPrepare && round.Block.Stream().Pulls() > 1 {
		way.Beware()
	}
	r.Out.Post(way.Cast(vote, r.Uptime())...)
	if vote.Kind == chain.KindPrepare {
		r.sendRound(h, vote, 0, way.Seats()...)
		round.Block.Stamp(&round.Block.Trace.Prepared)
		return
	}
	if !endsTurn {
		r.sendRound(h, vote, 0, way.Seats()...)
		return
	}
	r.sendRound(h, vote, way.Window, slices.Concat(h.Forecast[0], way.Seats())...)
	r.carryRequest(h, vote)
	// The next leader needs it for the attendance, and with it learns soonest that the block is final.
	for _, next := range h.Forecast[0] {
		if h.Attended = append(h.Attended, h.Member(next).Key); !way.Collects(next) {
			r.Out.Send(outbox.Vote, r.Peers.ToSeat(next), &wire.Message{Vote: &wire.Vote{Vote: vote, Window: way.Window}})
		}
	}
}

// Attend sends a leader of h this validator's commit of the last full block, for the attendance record.
func (r *Router) Attend(h *height.Height, leader int) {
	if h.FullCommit == nil || h.MissesTurn() {
		return
	}
	if self := r.Seat.In(h.FullTally.Set()); self >= 0 {
		if vote, signed := h.FullTally.Vote(h.FullCommit.Statement, self); signed {
			r.Out.Send(outbox.Vote, r.Peers.ToSeat(leader), &wire.Message{Vote: &wire.Vote{Vote: vote, Window: r.Window.Offered()}})
			r.sendRound(h, vote, r.Window.Offered(), leader)
			r.carryRequest(h, vote)
		}
	}
}

// ShowLock sends this validator's lock to the round's leader, which would otherwise waste its round on a new block.
func (r *Router) ShowLock(h *height.Height) { r.sendCertificate(r.Peers.ToSeat(h.Leader()), h.Lock()) }

// Publish passes on a certificate that is news here. One of skips goes to carriers as well as riders, since its
// collectors may all be on this side of a cut.
func (r *Router) Publish(h *height.Height, certificate *chain.Certificate) {
	if r.tellsAll(h, certificate) {
		r.sendCertificate(r.Peers.Everyone(), certificate)
		return
	}
	r.Out.Post(h.Round.Route.Publish(certificate, h.Tally))
	to := r.Carrier.For(carry.Nobody, sizeOf(certificate), r.Uptime())
	if certificate.Kind == chain.KindSkip {
		to = append(to, r.Rider.Carriers()...)
	}
	r.sendCertificate(to, certificate)
}

func (r *Router) sendCertificate(to peerset.Audience, certificate *chain.Certificate) {
	r.Out.Send(outbox.Vote, to, &wire.Message{Certificate: certificate})
}

func sizeOf(certificate *chain.Certificate) int {
	if certificate == nil {
		return 0
	}
	return len(certificate.Signatures) * len(chain.Signature{})
}
