package engine

import "harbor/internal/engine/clockcheck"

// JudgeClock compares the node's clock with the validators'.
func (e *Engine) JudgeClock() clockcheck.Verdict {
	return e.peers.Clocks().Judge(e.head.Settings.ClockAllowance.Std())
}
