package engine

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/pool"
	"harbor/internal/wire"
)

// forwarding tracks what the coming leader has been sent. There is no gossip: the node that took
// a transaction sends it to each leader in turn, until it is saved or expired.
type forwarding struct {
	to chain.Position
	// via is the validator that a node outside the set goes through, since it sees no rounds.
	via *link
	// next is the first transaction of the pool not yet considered, and sent how many have gone.
	next, sent int
	deliveries []*chain.Delivery
	notBefore  time.Duration
	// quota bounds sent, so that overloaded entry nodes do not bury a leader.
	quota int
}

const (
	// forwardEvery batches a busy node's transactions. A quiet node's leave at once.
	forwardEvery = 15 * time.Millisecond
	forwardTxs   = 1024
)

func (f *forwarding) restart() { f.next, f.sent, f.deliveries, f.via = 0, 0, nil, nil }

// afterBlock sets the quota. While blocks are full, a node may send twice what the last one took
// from it, and an equal share on top, so all together send at most three blocks' worth.
func (f *forwarding) afterBlock(saved int, head *ledger.Head) {
	f.restart()
	if f.quota = 0; head.Header.TxCount > chain.MaxBlockTxs/2 {
		f.quota = 2*saved + chain.MaxBlockTxs/head.NextSigners.Len()
	}
}

func (e *Engine) forward(wake *alarm) {
	f := &e.forwarding
	if (f.next < e.txs.Len() || f.to != e.forwardTo() || len(f.deliveries) < min(e.deliveries.Len(), chain.MaxBlockDeliveries)) &&
		e.txs.Len()+e.deliveries.Len() > 0 && wake.reached(f.notBefore, e.now()) {
		e.forwardNow()
	}
}

// forwardTo returns the position whose leader should get what waits. It is the zero position
// outside the set.
func (e *Engine) forwardTo() chain.Position {
	h := e.height
	switch {
	case h.rules.Self < 0:
		return chain.Position{}
	case h.rules.Signed(chain.KindSkip) && e.maySign():
		return chain.Position{Height: h.round.Height, Round: h.round.Round + 1}
	default:
		return h.round.Position
	}
}

func (e *Engine) forwardNow() {
	h, f := e.height, &e.forwarding
	if to := e.forwardTo(); to != f.to {
		f.restart()
		f.to = to
	}
	if e.standing.behind || f.to == h.round.Position && h.round.transfer != nil {
		return
	}
	recipients := e.linksTo(h.rules.Schedule.Leader(f.to.Round))
	if h.rules.Self < 0 {
		if f.via == nil {
			f.via = e.nextLink(func(l *link) bool { return l.seat(h.set) >= 0 })
		}
		if recipients = []*link{f.via}; f.via == nil {
			return
		}
	}
	quota := chain.MaxBlockTxs
	if f.quota > 0 {
		quota = min(quota, f.quota)
	}
	// A backlog leaves an eighth more for those who come later, so that it costs them no block.
	txs := pool.Fairest(e.txs.All()[f.next:], min(quota, quota+quota/8-f.sent))
	f.next, f.sent = e.txs.Len(), f.sent+len(txs)
	var messages []wire.Forward
	for _, delivery := range e.deliveries.Fairest(h.rules.Number) {
		if !slices.Contains(f.deliveries, delivery) {
			f.deliveries = append(f.deliveries, delivery)
			messages = append(messages, wire.Forward{Position: f.to, Delivery: delivery})
		}
	}
	for batch := range slices.Chunk(txs, forwardTxs) {
		messages = append(messages, wire.Forward{Position: f.to, Txs: rawOf(batch)})
	}
	for _, l := range recipients {
		for i := range messages {
			e.config.Network.SendBulk(l.id, wire.Encode(&wire.Message{Forward: &messages[i]}))
			f.notBefore = e.now() + forwardEvery
		}
	}
}

// offered is what peers have forwarded to this node as the round's leader.
type offered struct {
	txs    []*chain.Tx
	bytes  int
	byLink map[*link]int
}

func (e *Engine) onForward(l *link, m *wire.Forward) error {
	h := e.height
	if m.Position != (chain.Position{}) {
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
	case h.rules.Leader() == h.rules.Self && h.round.transfer == nil && l.seat(h.set) >= 0:
		return e.takeOffer(l, m.Txs)
	}
	return nil
}

var errBadForward = errors.New("a forwarded transaction is malformed or badly signed")

// takeOffer takes a block's worth from any member, and past that only an equal share from each link.
// What the block could not hold costs its sender nothing, so it gets no room.
func (e *Engine) takeOffer(l *link, raw [][]byte) error {
	o, members := &e.height.round.offered, e.height.set.Len()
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
