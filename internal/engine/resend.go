package engine

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/standing"
	"harbor/internal/p2p/wire"
)

func (e *Engine) ownStatus(ask bool) *wire.Status {
	status := &wire.Status{
		Position: e.flushedPosition(), Ask: ask, Current: e.CaughtUp(), Rules: chain.NewestRules,
		First: e.blocks.First(), Final: e.blocks.Last(), Snapshots: e.snapshots.Heights(),
	}
	if lock := e.height.rules.Lock(); lock != nil && lock.Height == status.Position.Height {
		status.Locked = lock.Round + 1
	}
	return status
}

func (e *Engine) sendStatus(p *peerset.Peer, ask bool) {
	e.send(p, &wire.Message{Status: e.ownStatus(ask)})
}

// onStatus records a peer's answer, and sends it whatever it turns out to lack.
func (e *Engine) onStatus(p *peerset.Peer, status *wire.Status) {
	for _, key := range p.Keys {
		e.recovery.OnAnswer(key, status.Position)
	}
	p.Claimed, p.Rules, p.Current = max(p.Claimed, status.Position.Height), status.Rules, status.Current
	e.sync.OnStatus(p.ID, status, e.sync.PowerOf(e.head, p.Keys))
	e.weighClaims()
	if !e.affords(p, peerset.CostOfAnswer) {
		return
	}
	if status.Position.Height == e.height.rules.Number && p.Seat >= 0 {
		if e.sendCertificates(p, status); status.Ask {
			e.sendVotes(p)
		}
	}
	if status.Ask {
		e.sendStatus(p, false)
	}
}

func (e *Engine) sendCertificates(p *peerset.Peer, status *wire.Status) {
	rules := e.height.rules
	if lock := rules.Lock(); lock != nil && status.Locked <= lock.Round {
		e.send(p, &wire.Message{Certificate: lock})
	}
	if opening := rules.Opening(); opening != nil && status.Position.Round <= opening.Round {
		e.send(p, &wire.Message{Certificate: opening})
	}
	if final := rules.Final(); final != nil {
		e.send(p, &wire.Message{Certificate: final})
	}
}

// sendVotes sends again what this validator has said in the current round and the peer should have.
func (e *Engine) sendVotes(p *peerset.Peer) {
	h, memory := e.height, e.pen.Signer.Memory()
	if !e.takesPart() || memory.Position != h.round.Position {
		return
	}
	for _, statement := range memory.Statements {
		switch vote, flushed := h.tally.Vote(statement, h.rules.Self); {
		case !flushed:
		case statement.Kind == chain.KindProposal:
			if proposal := h.round.block.Proposal(); proposal != nil {
				e.send(p, &wire.Message{Proposal: proposal})
			}
		case statement.Kind == chain.KindSkip || h.round.route.Collects(p.Seat):
			e.send(p, h.round.route.MessageFor(p.Seat, vote))
		}
	}
}

// repeat is the last part of C5: a round that will not end has lost messages somewhere.
func (e *Engine) repeat() {
	h := e.height
	// Validators of a halted ledger run no timers until they hold a packet themselves.
	if e.halted() {
		for _, delivery := range e.deliveries.Fairest(h.rules.Number) {
			if delivery.Packet != nil {
				e.post.Send(e.peers.Everyone().Bulk(&wire.Message{Forward: &wire.Forward{Delivery: delivery}}))
			}
		}
	}
	few := peerset.To(e.peers.Spread(standing.AskedAtOnce, func(*peerset.Peer) bool { return true })...)
	e.post.Send(few.Urgent(&wire.Message{Status: e.ownStatus(true)}))
	e.sign(h.skip(), func(vote chain.Vote) {
		e.tellEveryone(vote)
		// If links are so cut that nobody hears a quorum skip, and no leader speaks, nobody has a carrier.
		if e.height == h {
			unheard := slices.DeleteFunc(e.comingLeaders(), func(seat int) bool {
				_, skipped := h.tally.Vote(vote.Statement, seat)
				return skipped
			})
			e.sendOnward(few, &wire.Vote{Vote: vote}, unheard)
		}
	})
}
