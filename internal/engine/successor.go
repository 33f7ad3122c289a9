package engine

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/pool"
	"harbor/internal/ledger"
)

// Transactions usually wait for a block to be final, and then go to the next leader. An idle TCP
// connection needs several round trips for a backlog, so a node that is pressed for time starts
// during the votes, toward the leader that it expects.
const (
	// A smaller pool's backlog fits the first window of a connection.
	pressingTxs = 256
	// pressingLead is the time before the next block that a backlog should have.
	pressingLead = 450 * time.Millisecond
	// An older transaction has missed a block, so it takes the usual way, on which nothing is assumed.
	youngFor = 3 * time.Second
)

// A successor is who will lead the next height, if the set and its attendance stay as they are.
type successor struct {
	seat int
	// sent is what it has been sent, and offered what this node has been sent in that role.
	sent    map[chain.TxID]bool
	offered *offered
	// swept means that what the proposed block left in the pool has been considered.
	swept bool
}

func newSuccessor(head *ledger.Head) successor {
	return successor{
		seat: consensus.NewSchedule(head.Domain.Ledger, head.Height+2, head.NextSigners, head.Absent).Leader(0),
		sent: map[chain.TxID]bool{}, offered: newOffered(),
	}
}

func (e *Engine) isYoung(tx *chain.Tx) bool { return e.now()-e.txs.Arrival(tx.ID) < youngFor }

// forwardToSuccessor sends what the round's proposal cannot hold.
func (e *Engine) forwardToSuccessor(wake *alarm) {
	h, f := e.height, &e.forwarding
	s, sweep := &h.successor, h.executed != nil && !h.successor.swept
	if f.next == e.txs.Len() && !sweep || s.seat == h.rules.Self || !wake.reached(f.notBefore, e.now()) {
		return
	}
	pressedAt := h.rules.Due + e.Head().Settings.BlockInterval.Std() - pressingLead
	recipients := e.linksTo(s.seat)
	if len(recipients) == 0 || e.txs.Len() < pressingTxs && !wake.reached(pressedAt, e.now()) {
		return
	}
	if sweep {
		f.next, s.swept = 0, true
	}
	unsent := slices.DeleteFunc(slices.Clone(e.txs.All()[f.next:]), func(tx *chain.Tx) bool {
		// One that this way has failed once takes the usual way, since not every leader takes them early.
		return h.executed != nil && h.executed.Holds(tx.ID) || s.sent[tx.ID] || h.round.forwarded[tx.ID] || !e.isYoung(tx)
	})
	f.next = e.txs.Len()
	txs := pool.Fairest(unsent, f.limit()-len(s.sent))
	for _, tx := range txs {
		s.sent[tx.ID] = true
	}
	e.sendForwards(recipients, nil, txs)
}

// inherit carries over what went to this height's first leader before the height began.
func (e *Engine) inherit(previous *height) {
	h := e.height
	if previous == nil || previous.set.Members()[previous.successor.seat].Key != h.set.Members()[h.rules.Leader()].Key {
		return
	}
	h.round.forwarded = previous.successor.sent
	// A sender that saw no room here sends again, and must then find the room that it always has.
	o := previous.successor.offered
	o.txs = slices.DeleteFunc(o.txs, func(tx *chain.Tx) bool { return e.machine.Saved(tx.ID) })
	o.bytes = 0
	clear(o.bySeat)
	h.round.offered = o
}
