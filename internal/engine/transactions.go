package engine

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/engine/forward"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// Admit pools the transactions of a batch that still stand, and sends them on toward a leader.
func (e *Engine) Admit(b *Batch) {
	e.pool(e.clients, b.candidates, senderOf, mempool.Entry{Settle: b.Settle})
	var cause error
	var refusal *Refusal
	for i, c := range b.candidates {
		// An overload refuses thousands for one cause.
		if !errors.Is(c.Err, cause) {
			cause, refusal = c.Err, refusalOf(c.Err, e.untilRoom())
		}
		b.Admissions[i].Err = refusal
		if c.Tx != nil {
			b.Admissions[i].ID, b.Admissions[i].Copy = c.Tx.ID, c.Copy
		}
	}
	e.advance()
}

func (e *Engine) final() mempool.Ledger {
	return mempool.Ledger{Time: e.head.Time, Saved: e.machine.Load().Saved}
}

// pool adds the candidates that stand, each as an entry like a model, and returns how many were worth their check.
// Another signature on a pooled transaction is not. Nor is a client's that is parked, for which nobody is charged later.
func (e *Engine) pool(pool *mempool.Pool, candidates []verify.Candidate, owner func(*chain.Tx) mempool.Owner, model mempool.Entry) (useful int) {
	final, now := e.final(), e.now()
	for i := range candidates {
		if c := &candidates[i]; c.Stands() {
			entry := new(model)
			entry.Tx, entry.Owner, entry.Arrived, entry.Height = c.Tx, owner(c.Tx), now, e.head.Height+1
			entry.Unfunded, entry.Backlog, entry.Pledge = c.Unfunded, c.Backlog, c.Pledge
			if c.Err = pool.Add(entry, final); entry.IsReady() || entry.IsParked() && pool == e.offers {
				useful++
			}
		}
	}
	return useful
}

// ownedBy says that offers count against the member in a seat.
func (e *Engine) ownedBy(seat int) func(*chain.Tx) mempool.Owner {
	member := e.height.set.Members()[seat].Key
	return func(*chain.Tx) mempool.Owner { return member }
}

// offerOwn puts transactions of this node's clients among the offers for its own block.
func (e *Engine) offerOwn(entries []*mempool.Entry) {
	candidates := make([]verify.Candidate, len(entries))
	for i, entry := range entries {
		candidates[i] = verify.Candidate{Tx: entry.Tx, Backlog: entry.Backlog, Pledge: entry.Pledge}
	}
	e.pool(e.offers, candidates, e.ownedBy(e.height.rules.Self), mempool.Entry{})
}

// salvage keeps those checked transactions of a skipped block that the next could hold. They are ready
// for its leader, and are not checked again in it.
func (e *Engine) salvage(txs []*chain.Tx, leader int) {
	candidates, sieve := make([]verify.Candidate, len(txs)), e.openSieve()
	defer sieve.Gate.Close()
	for i, tx := range txs {
		candidates[i].Tx = tx
	}
	sieve.Sift(candidates, e.offers, e.ownedBy(leader))
	e.pool(e.offers, candidates, e.ownedBy(leader), mempool.Entry{Salvaged: true})
}

func (e *Engine) onForward(p *peerset.Peer, m *wire.Forward) {
	if m.Delivery != nil && e.deliveries.Wants(m.Delivery) == nil && e.affords(p, peerset.CostOfDelivery) {
		// The sender's state may differ by a block, so a refusal blames nobody.
		e.deliver(m.Delivery, func(err error) {
			if err == nil || errors.Is(err, ledger.ErrRedundant) {
				e.peers.Refund(p, peerset.CostOfDelivery*9/10)
			}
		})
	}
	arrival := verify.Arrival{From: p, Pool: e.clients, Owner: senderOf, Raw: m.Txs, Adopted: m.Adopt, Backlog: m.Backlog}
	switch {
	case len(m.Txs) == 0 || m.Adopt && e.closed(e.head) != nil:
		return
	case m.Adopt:
	case p.Seat < 0 || e.height.rules.Self < 0 || !e.CaughtUp():
		return
	default:
		arrival.Pool, arrival.Owner = e.offers, e.ownedBy(p.Seat)
	}
	if e.affords(p, peerset.CostOfCopy*time.Duration(len(m.Txs))) {
		e.intake.Add(arrival, e.now())
	}
}

