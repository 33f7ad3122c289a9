package engine

import (
	"harbor/chain"
	"harbor/internal/engine/clockcheck"
)

// agreedClock is the median of the validators' clocks. Blocks are due and stamped by it, so a wrong clock
// delays nobody. They are still judged by the node's own, on which safety rests.
func (e *Engine) agreedClock() chain.Time {
	return chain.TimeOf(e.config.Clock.Now().Std().Add(e.peers.Clocks().Offset()))
}

// JudgeClock compares the node's clock with the validators'.
func (e *Engine) JudgeClock() clockcheck.Verdict {
	return e.peers.Clocks().Judge(e.head.Settings.ClockAllowance.Std())
}
