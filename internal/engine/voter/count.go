package voter

import (
	"fmt"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// OnVote takes a vote while the node is at h. One of a recent height still counts as attendance or evidence, and
// one of any other is passed over. An error is peerset.ErrEarly, or means that no honest peer would have sent it.
func (v *Voter) OnVote(h *height.Height, p *peerset.Peer, m *wire.Vote) error {
	vote, round := &m.Vote, h.Round
	// Whoever asks for an older certificate than the parent's must learn that there are blocks to fetch.
	if m.Subscribe && vote.Kind == chain.KindPrepare && vote.Height < h.Parent.Height && v.Affords(p, peerset.CostOfAnswer) {
		v.Standing.Announce(h, peerset.To(p))
	}
	current, tally := vote.Height == h.Number, v.Tallies.At(vote.Height)
	switch {
	case tally == nil:
		return nil
	case int(vote.Signer) >= tally.Set().Len() || !m.Carried && !p.SpeaksFor(tally.Set(), int(vote.Signer)):
		return fmt.Errorf("a vote of validator %d came from another", vote.Signer)
	case current && vote.Round > round.Round+1:
		return peerset.ErrEarly
	case m.Carried || len(m.Onward) > 0:
		return v.onCarriedVote(h, p, m, tally)
	case m.Subscribe:
		v.Router.Subscribe(h, p, vote)
	}
	if tally.Add(vote); !current {
		return nil
	}
	v.count(h, vote.Statement, p.HeardAt)
	// The vote counts at once, but its request for certificates must wait for its round.
	if m.Subscribe && vote.Round > round.Round {
		return peerset.ErrEarly
	}
	return nil
}

// onCarriedVote takes a vote that is to be carried, or has been. Either way it is checked at once, and
// whoever handed it over answers for it.
func (v *Voter) onCarriedVote(h *height.Height, p *peerset.Peer, m *wire.Vote, tally *consensus.Tally) error {
	vote := &m.Vote
	// A node that has just started does not know what the prepares of earlier heights were bound to.
	isUnbound := vote.Kind == chain.KindPrepare && vote.Height < h.Number && tally.Parent == chain.Hash{} && h.Parent.Gap() > 0
	if p.Seat < 0 || !tally.Keeps(vote.Round) || isUnbound {
		return nil
	}
	// Several carriers may bring one vote, and its own link too.
	_, held := tally.Vote(vote.Statement, int(vote.Signer))
	if !held || !m.Carried && !tally.Checked(vote) {
		v.Work.VoteSignatures.Add(1)
		if err := vote.Verify(vote.DomainOn(v.Domain, tally.Parent), tally.Set()); err != nil {
			return err
		}
		tally.AddGenuine(vote)
		// Only a signer's second vote is checked in vain.
		if !tally.Checked(vote) {
			v.Charge(p, peerset.CostOfAnswer)
		}
	}
	if err := v.Router.CarryVote(h, p, m, tally.Set().Members()[vote.Signer].Key); err != nil {
		return err
	}
	if vote.Height == h.Number && !held {
		v.Rider.Vouch(int(vote.Signer), v.Uptime())
		v.count(h, vote.Statement, p.HeardAt)
	}
	return nil
}

// count draws what follows from a vote of h, which came at an uptime and is in the tally.
func (v *Voter) count(h *height.Height, statement chain.Statement, at time.Duration) {
	switch {
	case statement.Kind == chain.KindSkip && statement.Round >= h.Round.Round && h.Round.FirstSkip == 0:
		h.Round.FirstSkip = at
	case statement.Kind == chain.KindCommit && statement.Round >= h.Committed.Round && statement != h.Committed &&
		h.LeadsNext() && h.Set.IsOverThird(h.Tally.Power(statement)):
		h.Committed = statement
	}
	v.collect(h, statement)
}

// collect makes the certificate for a statement as soon as its votes allow.
func (v *Voter) collect(h *height.Height, statement chain.Statement) {
	if h.Needs(statement) {
		if certificate := h.Tally.Certify(statement); certificate != nil {
			v.accept(h, certificate)
		}
	}
}

// OnSkips takes a collector's proof that a third has given up the round, unless that is no news. An error means that it is forged.
func (v *Voter) OnSkips(h *height.Height, p *peerset.Peer, skips *chain.Certificate) error {
	isNews := skips.Statement == h.Skip() && !h.Signed(chain.KindSkip) && !h.Set.IsOverThird(h.Tally.Power(h.Skip()))
	if !isNews || p.Seat < 0 || !v.Affords(p, peerset.CostOfAnswer+peerset.CostOfCheck*time.Duration(len(skips.Signatures))) {
		return nil
	}
	var all []chain.Signed
	digest := skips.Digest(v.Domain)
	for vote := range skips.Votes() {
		if int(vote.Signer) >= h.Set.Len() {
			return fmt.Errorf("a skip names validator %d of a set of %d", vote.Signer, h.Set.Len())
		}
		all = append(all, chain.Signed{Key: h.Member(int(vote.Signer)).Key, Digest: digest, Signature: vote.Signature})
	}
	if bad := v.Verifier.Votes(all); len(bad) > 0 {
		return fmt.Errorf("%d of a collector's skips are forged", len(bad))
	}
	h.Tally.AddCertificate(skips)
	v.count(h, skips.Statement, p.HeardAt)
	return nil
}

// OnCertificate takes a peer's certificate, if it is of h. An error means that it is forged.
func (v *Voter) OnCertificate(h *height.Height, p *peerset.Peer, certificate *chain.Certificate) error {
	if certificate.Kind != chain.KindSkip && h.Needs(certificate.Statement) {
		h.Teller = p
	}
	return v.TakeCertificate(h, certificate)
}

// TakeCertificate checks a certificate and gives it to the rules, unless it is nil or no news.
func (v *Voter) TakeCertificate(h *height.Height, certificate *chain.Certificate) error {
	if certificate == nil || !h.Needs(certificate.Statement) {
		return nil
	}
	if err := v.Verifier.Certificate(certificate, h.Set, h.Tally.Parent, h.Tally.Checked); err != nil {
		return err
	}
	h.Tally.AddCertificate(certificate)
	v.accept(h, certificate)
	return nil
}

// TakeProposal takes a genuine proposal of the current round, which arrived then by the wall clock. Only the first counts.
func (v *Voter) TakeProposal(h *height.Height, proposal *wire.Proposal, arrived chain.Time) {
	if h.OnProposal(&proposal.Header, arrived) {
		h.Round.Route.Use(proposal.Collectors, v.Uptime())
		h.Round.Block.Propose(proposal, arrived, v.Uptime())
	}
}

// OnPastProposal takes the vote in a proposal of another round, which may yet be evidence.
func (v *Voter) OnPastProposal(p *peerset.Peer, vote *chain.Vote) {
	if tally := v.Tallies.At(vote.Height); tally != nil && p.SpeaksFor(tally.Set(), int(vote.Signer)) {
		tally.Add(vote)
	}
}

// Refuse keeps the round's block from being prepared, unless it is the lock's.
func (v *Voter) Refuse(h *height.Height) { h.Refuse() }

// AddBlock takes a valid block of h.
func (v *Voter) AddBlock(h *height.Height, block *chain.Block) {
	hash := h.AddBlock(block, v.Seat.Pen.Kept(h.Number))
	if lock := h.PendingLock(); lock != nil && lock.Block == hash {
		v.accept(h, lock)
	}
}

// Replay takes the block of h from the node's own log. That is no news for any peer.
func (v *Voter) Replay(h *height.Height, block *chain.Block, commit *chain.Certificate) {
	h.OnCertificate(commit, v.Uptime())
	v.AddBlock(h, block)
}

// TakeFinal takes the block of h from a peer, with a commit certificate that has been checked.
func (v *Voter) TakeFinal(h *height.Height, block *chain.Block, commit *chain.Certificate) {
	h.Tally.AddCertificate(commit)
	if final := h.Final(); final != nil && final.Block != commit.Block {
		v.Fail(fmt.Errorf("two blocks are certified at height %d: over a third of the power is faulty, unless the operators have given one up; "+
			"if they have, run `harbor validator abandon` for that height here too", final.Height))
	}
	v.AddBlock(h, block)
	v.accept(h, commit)
}

// accept gives the rules a genuine certificate.
func (v *Voter) accept(h *height.Height, certificate *chain.Certificate) {
	if h.PutsOff(certificate) {
		return
	}
	isOfRound := certificate.Position == h.Round.Position
	if block := h.Round.Block; isOfRound {
		// Where R1 or R2 holds, the node's former self never signed. So another process did.
		if h.Self >= 0 && certificate.Has(h.Self) && !h.Signed(certificate.Kind) && v.Seat.TakesPart(h) && v.Seat.MaySign(h) {
			v.Seat.SawTwin("a certificate holds a vote that this one did not cast")
		}
		switch certificate.Kind {
		case chain.KindPrepare:
			block.Stamp(&block.Trace.Locked)
		case chain.KindCommit:
			block.Stamp(&block.Trace.Certified)
		}
	}
	isNews := h.Needs(certificate.Statement)
	if isNews && !h.MissesTurn() {
		v.Router.Publish(h, certificate)
	}
	if took := h.SkipTook(v.Uptime()); certificate.Kind == chain.KindSkip && isNews && took > v.Pace.Patience() {
		v.Pace.Observe(took)
	}
	before := h.Lock()
	h.OnCertificate(certificate, v.Uptime())
	moves := h.Position() != h.Round.Position
	if moves {
		v.enterRound(h)
	}
	// A lock may come after this validator's skip.
	if lock := h.Lock(); lock != nil && lock.Round < h.Round.Round && (moves || lock != before) && v.Seat.TakesPart(h) {
		v.Router.ShowLock(h)
	}
}
