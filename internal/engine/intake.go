package engine

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/wire"
)

// offered is what peers have forwarded to this node as a round's leader.
type offered struct {
	txs    []*chain.Tx
	bytes  int
	bySeat map[int]int
	// checked holds the ids of txs. A client that retries has its transaction offered by many nodes.
	checked map[chain.TxID]bool
}

func newOffered() *offered { return &offered{bySeat: map[int]int{}, checked: map[chain.TxID]bool{}} }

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

// takeOffer takes a block's worth from any member, and past that only an equal share from each.
// What the block could not hold costs its sender nothing, so it gets no room.
func (e *Engine) takeOffer(o *offered, l *link, raw [][]byte) error {
	members, seat := e.height.set.Len(), l.seat(e.height.set)
	admit, done := e.admitNow()
	defer done()
	txs := make([]*chain.Tx, 0, len(raw))
	for _, each := range raw {
		if o.bytes >= chain.MaxBlockTxBytes && o.bySeat[seat] >= chain.MaxBlockTxBytes/members {
			break
		}
		// What is passed over is not counted, so what is kept must not hold it in memory.
		tx, err := chain.ParseTx(e.config.Genesis.Network, slices.Clone(each))
		if err != nil {
			return errBadForward
		}
		if o.checked[tx.ID] || e.machine.Saved(tx.ID) || tx.After == nil && admit(tx) != nil {
			continue
		}
		txs = append(txs, tx)
		o.bytes += len(each)
		o.bySeat[seat] += len(each)
	}
	// A block that is due, as after a skip, is proposed before another goroutine could answer.
	due := o == e.height.round.offered && e.now() >= e.height.rules.RoundStart()
	if len(txs) >= checkApartFrom && e.checksApart < mostChecksApart && !due {
		e.checkApart(o, l, txs)
		return nil
	}
	if len(chain.VerifyTxs(txs)) > 0 {
		return errBadForward
	}
	o.add(txs)
	return nil
}

func (o *offered) add(txs []*chain.Tx) {
	o.txs = append(o.txs, txs...)
	for _, tx := range txs {
		o.checked[tx.ID] = true
	}
}

const (
	// checkApartFrom is the size of offer whose signatures would hold up the engine for half a millisecond.
	checkApartFrom = 20
	// Checks outlive their round, so its limit on offers does not bound them. Past this, senders wait.
	mostChecksApart = 256
)

// checkApart checks an offer on another goroutine.
func (e *Engine) checkApart(o *offered, l *link, txs []*chain.Tx) {
	var bad []int
	e.checksApart++
	e.config.Background(func() { bad = chain.VerifyTxs(txs) }, func() {
		e.checksApart--
		switch {
		case e.stopped():
		case len(bad) > 0:
			e.config.Network.Drop(l.id)
		default:
			o.add(txs)
		}
	})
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
