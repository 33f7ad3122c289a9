package route

import (
	"cmp"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// OnStatus sends a peer whatever its status shows it to lack. isGreeting means that it is the link's first.
func (r *Router) OnStatus(h *height.Height, p *peerset.Peer, status *wire.Status, isGreeting bool) {
	switch at := status.Position; {
	case p.Seat < 0:
	case at.Height == h.Number:
		lock := h.Lock()
		if r.briefs(h, p, status, isGreeting) {
			r.sendCertificates(h, p, at.Round, lock != nil && status.Locked > lock.Round)
		}
		if status.Ask {
			r.sendVotes(h, p)
		}
		// At a height that is overdue the question stays open, so a certificate that one node makes reaches all who
		// are stuck. The one with which a link begins goes to everyone, and so does not.
		if status.Ask && !isGreeting && h.IsOverdue(r.Pace, r.Uptime()) {
			h.Round.Route.KeepQuestion(p)
		}
	case status.Ask && r.briefs(h, p, status, isGreeting):
		r.SendDecision(h, p, at.Height)
	}
}

const (
	// briefers is about how many members send their certificates to one that is making its links.
	briefers = 16
	// oneBrieferIn is the same for a question that goes to several peers of a larger set.
	oneBrieferIn = 4
)

// briefs reports whether a status is answered with certificates. A validator that returns greets everyone and replies
// to everyone, and would get each certificate twice from each. If its briefers fail it, any peer answers its next question.
//
// When a certificate is late, everyone asks several peers, and a copy from each would make the next one later still. So most
// reply with their status alone. One that still lacks the certificate by then asks one of them for it (OnWant).
func (r *Router) briefs(h *height.Height, p *peerset.Peer, status *wire.Status, isGreeting bool) bool {
	if h.Self < 0 {
		return true
	}
	// Neighbours in the set often share a region, and keys are random.
	lot := int(h.Member(h.Self).Key[0] ^ h.Member(p.Seat).Key[0])
	if !status.Current && (!status.Ask || isGreeting) {
		return lot*h.Set.Len() < briefers<<8
	}
	isReturning := status.Position == p.Greeting && status.Position.Height < h.Number
	return isReturning || isBriefedByAll(h) || (uint64(lot)+h.Number+uint64(h.Round.Round))%oneBrieferIn == 0
}

// isBriefedByAll holds where copies are few and small.
func isBriefedByAll(h *height.Height) bool { return h.Set.Len() <= peerset.FewMembers }

// Subscribe takes a vote with which a peer asks for certificates. One of a later round of h has no effect yet.
func (r *Router) Subscribe(h *height.Height, p *peerset.Peer, vote *chain.Vote) {
	switch {
	case vote.Height != h.Number:
		// Whoever sends a commit has most likely asked with its prepare, and been answered.
		if vote.Kind == chain.KindPrepare {
			r.SendDecision(h, p, vote.Height)
		}
	case vote.Round > h.Round.Round:
	case vote.Kind == chain.KindSkip:
		// A skip is repeated to one peer after another, with a status that asks for the lock.
		if h.Round.Route.KeepQuestion(p); isBriefedByAll(h) && r.Affords(p, peerset.CostOfAnswer) {
			r.sendCertificates(h, p, vote.Round, true)
		}
	case h.Round.Route.Subscribe(p):
		r.sendCertificates(h, p, vote.Round, vote.Kind == chain.KindCommit)
	}
}

// OnWant answers a validator that knows this node to be further on at a height.
func (r *Router) OnWant(h *height.Height, p *peerset.Peer, number uint64) {
	if number != h.Number {
		r.SendDecision(h, p, number)
	} else if p.Seat >= 0 && r.Affords(p, peerset.CostOfAnswer) {
		r.sendCertificates(h, p, 0, false)
	}
}

// SendDecision gives a validator the best certificate that this node has of a height, which is h or one just before.
func (r *Router) SendDecision(h *height.Height, p *peerset.Peer, number uint64) {
	certificate := cmp.Or(h.Final(), h.Lock())
	if number < h.Number {
		certificate = r.Tallies.Commit(number)
	}
	if certificate != nil && certificate.Height == number && p.Seat >= 0 && r.Affords(p, peerset.CostOfAnswer) {
		r.sendCertificate(peerset.To(p), certificate)
	}
}

// sendCertificates gives a peer that is in some round of h what it lacks.
func (r *Router) sendCertificates(h *height.Height, p *peerset.Peer, round uint32, hasLock bool) {
	to := peerset.To(p)
	if final := h.Final(); final != nil {
		r.sendCertificate(to, final)
		return
	}
	if lock := h.Lock(); lock != nil && !hasLock {
		r.sendCertificate(to, lock)
	}
	if opening := h.Opening(); opening != nil && round <= opening.Round {
		r.sendCertificate(to, opening)
	}
}

// IsSigned reports whether this validator's own proposal has both its signatures back from the signer.
func IsSigned(proposal *wire.Proposal) bool {
	return proposal.Seal != chain.Signature{} && proposal.Vote.Signature != chain.Signature{}
}

// sendVotes sends again what this validator has said in the current round and the peer should have.
func (r *Router) sendVotes(h *height.Height, p *peerset.Peer) {
	if outline := h.Round.Block.Outline(); h.Leads() && outline != nil && outline.Seal != (chain.Signature{}) {
		r.Out.Send(outbox.Vote, peerset.To(p), &wire.Message{Proposal: outline})
	}
	memory := r.Seat.Signed()
	if !r.Seat.TakesPart(h) {
		return
	}
	for _, statement := range memory.SignedOn(h.Round.Position, h.Tally.Parent) {
		switch vote, flushed := h.Tally.Vote(statement, h.Self); {
		// A certificate may bring the same vote from a host that has taken over, before this one has flushed its block.
		case !flushed || r.Seat.Pen.IsUnderWay(statement):
		case statement.Kind == chain.KindPrepare && !r.Seat.Pen.Keeps(statement):
			// A certificate has brought back a vote whose block went with the node's old data.
		case statement.Kind == chain.KindProposal:
			if proposal := h.Round.Block.Proposal(); proposal != nil && IsSigned(proposal) {
				r.Out.Send(outbox.Vote, peerset.To(p), &wire.Message{Proposal: proposal})
			}
		case statement.Kind == chain.KindSkip || h.Round.Route.Collects(p.Seat):
			r.Out.Send(outbox.Vote, peerset.To(p), h.Round.Route.MessageFor(p.Seat, vote))
		}
	}
}
