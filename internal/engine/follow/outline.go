package follow

import (
	"errors"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/p2p/wire"
)

var errOutline = errors.New("an outline is of a later round, or has a lock")

// take hands on a checked proposal or outline of the current round. Only the first of either kind counts.
func (f *Follower) take(h *height.Height, proposal *wire.Proposal, arrived chain.Time) {
	block := h.Round.Block
	if block.Outline() != nil || block.Proposal() != nil {
		return
	}
	if h.Round.Round == 0 {
		h.NoteProposal(proposal)
	}
	switch {
	case !proposal.IsOutline():
		f.Voter.TakeProposal(h, proposal, arrived)
	// Elsewhere a leader must sign its header, and so answers for showing two.
	case f.Ahead.MayBeStale(h):
		block.TakeOutline(proposal, arrived, f.Uptime())
	}
}

// completeOutline takes the block that an outline has led to for the leader's proposal.
func (f *Follower) completeOutline(h *height.Height, block *chain.Block) {
	if outline := h.Round.Block.Outline(); outline != nil {
		proposal := *outline
		proposal.Header, proposal.Vote.Block = block.Header, block.Header.Hash()
		f.Voter.TakeProposal(h, &proposal, h.Round.Block.Trace.Proposed)
	}
}

// dragsTurnOut reports whether a block is a quick one where the turn should end: in a later round, or long after it was due.
func (f *Follower) dragsTurnOut(h *height.Height, block *chain.Block) bool {
	return block.IsQuick() && (h.Round.Round > 0 || f.Uptime() > max(h.OnGrid, h.BegunAt+f.Pace.Period()/2)+h.Leeway+2*h.Patience)
}
