package follow

import (
	"errors"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// OnProposal takes a proposal of the current round from its leader's own link. It arrived then by the wall clock.
func (f *Follower) OnProposal(h *height.Height, p *peerset.Peer, proposal *wire.Proposal, arrived chain.Time) error {
	leader := h.Leader()
	switch {
	case p.SpeaksFor(h.Set, leader) && isSignedAs(proposal, leader):
	case proposal.IsOutline() && f.Ahead.MayBeStale(h):
		return nil
	default:
		return errors.New("a proposal came from another than the round's leader")
	}
	if err := f.check(h, proposal); err != nil {
		return err
	}
	if err := f.Voter.TakeCertificate(h, proposal.Lock); err != nil {
		return err
	}
	f.Rider.Heard(&wire.Brought{Proposal: proposal})
	key := h.Member(leader).Key
	f.Router.CarryProposal(proposal, func() bool { return f.Router.BearsSeal(key, proposal.Sealed(), proposal.Seal) })
	f.take(h, proposal, arrived)
	return nil
}

// OnBrought takes a part or the proposal of the current round from a carrier.
func (f *Follower) OnBrought(h *height.Height, p *peerset.Peer, word *wire.Brought, arrived chain.Time) (err error) {
	if !f.Rider.Expects(p) || h.Leads() {
		return nil
	}
	if word.Part != nil {
		err = f.OnPart(h, p, word.Part, nil)
	} else if h.Round.Block.Proposal() == nil {
		err = f.onCarriedProposal(h, word.Proposal, arrived)
	}
	if err != nil || word.Part != nil && !h.Round.Block.Stream().Holds(word.Part.Number) {
		return err
	}
	changes, letters := f.Rider.OnBrought(p, word, f.Uptime())
	if f.Out.Post(letters...); changes {
		f.Router.Attend(h, h.Leader())
	}
	return nil
}

func (f *Follower) onCarriedProposal(h *height.Height, proposal *wire.Proposal, arrived chain.Time) error {
	if proposal.Vote.Kind != chain.KindProposal || !isSignedAs(proposal, h.Leader()) ||
		!f.Router.BearsSeal(h.Member(h.Leader()).Key, proposal.Sealed(), proposal.Seal) {
		return errors.New("a carried proposal is not as the round's leader sealed it")
	}
	if err := f.check(h, proposal); err != nil {
		return err
	}
	// A bad lock is the leader's fault: a carrier that did not need it has not checked it.
	_ = f.Voter.TakeCertificate(h, proposal.Lock)
	f.take(h, proposal, arrived)
	return nil
}

// isSignedAs is true of any outline, since the seats may have changed after it was sent.
func isSignedAs(proposal *wire.Proposal, seat int) bool {
	return proposal.IsOutline() || int(proposal.Vote.Signer) == seat
}

// check checks all of a proposal of the current round but its lock and its seal.
func (f *Follower) check(h *height.Height, proposal *wire.Proposal) error {
	vote := &proposal.Vote
	if proposal.IsOutline() {
		if vote.Round > 0 || proposal.Lock != nil {
			return errOutline
		}
		return nil
	}
	if vote.Block != proposal.Header.Hash() || proposal.Lock != nil && proposal.Lock.Kind != chain.KindPrepare {
		return errors.New("a proposal's parts do not match")
	}
	if !h.Tally.Checked(vote) {
		if err := vote.Verify(f.Domain, h.Set); err != nil {
			return err
		}
		h.Tally.AddGenuine(vote)
	}
	return nil
}
