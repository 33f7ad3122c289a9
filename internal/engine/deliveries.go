package engine

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/execute"
	"harbor/internal/engine/mempool"
)

// Deliver takes a packet or evidence from a relay, and sends it on toward a leader. Unless the engine
// stops first, it calls done with the outcome, now or when a job ends.
func (e *Engine) Deliver(delivery *chain.Delivery, done func(error)) {
	if !e.takesDeliveries() {
		done(ErrCatchingUp)
		return
	}
	e.deliver(delivery, func(err error) {
		if errors.Is(err, mempool.ErrHeld) {
			// A relay forgets what is redundant, and the pool may yet lose this.
			err = nil
		}
		done(err)
	})
	e.advance()
}

// takesDeliveries needs no proof that a halted node is current. A packet proves itself, and where peers cannot
// vouch, only the block that it brings would make them current again. One that is cut off would only waste it.
func (e *Engine) takesDeliveries() bool {
	return e.CaughtUp() || e.claims.CaughtUp() && e.halted() && e.touch.ReachesAThird(e.height.rules.Number, e.now())
}

func (e *Engine) deliver(delivery *chain.Delivery, done func(error)) {
	if err := e.deliveries.Wants(delivery); err != nil {
		done(err)
		return
	}
	e.pipeline.Vet(delivery, e.config.Clock.Now(), func(trimmed *chain.Delivery, err error) {
		if err == nil {
			err = e.deliveries.Add(trimmed)
		}
		done(err)
	})
}

// sweepDeliveries drops those that a block has saved, and tries the others on its state.
func (e *Engine) sweepDeliveries(saved []chain.Delivery) {
	e.deliveries.RemoveSaved(saved)
	for _, delivery := range e.deliveries.All() {
		e.pipeline.Try(delivery, e.config.Clock.Now(), func(err error) {
			if err != nil && !errors.Is(err, execute.ErrBusy) {
				e.deliveries.Remove(delivery)
			}
		})
	}
}

// Evidence returns the latest double-signs that this node saw for itself, oldest first.
func (e *Engine) Evidence() []*chain.Evidence { return slices.Clone(e.detected) }

// reportConflicts turns the conflicts that the tallies have noticed into evidence.
func (e *Engine) reportConflicts() {
	for _, tally := range e.tallies.All() {
		for _, pair := range tally.TakeConflicts() {
			e.report(tally, &chain.Evidence{Ledger: e.config.Genesis.Ledger, First: pair[0], Second: pair[1]})
		}
	}
}

func (e *Engine) report(tally *consensus.Tally, evidence *chain.Evidence) {
	vote := &evidence.First
	if !e.detected.Add(evidence) {
		return
	}
	if int(vote.Signer) == e.pen.Signer.Seat(tally.Set()) {
		e.sawTwin("two conflicting votes bear it")
	}
	e.log.Warn("a validator has double-signed", "validator", tally.Set().Members()[vote.Signer].Name,
		"kind", vote.Kind, "height", vote.Height, "round", vote.Round)
	if vote.Height >= e.head.Height && e.head.Height > 0 {
		evidence.Anchor = &chain.CertifiedHeader{Header: *e.head.Header, Certificate: *e.commit}
	} else if anchor, err := e.blocks.Header(vote.Height); err == nil {
		evidence.Anchor = anchor
	}
	// It is refused if the offence is already on record.
	e.deliver(&chain.Delivery{Evidence: evidence}, func(error) {})
	e.config.OnTurn()
}
