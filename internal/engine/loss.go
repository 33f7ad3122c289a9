package engine

import (
	"strings"

	"harbor/chain"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// tellLoss keeps a peer from taking the status that follows as proof that it has missed nothing.
func (e *Engine) tellLoss(p *peerset.Peer) {
	if e.recovery.HasLostData() && p.Rules >= chain.StrictRules {
		e.health.toldLoss = true
		e.send(p, &wire.Message{Lost: &wire.Lost{}})
	}
}

// getOverLoss has a node without a seat clear a height, which ends R4, and tells peers once that has ended.
func (e *Engine) getOverLoss() {
	if e.recovery.HasLostData() {
		// The set of an old block may have wiped its disks too, and would clear anything.
		isNew := e.head.Time > e.claims.StartTime && !e.claims.Behind && e.flushedPosition() == e.height.round.Position
		if e.height.rules.Self < 0 && isNew {
			e.maySign()
		}
	} else if e.health.toldLoss {
		e.health.toldLoss = false
		e.broadcast(e.announcement())
	}
}

// lossProblem says for whom a validator that does not sign is waiting, if R4 has held it back for a while.
func (e *Engine) lossProblem(stalled bool) string {
	hasWaited := stalled || e.head.Time > e.claims.StartTime.Add(chain.DurationOf(stalledAfter))
	if !e.recovery.HasLostData() || !hasWaited || !e.takesPart() {
		return ""
	}
	var silent, wiped []string
	for _, member := range e.height.set.Members() {
		if answer, answered := e.recovery.AnswerOf(member.Key); !answered {
			silent = append(silent, member.Name)
		} else if answer.Lost {
			wiped = append(wiped, member.Name)
		}
	}
	problem := "this node has lost its data, and signs only once over two thirds of the other validators' power has answered it"
	if len(silent) > 0 {
		problem += " (no answer from " + strings.Join(silent, ", ") + ")"
	}
	problem += ", and a third of all power has done so with its data intact"
	if len(wiped) > 0 {
		problem += " (these have lost their data too: " + strings.Join(wiped, ", ") + ")"
	}
	return problem + "; if that can never be, delete " + e.config.Loss.Marker + " and restart, at the risk of a fork"
}

// announcement is a status that nobody asked for. Under R4 it is a question, since that vouches for nothing.
func (e *Engine) announcement() *wire.Message {
	return &wire.Message{Status: e.ownStatus(e.recovery.HasLostData())}
}
