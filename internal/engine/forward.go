package engine

import (
	"cmp"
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
	// forNext has gone to the likely leader of the next height, and forThis went so at the last.
	forNext, forThis forwarded
}

// forwarded is transactions that went to a validator before its height began. After a large block
// too little of the interval is left for TCP to carry a backlog across the world.
type forwarded struct {
	to  chain.PublicKey
	ids map[chain.TxID]bool
}

const (
	// forwardEvery batches a busy node's transactions. A quiet node's leave at once.
	forwardEvery = 15 * time.Millisecond
	// A message counts only once it is whole, so a long one would waste what had come by the proposal.
	forwardTxs = 128
	// largeBlockTxs is the size of block from which transactions go to the next leader in advance.
	largeBlockTxs = 4096
)

func (f *forwarding) restart() { f.next, f.sent, f.deliveries, f.via = 0, 0, nil, nil }

// afterBlock sets the quota. While blocks are full, a node may send twice what the last one took
// from it, and an equal share on top, so all together send at most three blocks' worth.
func (f *forwarding) afterBlock(saved int, head *ledger.Head) {
	f.restart()
	f.forThis, f.forNext = f.forNext, forwarded{}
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
	if e.standing.behind {
		return
	}
	if f.to == h.round.Position && h.round.transfer != nil {
		e.forwardInAdvance()
		return
	}
	leader := h.rules.Schedule.Leader(f.to.Round)
	recipients := e.linksTo(leader)
	if h.rules.Self < 0 {
		if f.via == nil {
			f.via = e.nextLink(func(l *link) bool { return l.seat(h.set) >= 0 })
		}
		if recipients = []*link{f.via}; f.via == nil {
			return
		}
	}
	unsent, quota := e.txs.All()[f.next:], f.limit()
	if f.to.Round == 0 && f.forThis.to == h.set.Members()[leader].Key {
		unsent = slices.DeleteFunc(slices.Clone(unsent), func(tx *chain.Tx) bool { return f.forThis.ids[tx.ID] })
	}
	// A backlog leaves an eighth more for those who come later, so that it costs them no block.
	txs := pool.Fairest(unsent, min(quota, quota+quota/8-f.sent))
	f.next, f.sent = e.txs.Len(), f.sent+len(txs)
	var messages []wire.Forward
	for _, delivery := range e.deliveries.Fairest(h.rules.Number) {
		if !slices.Contains(f.deliveries, delivery) {
			f.deliveries = append(f.deliveries, delivery)
			messages = append(messages, wire.Forward{Position: f.to, Delivery: delivery})
		}
	}
	e.sendForwards(recipients, messages, txs)
}

// forwardInAdvance sends what has come since the proposal, and so cannot be in it.
func (e *Engine) forwardInAdvance() {
	h, f := e.height, &e.forwarding
	if h.likelyNext == nobody || h.likelyNext == h.rules.Self {
		return
	}
	txs := pool.Fairest(e.txs.All()[f.next:], max(f.limit()-len(f.forNext.ids), 0))
	recipients := e.linksTo(h.likelyNext)
	if f.next = e.txs.Len(); len(recipients) == 0 {
		return
	}
	if f.forNext.ids == nil {
		f.forNext = forwarded{h.set.Members()[h.likelyNext].Key, map[chain.TxID]bool{}}
	}
	for _, tx := range txs {
		f.forNext.ids[tx.ID] = true
	}
	e.sendForwards(recipients, nil, txs)
}

func (f *forwarding) limit() int { return min(cmp.Or(f.quota, chain.MaxBlockTxs), chain.MaxBlockTxs) }

func (e *Engine) sendForwards(recipients []*link, messages []wire.Forward, txs []*chain.Tx) {
	f := &e.forwarding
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
