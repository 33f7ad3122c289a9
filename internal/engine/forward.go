package engine

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/pool"
	"harbor/internal/ledger"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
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
	// A busy node batches its transactions, the more the longer there is until the block is due. A
	// quiet node's leave at once.
	shortestPause = 15 * time.Millisecond
	longestPause  = 60 * time.Millisecond
	// A message counts only once it is whole, so it should fit the first window of a connection.
	forwardTxs = 80
	// mostForwardTxs is what the wire allows.
	mostForwardTxs = 1024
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

func (f *forwarding) limit() int { return min(cmp.Or(f.quota, chain.MaxBlockTxs), chain.MaxBlockTxs) }

func (e *Engine) forward(wake *alarm) {
	f, h, to := &e.forwarding, e.height, e.forwardTo()
	switch {
	case e.txs.Len()+e.deliveries.Len() == 0 || e.standing.behind:
	case to == h.round.Position && h.round.transfer != nil:
		f.aim(to)
		e.forwardToSuccessor(wake)
	case (f.next < e.txs.Len() || f.to != to || len(f.deliveries) < min(e.deliveries.Len(), chain.MaxBlockDeliveries)) &&
		wake.reached(f.notBefore, e.now()):
		e.forwardNow()
	}
}

func (f *forwarding) aim(to chain.Position) {
	if to != f.to {
		f.restart()
		f.to = to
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
	f.aim(e.forwardTo())
	recipients := e.linksTo(h.rules.Schedule.Leader(f.to.Round))
	if h.rules.Self < 0 {
		if f.via == nil {
			f.via = e.chooseVia()
		}
		if recipients = []*link{f.via}; f.via == nil {
			return
		}
	}
	unsent := slices.DeleteFunc(slices.Clone(e.txs.All()[f.next:]), func(tx *chain.Tx) bool {
		return f.to == h.round.Position && h.round.forwarded[tx.ID] && e.isYoung(tx)
	})
	// A backlog leaves an eighth more for those who come later, so that it costs them no block.
	txs := pool.Fairest(unsent, min(f.limit(), f.limit()+f.limit()/8-f.sent))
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

// chooseVia takes the nearby validators in turn, or all of them once a transaction is no longer young.
// A delivery has no age to show that it is being dropped, so with one it takes all of them too.
func (e *Engine) chooseVia() *link {
	farthest := unreachable
	isMember := func(l *link) bool { return l.seat(e.height.set) >= 0 }
	if e.deliveries.Len() == 0 && e.txs.Len() > 0 && e.isYoung(e.txs.All()[0]) {
		for _, l := range e.links.all {
			if isMember(l) {
				farthest = min(farthest, e.config.Network.RoundTrip(l.id)+peer.Nearby)
			}
		}
	}
	return e.nextLink(func(l *link) bool { return isMember(l) && e.config.Network.RoundTrip(l.id) <= farthest })
}

func (e *Engine) sendForwards(recipients []*link, messages []wire.Forward, txs []*chain.Tx) {
	f := &e.forwarding
	// Messages grow as the window does, so that a block's worth fits in earlyMessages.
	for start := 0; start < len(txs); {
		end := min(start+min(max(forwardTxs, start/4), mostForwardTxs), len(txs))
		messages = append(messages, wire.Forward{Position: f.to, Txs: rawOf(txs[start:end])})
		start = end
	}
	for _, l := range recipients {
		for i := range messages {
			e.config.Network.SendBulk(l.id, wire.Encode(&wire.Message{Forward: &messages[i]}))
			f.notBefore = e.now() + min(max(shortestPause, (e.height.rules.RoundStart()-e.now())/8), longestPause)
		}
	}
}
