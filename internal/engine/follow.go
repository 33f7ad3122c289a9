package engine

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/p2p/compact"
	"harbor/internal/p2p/wire"
)

// onPart takes the leader's word on a part, which comes alone or with a shard.
func (e *Engine) onPart(p *peerset.Peer, word *wire.BlockPart, shard *wire.Shard) error {
	ok, err := e.atPosition(p, word.Position)
	round := e.height.round
	if !ok || round.leader != nil || p.Seat < 0 {
		return err
	}
	if shard != nil {
		err = round.stream.OnShard(shard, p, e.now())
	} else {
		err = round.stream.OnPart(word, p, e.now())
	}
	if round.stream.HeardAt != 0 {
		e.stamp(&round.trace.FirstPart)
		e.peers.Vouch(e.height.rules.Leader())
	}
	return err
}

// stamp records the first time that a stage is reached.
func (e *Engine) stamp(stage *chain.Time) {
	if *stage == 0 {
		*stage = e.config.Clock.Now()
	}
}

func (e *Engine) onWantShards(p *peerset.Peer, want *wire.WantShards) {
	for _, stream := range []*spread.Stream{e.height.round.stream, e.height.parent} {
		if stream != nil && stream.Position() == want.Position {
			e.serve(p, func() int { return stream.Serve(want, p) })
		}
	}
}

func (e *Engine) onProposal(p *peerset.Peer, proposal *wire.Proposal, arrived chain.Time) error {
	h, vote := e.height, &proposal.Vote
	if vote.Kind != chain.KindProposal {
		return errors.New("a proposal is signed as something else")
	}
	if ok, err := e.atPosition(p, vote.Position); !ok {
		if tally := e.tallies.At(vote.Height); err == nil && tally != nil && p.SpeaksFor(tally.Set(), int(vote.Signer)) {
			tally.Add(vote)
		}
		return err
	}
	switch leader := h.rules.Leader(); {
	case int(vote.Signer) != leader || !p.SpeaksFor(h.set, leader):
		return errors.New("a proposal came from another than the round's leader")
	case vote.Block != proposal.Header.Hash() || proposal.Lock != nil && proposal.Lock.Kind != chain.KindPrepare:
		return errors.New("a proposal's parts do not match")
	}
	if !h.tally.Checked(vote) {
		if err := vote.Verify(e.config.Genesis.Domain, h.set); err != nil {
			return err
		}
		h.tally.AddGenuine(vote)
	}
	if proposal.Lock != nil {
		if err := e.checkAndAccept(proposal.Lock); err != nil {
			return err
		}
	}
	e.takeProposal(proposal, arrived)
	return nil
}

func (e *Engine) takeProposal(proposal *wire.Proposal, arrived chain.Time) {
	h := e.height
	if !h.rules.OnProposal(&proposal.Header, arrived) {
		return
	}
	round := h.round
	round.proposal, round.trace.Proposed = proposal, arrived
	round.route.Use(proposal.Collectors, e.now())
	if proposal.Parts > 0 && round.leader == nil {
		round.stream.Expect(int(proposal.Parts), e.now())
		round.run.End(int(proposal.Parts))
		round.trace.LateTxs = max(int(proposal.Header.TxCount)-round.run.TxsRun, 0)
		e.config.Work.LateTxs.Add(uint64(round.trace.LateTxs))
	}
}

// streams reports whether the round's parts are still on their way to being the block with a hash.
func (r *round) streams(hash chain.Hash) bool {
	return !r.run.IsOver() && (r.proposal == nil && r.stream.Len() > 0 || r.proposal != nil && r.proposal.Parts > 0 && r.proposal.Vote.Block == hash)
}

// mostChecking lets a small part pass a large one, and leaves the other threads to the links.
const mostChecking = 2

// follow gathers and checks the parts of another's block.
func (e *Engine) follow(alarm *pace.Alarm) {
	h := e.height
	round := h.round
	if h.rules.Final() == nil {
		round.route.AskOthers(alarm)
	}
	if round.leader != nil || round.run.IsOver() || h.saving || round.proposal != nil && h.blocks[round.proposal.Vote.Block] != nil {
		return
	}
	round.stream.Pull(alarm)
	if round.proposal != nil && round.stream.IsWhole(int(round.proposal.Parts)) {
		e.stamp(&round.trace.Whole)
	}
	for round.checking < mostChecking {
		number, join := round.stream.TakeWhole()
		if number < 0 {
			return
		}
		if join == nil {
			round.run.Put(number, &verify.Part{})
		} else {
			e.checkPart(number, join)
		}
	}
}

func (e *Engine) checkPart(number int, join func() ([]byte, error)) {
	round, parent := e.height.round, verify.Parent{Head: e.head, Commit: e.commit}
	certified := round.proposal != nil && e.height.certified(round.proposal.Vote.Block) != nil
	history := e.history
	var part *verify.Part
	var err error
	round.checking++
	e.config.Background(func() {
		var raw []byte
		if raw, err = join(); err != nil {
			return
		}
		past := compact.Recall{History: history, Read: e.savedBody}
		var contents *wire.Contents
		if contents, err = wire.DecodeContents(raw, &past, &round.tab); err == nil {
			e.config.Work.PartBytes.Add(uint64(len(raw)))
			e.config.Work.PartTxs.Add(uint64(len(contents.Txs)))
			part, err = e.verifier.Part(contents, parent, certified)
		}
		history = past.History
	}, func() {
		e.history = e.history.OrLonger(history)
		if round.checking--; err != nil {
			round.run.Fail(fmt.Errorf("part %d: %w", number, err))
		} else {
			round.run.Put(number, part)
		}
	})
}

// takeRun takes the outcome of running the round's block, and reports whether there was one.
func (e *Engine) takeRun() bool {
	h := e.height
	round := h.round
	if round.ran || !round.run.IsOver() {
		return false
	}
	round.ran = true
	e.stamp(&round.trace.Executed)
	switch result, err := round.run.Result, round.run.Err; {
	case round.leader != nil:
		e.takeBuilt(result, err)
	case err == nil && result.Hash == round.proposal.Vote.Block:
		e.addCandidate(result.Block)
	case errors.Is(err, compact.ErrUnknown):
		// The leader may be honest. The block is fetched whole once it has a certificate.
		e.config.Work.Unread.Add(1)
	default:
		if round.invalid = true; err == nil {
			err = ledger.ErrDiverged
		}
		e.log.Warn("the leader proposed an invalid block", "height", round.Height, "round", round.Round,
			"leader", h.set.Members()[h.rules.Leader()].Name, "cause", err)
	}
	return true
}
