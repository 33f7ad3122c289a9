package engine

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/wire"
)

// offered is what peers have forwarded to this node as the round's leader.
type offered struct {
	txs    []*chain.Tx
	bytes  int
	byLink map[*link]int
}

func (e *Engine) onForward(l *link, m *wire.Forward) error {
	h := e.height
	leads := h.rules.Leader() == h.rules.Self && h.round.transfer == nil
	// Its sender took this node for the next leader, and has not yet seen the last block.
	overtaken := leads && m.Position.Height > 0 && m.Position.Height+1 == h.rules.Number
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
		return e.takeOffer(&h.round.offered, l, m.Txs)
	case h.likelyNext == h.rules.Self:
		return e.takeOffer(&h.offeredNext, l, m.Txs)
	}
	return nil
}

var errBadForward = errors.New("a forwarded transaction is malformed or badly signed")

// takeOffer takes a block's worth from any member, and past that only an equal share from each link.
// What the block could not hold costs its sender nothing, so it gets no room.
func (e *Engine) takeOffer(o *offered, l *link, raw [][]byte) error {
	members := e.height.set.Len()
	admit, done := e.admitNow()
	defer done()
	if o.byLink == nil {
		o.byLink = map[*link]int{}
	}
	txs := make([]*chain.Tx, 0, len(raw))
	for _, each := range raw {
		if o.bytes >= chain.MaxBlockTxBytes && o.byLink[l] >= chain.MaxBlockTxBytes/members {
			break
		}
		tx, err := chain.ParseTx(e.config.Genesis.Network, each)
		if err != nil {
			return errBadForward
		}
		if e.machine.Saved(tx.ID) || tx.After == nil && admit(tx) != nil {
			continue
		}
		txs = append(txs, tx)
		o.bytes += len(each)
		o.byLink[l] += len(each)
	}
	if len(chain.VerifyTxs(txs)) > 0 {
		return errBadForward
	}
	o.txs = append(o.txs, txs...)
	return nil
}

// inheritOffers gives a height's first leader what it was offered during the height before.
func (e *Engine) inheritOffers(previous *height) {
	if h := e.height; previous != nil && h.rules.Leader() == h.rules.Self {
		h.round.offered = previous.offeredNext
		h.round.offered.txs = slices.DeleteFunc(h.round.offered.txs, func(tx *chain.Tx) bool { return e.machine.Saved(tx.ID) })
	}
}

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
