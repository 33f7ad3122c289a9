package engine

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func (e *Engine) onForward(l *link, m *wire.Forward) error {
	h := e.height
	leads := h.rules.Leader() == h.rules.Self && h.round.transfer == nil
	succeeds := h.successor.seat == h.rules.Self
	// What is meant for the successor is not sent again, so it counts though this node has moved on.
	overtaken := leads && m.Height+1 == h.rules.Number || succeeds && m.Height == h.rules.Number && m.Round < h.round.Round
	if m.Position != (chain.Position{}) && !overtaken {
		if ok, err := e.atPosition(l, m.Position); !ok {
			return err
		}
	}
	if m.Delivery != nil && l.deliveries < chain.MaxBlockDeliveries {
		l.deliveries++
		// The sender's state may differ by a block, so a refusal blames nobody.
		_ = e.deliveries.Add(m.Delivery, e.tryDelivery)
	}
	switch {
	case len(m.Txs) == 0:
	case m.Position == chain.Position{}:
		return e.takeIn(m.Txs)
	case l.seat(h.set) < 0:
	case leads:
		return e.takeOffer(h.round.offered, l, m.Txs)
	case succeeds:
		return e.takeOffer(h.successor.offered, l, m.Txs)
	}
	return nil
}

var errBadForward = errors.New("a forwarded transaction is malformed or badly signed")

// takeIn treats what a follower sends as if a client had.
func (e *Engine) takeIn(raw [][]byte) error {
	// A small transaction in the pool must not keep a large message in memory.
	for i := range raw {
		raw[i] = slices.Clone(raw[i])
	}
	batch := ParseBatch(e.config.Genesis.Network, raw)
	e.Screen(batch)
	batch.Verify()
	e.pool(batch)
	for _, admission := range batch.Admissions {
		if refusal := admission.Err; refusal != nil && (refusal.Code == RefusedMalformed || refusal.Code == RefusedSignature) {
			return errBadForward
		}
	}
	return nil
}
