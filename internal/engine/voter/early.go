package voter

import (
	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/voting"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// An early prepare is one in round 0 of the height after the node's position. It is bound to the undecided parent.
// If that becomes final it is the node's vote in that round, and otherwise it is void.

// EarlyParent returns the undecided block of h on which this validator may prepare a leader's next one (Q3), or nil.
func (v *Voter) EarlyParent(h *height.Height, leader int) *ledger.Head {
	result := h.Round.Block.Run().Result
	if h.Round.Round > 0 || h.Round.Block.State() != roundblock.Valid || !h.Signed(chain.KindPrepare) || h.Signed(chain.KindSkip) ||
		v.early.Height > h.Number || !v.Seat.Pen.Reaches(h.Number+1) || !v.Seat.TakesPart(h) || !v.Seat.MaySign(h) {
		return nil
	}
	// Only one is remembered, so the last must have left.
	if v.Seat.Pen.IsUnderWay(v.early.Statement) {
		return nil
	}
	// The child's parts are checked, and its votes addressed, with the set of h. Any attendance in it is checked as if it
	// were in the block of h, which comes to the same within a turn.
	parent, set, attends := result.Head(), h.Set.Hash(), h.Parent.FullSigners()
	if parent.Binding() == (chain.Hash{}) || parent.NextSigners.Hash() != set || attends == nil || !parent.IsQuick() && attends.Hash() != set ||
		parent.Schedule(0).Leader(0) != leader {
		return nil
	}
	return parent
}

// PrepareEarly applies C2 to a block that has been run on that parent.
func (v *Voter) PrepareEarly(h *height.Height, parent *ledger.Head, child *roundblock.Block) {
	result, now := child.Run().Result, v.Uptime()
	if result == nil || parent.IsQuick() && result.Block.IsQuick() && now > h.OnGrid+h.Patience ||
		len(v.Seat.Signed().SignedOn(chain.Position{Height: h.Number + 1}, parent.Hash)) > 0 {
		return
	}
	rules := consensus.New(consensus.Height{
		Number: h.Number + 1, Schedule: parent.Schedule(0), Self: h.Self, Patience: h.Patience,
		ClockAllowance: parent.Settings.ClockAllowance, LeaseEnd: parent.LeaseEnd,
	}, now)
	rules.OnProposal(&result.Block.Header, child.Trace.Proposed)
	rules.OnValid(result.Hash)
	statement := rules.Next(consensus.Situation{Now: now, Clock: v.Now(), MaySign: v.Seat.Restart.ClearsHeight(h.Number+1, h.Set, h.Set)}).Sign
	if statement.Kind != chain.KindPrepare {
		return
	}
	v.early = chain.Vote{Statement: statement}
	v.Seat.Pen.SignEarly(statement, h.Set, result.Block, func(vote chain.Vote) {
		way := voting.NewRoute(v.Peers, v.Pace, rules.Leader())
		way.Use(child.Outline().Collectors, v.Uptime())
		for _, letter := range way.Cast(vote, v.Uptime()) {
			letter.Message = &wire.Message{EarlyVote: &wire.EarlyVote{Vote: vote, Parent: parent.Hash, Subscribe: letter.Message.Vote.Subscribe}}
			v.Out.Post(letter)
		}
		child.Stamp(&child.Trace.Prepared)
		v.early = vote
		v.adopt(v.position, parent.Hash)
	})
}

// adopt counts the early prepare at its own height, and reports whether it could.
func (v *Voter) adopt(h *height.Height, parent chain.Hash) bool {
	if v.early.Position != h.Round.Position || parent != h.Parent.Hash || v.early.Signature == (chain.Signature{}) {
		return false
	}
	h.Tally.AddGenuine(&v.early)
	h.Round.Route.Cast(v.early, v.Uptime())
	v.collect(h, v.early.Statement)
	return true
}

// OnEarlyVote is OnVote for a prepare that is void unless its parent has become final.
func (v *Voter) OnEarlyVote(h *height.Height, p *peerset.Peer, m *wire.EarlyVote) error {
	if tally := v.Tallies.At(m.Vote.Height); tally == nil || tally.Parent != m.Parent || m.Vote.Kind != chain.KindPrepare {
		return nil
	}
	return v.OnVote(h, p, &wire.Vote{Vote: m.Vote, Subscribe: m.Subscribe})
}
