package height

import (
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/p2p/wire"
)

// A Tenure is what the heights of one turn have in common. On a ledger without quick blocks, each height is a turn.
type Tenure struct {
	// Turn is its number, and BegunAt the uptime at which this node entered it.
	Turn    uint64
	BegunAt time.Duration
	// OnGrid is when its full block would be due had the last one been final in time.
	OnGrid time.Duration
	// FullCommit and FullTally are the certificate and the votes of the last full block, whose attendance the turn will record. Both
	// are nil at height 1. The certificate is also nil at a node that has joined in the middle of the turn, from a snapshot.
	FullCommit *chain.Certificate
	FullTally  *consensus.Tally
	// EndsAt is the height of the turn's full block by its first leader's word, or 0.
	EndsAt uint64
	// LastOutlineAt is when the outline of the turn's newest final block came, or 0.
	LastOutlineAt time.Duration
}

// NoteProposal takes a proposal or an outline of the turn's first leader, which may be for a later height.
func (t *Tenure) NoteProposal(proposal *wire.Proposal) {
	if !proposal.IsQuick() && t.EndsAt == 0 {
		t.EndsAt = proposal.Vote.Height
	}
}

// Successor returns the seat of the next turn's first leader on a quick ledger, or −1.
func (h *Height) Successor() int {
	if h.Parent.Gap() > 0 {
		if seat, isMember := h.Set.ByName(h.Parent.Rota.Coming[1]); isMember {
			return seat
		}
	}
	return -1
}

// IsQuick reports whether a block is known to be a quick one.
func (h *Height) IsQuick(hash chain.Hash) bool {
	return h.Blocks[hash] != nil && h.Blocks[hash].IsQuick()
}

// TurnGoesOn reports whether the first leader of a quick ledger's turn seems to be still taking transactions.
func (h *Height) TurnGoesOn() bool {
	final := h.Final()
	return h.Parent.Gap() > 0 && h.Round.Round == 0 && h.EndsAt == 0 && (final == nil || h.Blocks[final.Block] == nil || h.IsQuick(final.Block))
}

// MissesTurn is Behind, but for a node that trails by a few quick blocks. That one can still attend.
func (h *Height) MissesTurn() bool {
	behind := h.BlocksBehind()
	return h.Behind && (behind == 0 || behind > h.Parent.MostQuickBlocks())
}

// TurnsBehind is how many whole turns the others have ended at the least, beyond the blocks of this node.
func (h *Height) TurnsBehind() uint64 { return h.BlocksBehind() / (h.Parent.MostQuickBlocks() + 1) }

// Lags reports whether the next turn is over too. A node that is only a little late still knows whom to send to.
func (h *Height) Lags() bool { return h.Behind && h.TurnsBehind() >= 2 }
