package engine

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/p2p/wire"
)

// maxDetected bounds the double-signs that are kept for relays.
const maxDetected = 64

// ErrCatchingUp means that the node's state is too old to answer from.
var ErrCatchingUp = errors.New("this node is still catching up; ask another, or try again shortly")

// Deliver takes a packet or evidence from a relay, and sends it on toward a leader.
func (e *Engine) Deliver(delivery *chain.Delivery) error {
	if e.stopped() || !e.CaughtUp() {
		return ErrCatchingUp
	}
	defer e.advance()
	return e.deliveries.Add(delivery, e.tryDelivery)
}

func (e *Engine) tryDelivery(delivery *chain.Delivery) error {
	return e.machine.TryDelivery(delivery, e.config.Clock.Now())
}

func (e *Engine) broadcastPackets() {
	for _, delivery := range e.deliveries.Fairest(e.height.rules.Number) {
		if delivery.Packet != nil {
			e.broadcastBy(e.config.Network.SendBulk, &wire.Message{Forward: &wire.Forward{Delivery: delivery}})
		}
	}
}

// Evidence returns the latest double-signs that this node saw for itself, oldest first.
func (e *Engine) Evidence() []*chain.Evidence { return slices.Clone(e.detected) }

// reportConflicts turns the conflicts that the tallies have noticed into evidence.
func (e *Engine) reportConflicts() {
	for _, tally := range e.past {
		e.report(tally)
	}
	e.report(e.height.tally)
}

func (e *Engine) report(tally *consensus.Tally) {
	for _, pair := range tally.TakeConflicts() {
		vote := &pair[0]
		if slices.ContainsFunc(e.detected, func(known *chain.Evidence) bool {
			return known.First.Height == vote.Height && known.First.Signer == vote.Signer
		}) {
			continue
		}
		if int(vote.Signer) == e.signer.Seat(tally.Set()) {
			e.sawTwin("two conflicting votes bear it")
		}
		e.log.Warn("a validator has double-signed", "validator", tally.Set().Members()[vote.Signer].Name,
			"kind", vote.Kind, "height", vote.Height, "round", vote.Round)
		evidence := &chain.Evidence{Ledger: e.config.Genesis.Ledger, First: pair[0], Second: pair[1]}
		if head := e.Head(); vote.Height >= head.Height && head.Height > 0 {
			evidence.Anchor = &chain.CertifiedHeader{Header: *head.Header, Certificate: *e.commit}
		} else if anchor, err := e.blocks.Header(vote.Height); err == nil {
			evidence.Anchor = anchor
		}
		e.detected = append(e.detected[max(len(e.detected)+1-maxDetected, 0):], evidence)
		// It is refused if the offence is already on record.
		_ = e.deliveries.Add(&chain.Delivery{Evidence: evidence}, e.tryDelivery)
		e.config.OnTurn()
	}
}
