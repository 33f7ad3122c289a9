package engine

import (
	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/p2p/wire"
)

// Most messages are one more shard or vote of many, and leave every part with nothing to do. This file spares them the parts' turns.

// A gist is all that a shard or a vote can change, of what gives some part work or an earlier deadline.
type gist struct {
	round            *height.Round
	lock, final      *chain.Certificate
	pendingLock      *chain.Certificate
	committed        chain.Statement
	streamMilestones int
	hasConflict      bool
}

func (e *Engine) gistOf(h *height.Height) gist {
	return gist{h.Round, h.Lock(), h.Final(), h.PendingLock(), h.Committed, h.Round.Block.Stream().Milestones(), e.tallies.HasConflict()}
}

// mayBeNoNews reports whether a message is of that kind. While anything is overdue or awaited, who is heard matters too.
func (e *Engine) mayBeNoNews(h *height.Height, m *wire.Message) bool {
	switch {
	case h.Behind || len(h.Awaited) > 0 || h.IsOverdue(e.env.Pace, e.env.Uptime()):
		return false
	case m.Shard != nil:
		return m.Shard.Of.Height <= h.Number && !m.Shard.PassOn
	case m.Vote != nil:
		return m.Vote.Vote.Height <= h.Number && m.Vote.Vote.Kind != chain.KindSkip && !m.Vote.Carried && len(m.Vote.Onward) == 0
	default:
		return m.Certificate != nil && m.Certificate.Height <= h.Number
	}
}
