package engine

import (
	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/voting/voted"
)

// BlocksInMemory counts the open height's blocks that are kept for its votes, and the engine's candidates.
func (e *Engine) BlocksInMemory() (signed, candidates int) {
	return len(e.pen.Kept(e.height.Number)), len(e.height.Blocks)
}

const SpareCandidates = height.SpareBlocks

func (e *Engine) Shelf() *voted.Shelf { return e.shelf }

func (e *Engine) KeepsEnough() bool { return e.seat.KeepsEnough(e.height) }

// IsOffered reports whether a transaction waits for a block that this engine leads.
func (e *Engine) IsOffered(id chain.TxID) bool { return e.intake.Offers.Has(id) }
