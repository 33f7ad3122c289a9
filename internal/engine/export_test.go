package engine

import (
	"harbor/internal/consensus/signer"
	"harbor/internal/engine/height"
)

// BlocksInMemory counts the open height's blocks that the signer holds, and the engine's candidates.
func (e *Engine) BlocksInMemory() (signed, candidates int) {
	return len(e.seat.Signed().Blocks), len(e.height.Blocks)
}

const SpareCandidates = height.SpareBlocks

func (e *Engine) Signer() *signer.Signer { return e.signer }

func (e *Engine) KeepsEnough() bool { return e.seat.KeepsEnough(e.height) }
