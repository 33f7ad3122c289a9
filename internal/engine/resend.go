package engine

import (
	"slices"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func (e *Engine) ownStatus(ask bool) *wire.Status {
	status := &wire.Status{
		Position: e.flushedPosition(), Ask: ask, Rules: chain.NewestRules,
		First: e.blocks.First(), Final: e.blocks.Last(), Snapshots: e.snapshots.Heights(),
	}
	if lock := e.height.rules.Lock(); lock != nil && lock.Height == status.Position.Height {
		status.Locked = lock.Round + 1
	}
	return status
}

func (e *Engine) sendStatus(l *link, ask bool) { e.send(l, &wire.Message{Status: e.ownStatus(ask)}) }

// onStatus records a peer's answer, and sends it whatever it turns out to lack.
func (e *Engine) onStatus(l *link, status *wire.Status) {
	for _, key := range l.keys {
		e.recovery.OnAnswer(key, status.Position)
	}
	l.claimed, l.rules = max(l.claimed, status.Position.Height), status.Rules
	h := e.height
	e.sync.OnStatus(l.id, status, e.sync.PowerOf(e.Head(), l.keys))
	e.weighClaims()

	if status.Position.Height == h.rules.Number && l.seat(h.set) >= 0 {
		e.sendCertificates(l, status)
		if status.Ask {
			e.sendVotes(l)
		}
	}
	if status.Ask {
		e.sendStatus(l, false)
	}
}

func (e *Engine) sendCertificates(l *link, status *wire.Status) {
	rules := e.height.rules
	if lock := rules.Lock(); lock != nil && status.Locked <= lock.Round {
		e.send(l, &wire.Message{Certificate: lock})
	}
	if opening := rules.Opening(); opening != nil && status.Position.Round <= opening.Round {
		e.send(l, &wire.Message{Certificate: opening})
	}
	if final := rules.Final(); final != nil {
		e.send(l, &wire.Message{Certificate: final})
	}
}

// sendVotes sends again what this validator has signed in the current round and the peer should have.
func (e *Engine) sendVotes(l *link) {
	h, memory := e.height, e.signer.Memory()
	if !e.takesPart() || memory.Position != h.round.Position {
		return
	}
	for _, statement := range memory.Statements {
		switch {
		case statement.Kind == chain.KindProposal:
			if parcel := h.round.ahead.parcel; parcel != nil {
				e.send(l, &wire.Message{Parcel: parcel})
			}
			if h.round.transfer != nil {
				e.send(l, &wire.Message{Proposal: h.round.transfer.proposal})
			}
		case statement.Kind == chain.KindSkip || slices.Contains(h.round.collectors, l.seat(h.set)):
			if vote, ok := e.sign(statement); ok {
				e.send(l, h.round.voteFor(l.seat(h.set), vote))
			}
		}
	}
}

// repeat is the last part of C5: a round that will not end has lost messages somewhere.
func (e *Engine) repeat() {
	h := e.height
	vote, ok := e.sign(h.skip())
	if !ok {
		return
	}
	// Validators of a halted ledger run no timers until they hold a packet themselves.
	if e.halted() {
		e.broadcastPackets()
	}
	e.broadcast(&wire.Message{Status: e.ownStatus(true)})
	e.broadcast(&wire.Message{Vote: &wire.Vote{Vote: vote}})
	e.collect(h.skip())
}
