package engine

import "harbor/light"

// Trust gives the engine a newer checkpoint. It then believes only the validators that it would after a restart from that one.
func (e *Engine) Trust(checkpoint *light.Checkpoint) {
	e.sync.Trust(checkpoint)
	e.standing.Weigh(e.height)
	e.advance()
}
