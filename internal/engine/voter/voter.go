// Package voter runs the rules of package consensus at one validator. It checks each vote, certificate and proposal
// before the rules hear of it, asks them what to sign, and has package route send that.
//
//  1. The round's leader proposes a block (C1).
//  2. A validator prepares it if it is valid and timely, or if it is the block of its lock (C2).
//  3. A quorum's prepares are a lock, and a validator that holds this round's commits the block (C3).
//  4. A quorum's commits make the block final (C4).
//  5. A validator that waits too long skips, and a quorum's skips open the next round (C5).
//
// Package consensus says why those rules are safe. They assume three things of their caller, which this package provides.
// They hear only of genuine certificates and valid blocks (count.go). A vote is signed only after it has been flushed,
// with the certificates and the block that it rests on (sign). After a restart, they hear of all that again (Enter).
package voter

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/route"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/standing"
	"harbor/internal/engine/verify"
	"harbor/internal/engine/voting"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// A Builder makes this validator's own blocks.
type Builder interface {
	// CanBuild reports whether any new block could be valid, and Builds whether this validator is at work on one.
	CanBuild(*height.Height) bool
	Builds(*height.Height) bool
	// Proposal returns all of the proposal of a statement but its signatures.
	Proposal(*height.Height, chain.Statement) *wire.Proposal
}

// Standing tells peers where this node stands.
type Standing interface {
	Announce(*height.Height, peerset.Audience)
	AskAgain(*height.Height, peerset.Audience)
	OnSkipped(*height.Height)
}

// A Voter is one node's part in consensus. Outside the set it only counts.
type Voter struct {
	*part.Env
	Seat     *seat.Seat
	Tallies  *voting.Tallies
	Verifier *verify.Verifier
	Router   *route.Router
	Rider    *carry.Rider
	Builder  Builder
	Standing Standing
	// OpenRound must give the height the Round that its rules have reached.
	OpenRound func(*height.Height)
	// OnStuck is called now and then while a round that this validator has skipped does not end.
	OnStuck func(*height.Height)

	// position is the height after the newest final block. A flush may end after the voter has left its height.
	position *height.Height
	// early is the newest early prepare. Its signature is zero until that is back.
	early chain.Vote
}

// Enter makes h the height that is voted on. It gives the rules what the signer remembers of it from before a restart.
func (v *Voter) Enter(h *height.Height) {
	v.position = h
	memory := v.Seat.Signed()
	h.Abandoned = memory.Abandoned == h.Number
	for _, certificate := range []*chain.Certificate{memory.Opening, memory.Lock} {
		// A block that is in the log is replayed from there.
		if certificate != nil && (certificate.Kind != chain.KindCommit || v.Seat.Blocks.Last() < h.Number) {
			h.OnCertificate(certificate, v.Uptime())
		}
	}
	v.Seat.Pen.Adopt(h.Number, h.Parent.Hash)
	for _, block := range v.Seat.Pen.Kept(h.Number) {
		v.AddBlock(h, block)
	}
	if v.enterRound(h); h.Self < 0 || memory.Closed != nil {
		return
	}
	// The round's votes are signed again, for peers that ask. But none leaves a node that lacks its block.
	for _, statement := range memory.SignedOn(h.Round.Position, h.Tally.Parent) {
		if h.OnSigned(statement); statement == v.early.Statement {
			if !v.adopt(h, h.Parent.Hash) && !v.Seat.Pen.IsUnderWay(statement) {
				v.cast(h, statement)
			}
		} else if !bringsBlock(statement) || h.Blocks[statement.Block] != nil {
			v.sign(h, statement, func(chain.Vote) {})
		}
	}
}

func bringsBlock(statement chain.Statement) bool {
	return statement.Kind == chain.KindProposal || statement.Kind == chain.KindPrepare
}

func (v *Voter) enterRound(h *height.Height) {
	v.OpenRound(h)
	h.Tally.Reach(h.Round.Round)
	v.collect(h, h.Skip())
}