func (e *Engine) onChecked(a *verify.Arrival) {
	if a.Forged {
		e.drop(a.From)
		return
	}
	e.peers.Refund(a.From, peerset.CostOfCopy*time.Duration(e.pool(a.Pool, a.Candidates, a.Owner, mempool.Entry{})))
}

// sweepClients drops what no block will hold any more. It returns the bytes that were saved, and raises
// longest to the longest wait among them.
func (e *Engine) sweepClients(longest *time.Duration) (savedBytes int) {
	now, gate := e.now(), e.openGate()
	defer gate.Close()
	e.clients.Sweep(e.final(), func(entry *mempool.Entry) bool {
		if !entry.Unfunded {
			return gate.Renew(entry.Tx, &entry.Pledge)
		}
		var err error
		if gate.Saved(*entry.After) {
			entry.Unfunded = false
			entry.Pledge, err = gate.Admit(entry.Tx)
		}
		return err == nil
	}, func(entry *mempool.Entry, saved bool) {
		if saved {
			savedBytes, *longest = savedBytes+len(entry.Raw), max(*longest, now-entry.Arrived)
		}
	})
	return savedBytes
}

// offerHeights is how long an offer is kept. Whoever made it sends it elsewhere once its block has passed.
const offerHeights = 4

// sweepOffers charges members for the offers that come to nothing. A leader whose block was skipped is not
// charged: it may have been too large only for validators that the leader could not hear.
func (e *Engine) sweepOffers() {
	now, gate := e.now(), e.openGate()
	defer gate.Close()
	e.offers.Sweep(e.final(), func(entry *mempool.Entry) bool {
		return entry.Height+offerHeights > e.head.Height && !entry.Unfunded && gate.Renew(entry.Tx, &entry.Pledge)
	}, func(entry *mempool.Entry, saved bool) {
		if !saved && !entry.Salvaged {
			e.peers.ChargeWaste(entry.Owner, peerset.CostOfCheck, now)
		}
	})
}

func (e *Engine) forward(alarm *pace.Alarm) {
	switch h := e.height; {
	case !e.forwarder.HasWork() || !e.takesDeliveries():
	case h.rules.Self < 0:
		e.post.Send(e.forwarder.AdvanceOutside(h.rules.Number, alarm)...)
	default:
		letters, own := e.forwarder.Advance(e.turns(alarm), alarm)
		e.post.Send(letters...)
		e.offerOwn(own)
	}
}

// turns returns the coming blocks. The current height's is among them until it has been proposed, and
// again, with its next leader, from a little before this validator gives up on the round.
func (e *Engine) turns(alarm *pace.Alarm) []forward.Turn {
	h := e.height
	round, turns := h.round, make([]forward.Turn, 0, 1+len(h.forecast))
	from := min(h.rules.RoundStart(), max(alarm.Now, h.rules.Due))
	doubted := h.rules.Signed(chain.KindSkip) && e.maySign() || round.givesUpAt != 0 && alarm.Reached(round.givesUpAt-e.pace.Patience()/2)
	switch {
	case h.rules.Final() != nil || e.claims.Behind || h.rules.Lock() != nil:
	case doubted:
		from = max(alarm.Now, h.rules.Due)
		leaders := []int{e.nextLeader()}
		// The others may not share this validator's doubt, as when it alone has benched the leader.
		if round.block.Stream().Len() > 0 && round.block.Proposal() == nil && h.rules.Leader() != leaders[0] {
			leaders = append(leaders, h.rules.Leader())
		}
		turns = append(turns, forward.Turn{Height: round.Height, Leaders: leaders, Cutoff: max(from, alarm.Now+pace.LongestTrip)})
	case round.block.Proposal() == nil && (round.leader == nil || !round.leader.Ended()):
		turns = append(turns, forward.Turn{Height: round.Height, Leaders: []int{h.rules.Leader()}, Cutoff: from, Open: round.block.IsOpen()})
	}
	turns = h.forecast.Turns(turns, round.Height, h.onGrid, from, e.head.Settings.BlockInterval.Std(), e.pace.Usual())
	turns[0].Delayed = h.rules.Lock() != nil && h.rules.Final() == nil && e.isOverdue() && alarm.Reached(turns[0].Cutoff-pace.LongestTrip/2)
	return turns
}

// nextLeader returns the first leader of a later round that seems to be alive.
func (e *Engine) nextLeader() (seat int) {
	const farthest = 16
	for ahead := range uint32(farthest) {
		if seat = e.height.rules.Schedule.Leader(e.height.round.Round + 1 + ahead); e.mayLead(seat) {
			break
		}
	}
	return seat
}
