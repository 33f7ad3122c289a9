package engine

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// A succession is how the next height's leader gets this height's block and certificate without the present
// leader or its helpers. They could otherwise keep both from it until it had lost its turn.
//
// Every validator sends it its commit. Once those hold over a third, the block is one that a quorum has
// prepared, and the committers can be asked for it.
type succession struct {
	// commit is zero until then.
	commit chain.Statement
	askAt  time.Duration
	asked  []int
}

// committersAsked is how many are asked at once, since any one of them may not answer.
const committersAsked = 2

// noteCommit takes a commit of the current height that has just been added to the tally.
func (e *Engine) noteCommit(commit chain.Statement) {
	h := e.height
	if s := &h.succession; commit.Round >= s.commit.Round && commit != s.commit && slices.Contains(h.forecast[0], h.rules.Self) &&
		h.set.IsOverThird(h.tally.Power(commit)) {
		// As a rule a validator that holds the block has the certificate a moment later.
		if *s = (succession{commit: commit}); e.holdsBlock(commit.Block) {
			s.askAt = e.now() + e.pace.Retry()/2
		}
	}
}

// holdsBlock includes a block whose parts are all here, which only needs time.
func (e *Engine) holdsBlock(hash chain.Hash) bool {
	h := e.height
	return h.blocks[hash] != nil || h.round.block.MayBecome(hash) && h.round.block.IsWhole()
}

// askCommitters asks for what the next leader lacks, the nearest first and each one once.
func (e *Engine) askCommitters(alarm *pace.Alarm) {
	h := e.height
	s := &h.succession
	if s.commit.Kind == 0 || h.rules.Final() != nil && e.holdsBlock(s.commit.Block) || !alarm.Reached(s.askAt) {
		return
	}
	seats := h.rules.Schedule.Seats(0, func(seat int) bool {
		_, committed := h.tally.Vote(s.commit, seat)
		return committed && seat != h.rules.Self && e.rider.Hears(seat) && !slices.Contains(s.asked, seat)
	})
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(e.peers.TripTo(a), e.peers.TripTo(b)) })
	var farthest time.Duration
	for _, seat := range seats[:min(len(seats), committersAsked)] {
		if h.rules.Final() == nil {
			e.sendTo(seat, &wire.Message{WantCandidate: &wire.WantCandidate{Height: h.rules.Number}})
		}
		if !e.holdsBlock(s.commit.Block) {
			e.sendTo(seat, &wire.Message{WantCandidate: &wire.WantCandidate{Height: h.rules.Number, Hash: s.commit.Block}})
		}
		s.asked, farthest = append(s.asked, seat), e.peers.TripTo(seat)
	}
	s.askAt = alarm.Now + farthest + e.pace.Retry()/3
	alarm.Set(s.askAt)
}

// sendDecision gives a validator the best certificate of a height that this node has.
func (e *Engine) sendDecision(p *peerset.Peer, height uint64) {
	certificate := cmp.Or(e.height.rules.Final(), e.height.rules.Lock())
	if height == e.head.Height {
		certificate = e.commit
	}
	if certificate != nil && certificate.Height == height && p.Seat >= 0 && e.affords(p, peerset.CostOfAnswer) {
		e.send(p, &wire.Message{Certificate: certificate})
	}
}