// Vote asks the rules for their next action, and reports whether there was one.
func (v *Voter) Vote(h *height.Height, alarm *pace.Alarm) bool {
	if !v.Seat.TakesPart(h) {
		return false
	}
	// This node may have begun to run late since it entered the height.
	h.Patience = max(h.Patience, v.Pace.Patience())
	action := h.Next(v.situation(h, alarm.Now))
	switch h.Round.GivesUpAt = 0; {
	case action.Sign.Kind == chain.KindProposal:
		v.propose(h, action.Sign)
	case action.Sign.Kind == chain.KindSkip:
		v.skip(h)
	case action.Sign.Kind != 0:
		v.cast(h, action.Sign)
	case action.Repeat:
		v.repeat(h)
	default:
		if alarm.Set(action.Wake); action.TimesOut {
			h.Round.GivesUpAt = action.Wake
		}
		return false
	}
	return true
}

// Attend adds this validator's commit to a block that is final without it, if it may and the rules allow.
func (v *Voter) Attend(h *height.Height, may bool) {
	if late, attends := h.Attend(may); attends {
		v.cast(h, late)
	}
}

// sign hands then a vote of the current round, once that is flushed. The node may have moved on by then.
func (v *Voter) sign(h *height.Height, statement chain.Statement, then func(chain.Vote)) {
	var block *chain.Block
	grounds := seat.Grounds(h)
	if bringsBlock(statement) {
		block = h.Blocks[statement.Block]
	} else if lock := grounds.Lock; lock != nil && lock.Round >= voted.KeptRounds {
		block = h.Blocks[lock.Block]
	}
	h.OnSigned(statement)
	v.Seat.Pen.Sign(statement, grounds, block, h.Round.Block.Draft(), func(vote chain.Vote) {
		h.Tally.AddGenuine(&vote)
		then(vote)
		v.collect(v.position, statement)
	})
}

// propose carries out C1, for the block that was just built or for the lock's.
func (v *Voter) propose(h *height.Height, statement chain.Statement) {
	round, proposal := h.Round, v.Builder.Proposal(h, statement)
	send := func() {
		if route.IsSigned(proposal) && v.position.Round == round {
			v.Router.Propose(proposal)
		}
	}
	// Its seal comes after those of its parts, so it cannot overtake them.
	v.Seat.Pen.Seal(h.Set, proposal.Sealed(), func(seal chain.Signature) {
		proposal.Seal = seal
		send()
	})
	v.sign(h, statement, func(vote chain.Vote) {
		proposal.Vote = vote
		send()
	})
	// The leader's own prepare then shares the flush.
	v.TakeProposal(h, proposal, v.Now())
}

// cast signs a prepare or commit.
func (v *Voter) cast(h *height.Height, statement chain.Statement) {
	round := h.Round
	v.sign(h, statement, func(vote chain.Vote) {
		if v.position == h {
			v.Router.Cast(h, round, vote)
		} else {
			v.Router.Attend(v.position, v.position.Leader())
		}
	})
}

func (v *Voter) skip(h *height.Height) {
	v.Router.BriefNextLeader(h)
	v.Standing.OnSkipped(h)
	to := v.Router.SkipAudience(h)
	v.sign(h, h.Skip(), func(vote chain.Vote) { v.Router.SendSkip(v.position, to, &wire.Vote{Vote: vote}) })
}

// repeat is the last part of C5: a round that will not end has lost messages somewhere, or has no honest collector.
func (v *Voter) repeat(h *height.Height) {
	h.Round.Stuck = true
	v.OnStuck(h)
	few := peerset.To(v.Peers.Spread(v.Pace.Few(standing.AskedAtOnce), func(*peerset.Peer) bool { return true })...)
	collectors := slices.DeleteFunc(v.Router.SkipAudience(h), func(id peer.ID) bool { return slices.Contains(few, id) })
	few, collectors = peerset.Unoccupied(v.Peers, few, v.Pace, v.Uptime()), peerset.Unoccupied(v.Peers, collectors, v.Pace, v.Uptime())
	v.Standing.AskAgain(h, few)
	v.sign(h, h.Skip(), func(vote chain.Vote) {
		v.Out.Send(outbox.Vote, collectors, &wire.Message{Vote: &wire.Vote{Vote: vote}})
		v.Router.SendSkip(v.position, few, &wire.Vote{Vote: vote, Subscribe: true})
	})
	v.Router.CarrySkip(h)
}
