// Package height is what a node knows of one height: its parent, its validators, the rules' state, the votes, the
// valid blocks and the round. It is data, and sends nothing.
//
// The engine's parts keep no copy of these facts. Each call hands them the Height that it is about, so a job that
// ends late still speaks of its own height, and nothing here prevents several from being open at once.
package height

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/execute"
	"harbor/internal/engine/lead"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/voting"
	"harbor/internal/ledger"
)

// A Height is one height that is being decided.
type Height struct {
	// Rules give its Number, this validator's seat, the lock and the final certificate. Only package voter tells them of events.
	*consensus.Rules
	Set   *chain.Set
	Tally *consensus.Tally
	Round *Round
	Tenure
	// Blocks are the candidates known to be valid.
	Blocks map[chain.Hash]*chain.Block

	// Parent is the block before. ParentCommit is its certificate, or nil at height 1.
	Parent       *ledger.Head
	ParentCommit *chain.Certificate
	// ParentStream is for peers that are still gathering that block. It may be nil.
	ParentStream *spread.Stream

	// Behind means that this height is already decided, if over a third of the power is to be believed.
	// NetworkHeight is the highest that such a third has claimed. Package standing sets both.
	Behind        bool
	NetworkHeight uint64
	// LogRead means that the node's own log has been searched for this height's block, and Saving that
	// the final block is on its way there.
	LogRead, Saving bool

	// Abandoned means that the operator has given up a lost block here, so a certificate counts only with its block.
	Abandoned bool

	// Teller sent the newest certificate, so its link works and it hears a quorum. It may be nil.
	Teller *peerset.Peer
	// Committed is a commit that over a third of the power has sent, so a quorum has prepared its block. It is
	// set only at the next height's leader, to which every validator sends its commit.
	Committed chain.Statement

	// Benched means that the first leader is skipped at once.
	Benched bool
	// Failed counts the rounds that were skipped though their block had been opened.
	Failed   int
	Awaited  []Awaited
	Forecast Forecast
	// Attended are the coming leaders that have been sent this validator's commit.
	Attended []chain.PublicKey

	// Stamp is the time that the block will bear if it is proposed when due.
	Stamp chain.Time
	// OpenedAt is the uptime at which the node entered the height.
	OpenedAt time.Duration
	// EnteredAt and DueAt are by the node's own wall clock, for the trace.
	EnteredAt, DueAt chain.Time
}

// A Round is what is known of the current round alone.
type Round struct {
	chain.Position
	Route *voting.Route
	Block *roundblock.Block
	// Lead is set if this validator leads.
	Lead *lead.Leader
	// FirstSkip is when a skip for this round was first seen, and GivesUpAt when this validator will
	// send its own. Either may be 0.
	FirstSkip, GivesUpAt time.Duration
	// Stuck means that this validator has had to repeat its skip.
	Stuck bool
	// UrgeAt is when this collector shows its skips to those whose own are missing. It is 0 until a third has skipped.
	UrgeAt time.Duration

	// putOff is a prepare certificate that came without its block, past voted.KeptRounds.
	putOff *chain.Certificate
}

// An Awaited validator is one whose commit of the last full block a leader waits for, until an uptime, before it opens its block.
type Awaited struct {
	Seat  int
	Until time.Duration
}

// Member returns the validator in a seat.
func (h *Height) Member(seat int) *chain.Validator { return &h.Set.Members()[seat] }

// Skip returns the statement that gives up the current round.
func (h *Height) Skip() chain.Statement {
	return chain.Statement{Kind: chain.KindSkip, Position: h.Round.Position}
}

// HasSkipped reports whether a seat's skip of the current round is here.
func (h *Height) HasSkipped(seat int) bool {
	_, skipped := h.Tally.Vote(h.Skip(), seat)
	return skipped
}

// IsAbsent reports whether the newest record of attendance leaves a seat out.
func (h *Height) IsAbsent(seat int) bool {
	_, isAbsent := slices.BinarySearch(h.Parent.Absent, h.Member(seat).Name)
	return isAbsent
}

// ComingRounds is how many later rounds' leaders collect a round's skips. With 30% of the power down, all four are
// down in under one round of a hundred.
const ComingRounds = 4

// ComingLeaders returns the leaders of those rounds, each once.
func (h *Height) ComingLeaders() []int {
	seats := make([]int, 0, ComingRounds)
	for ahead := range uint32(ComingRounds) {
		if seat := h.Schedule.Leader(h.Round.Round + 1 + ahead); !slices.Contains(seats, seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// CommittedFull reports whether a validator was among the last full block's signers, and whether its commit is here.
func (h *Height) CommittedFull(name string) (signs, committed bool) {
	place, signs := h.Parent.FullSigners().ByName(name)
	if signs && h.FullCommit != nil {
		_, committed = h.FullTally.Vote(h.FullCommit.Statement, place)
	}
	return signs, committed
}

// Leads reports whether this validator leads the current round.
func (h *Height) Leads() bool { return h.Round.Lead != nil }

// LeadsNext reports whether this validator is expected to lead the next height.
func (h *Height) LeadsNext() bool { return slices.Contains(h.Forecast[0], h.Self) }

// LeadsSoon reports whether this validator is expected to lead one of the next few heights.
func (h *Height) LeadsSoon() bool {
	return slices.ContainsFunc(h.Forecast[:], func(seats []int) bool { return slices.Contains(seats, h.Self) })
}

// BlocksBehind goes by the word of over a third of the power.
func (h *Height) BlocksBehind() uint64 {
	if !h.Behind {
		return 0
	}
	return h.NetworkHeight - h.Number
}

// IsDecided reports whether the others have agreed on a block without this node, so that they do not wait for it.
func (h *Height) IsDecided() bool {
	return h.Behind || h.Final() != nil || h.Committed.Block != chain.Hash{}
}

// IsHistory reports whether a later block is decided too. The node then leaves this one to catching up, which has a
// budget of bytes.
func (h *Height) IsHistory() bool { return h.BlocksBehind() > 1 }

// LiveRun returns the round's block while there is cause to run it.
func (h *Height) LiveRun() *execute.Run {
	if h.Saving {
		return nil
	}
	return h.Round.Block.Run()
}

// IsOverdue reports whether the height should have been decided by now.
func (h *Height) IsOverdue(p *pace.Pace, now time.Duration) bool {
	return h.Round.Round > 0 || h.Signed(chain.KindSkip) || now > h.Due+p.Patience()
}
