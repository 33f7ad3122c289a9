package wire

import (
	"math"

	"harbor/chain"
)

// An outline is a Proposal of round 0 without a header or a vote. It says only how many parts the block has, so its leader need
// not have run them, nor even know the parent. Each validator takes the header that it reaches for the proposal.

// MostAhead is how many heights above its own a leader may send parts and outlines for, or a helper pass them on.
const MostAhead = 3

// TurnGoesOn is the Spare of a quick block's outline. The room that a turn leaves is known only at its end.
const TurnGoesOn = math.MaxUint32

// IsOutline reports whether the proposal is one.
func (p *Proposal) IsOutline() bool { return p.Vote.Block == chain.Hash{} }

// IsQuick reports whether the leader says that its turn goes on after the block.
func (p *Proposal) IsQuick() bool { return p.Spare == TurnGoesOn }
