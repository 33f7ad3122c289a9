package engine

import "harbor/internal/consensus/signer"

// BlocksInMemory counts the open height's blocks that the signer holds, and the engine's candidates.
func (e *Engine) BlocksInMemory() (signed, candidates int) {
	return len(e.pen.Signer.Memory().Blocks), len(e.height.blocks)
}

const SpareCandidates = spareCandidates

func (e *Engine) Signer() *signer.Signer { return e.pen.Signer }

func (e *Engine) KeepsEnough() bool { return e.keepsEnough() }
