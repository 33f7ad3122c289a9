package engine

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/clockcheck"
	"harbor/internal/engine/prove"
	"harbor/internal/engine/standing"
	"harbor/light"
)

// This file is what the rest of the node asks of the engine's parts.

// Recall takes the transactions that the node accepted before its start. It comes before Start.
func (e *Engine) Recall(raw [][]byte) { e.intake.Recall(raw) }

// Stranded reports whether the node cannot get its clients' transactions saved.
func (e *Engine) Stranded() bool { return e.intake.Stranded() }

// Deliver takes a packet or evidence from a relay, and sends it on toward a leader. Unless the engine
// stops first, it calls done with the outcome, now or when a job ends.
func (e *Engine) Deliver(delivery *chain.Delivery, done func(error)) {
	if !e.standing.TakesDeliveries(e.height) {
		done(ErrCatchingUp)
		return
	}
	e.deliveries.Deliver(delivery, done)
	e.advance()
}

// ProveStanding calls done within wait, with a proof of which block is the newest as of a nonce, or with why there is none.
func (e *Engine) ProveStanding(nonce chain.Hash, wait time.Duration, done func(*light.Proof, error)) *prove.Request {
	request := e.prover.Ask(nonce, wait, done)
	e.advance()
	return request
}

// AwaitCurrent calls done, now or once peers have answered, with whether the node's state is recent enough for a reader
// that has just come.
func (e *Engine) AwaitCurrent(need standing.Need, done func(isCurrent bool)) {
	e.standing.Await(e.height, need, done)
	e.advance()
}

// Turn reports whether the node wants a relay's packets now: it is about to lead, or it is halted.
func (e *Engine) Turn() bool { return e.deliveries.Turn() }

// Evidence returns the latest double-signs that this node saw for itself, oldest first.
func (e *Engine) Evidence() []*chain.Evidence { return e.deliveries.Evidence() }

// Locate gives the peer addresses that validators now publish, by name. Members are dialled there too.
func (e *Engine) Locate(addresses map[string]string) { e.dialer.Locate(addresses) }

// Awaits reports whether the ledger seems to stand at this node's newest block, for want of a validator.
func (e *Engine) Awaits(validator string) bool { return e.standing.Awaits(e.height, validator) }

// JudgeClock compares the node's clock with the validators'.
func (e *Engine) JudgeClock() clockcheck.Verdict {
	return e.env.Clocks().Judge(e.head.Settings.ClockAllowance.Std())
}
