package engine

import (
	"errors"
	"fmt"
	"sync"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/spread"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// onPart takes the leader's word on a part, which comes alone or with a shard.
func (e *Engine) onPart(p *peerset.Peer, word *wire.BlockPart, shard *wire.Shard) error {
	ok, err := e.atPosition(p, word.Position)
	if !ok || p.Seat < 0 {
		return err
	}
	block, leader := e.height.round.block, e.height.rules.Leader()
	stream := block.Stream()
	onward, err := block.OnPart(word, shard, p, e.now())
	if e.post.Send(onward...); stream.HeardAt != 0 {
		e.peers.Vouch(leader)
	}
	if p.Seat == leader {
		e.rider.Heard(&wire.Brought{Part: word})
	}
	switch {
	case shard != nil:
		e.carryShard(shard, p.Seat)
	case p.Seat == leader:
		if held, holds := stream.CarryWord(word.Number); held != nil {
			e.post.Send(e.carrier.OnWord(&wire.Brought{Part: held}, len(held.Whole), holds, e.now())...)
		}
	}
	return err
}

func (e *Engine) onWantShards(p *peerset.Peer, want *wire.WantShards) {
	for _, stream := range []*spread.Stream{e.height.round.block.Stream(), e.height.parent} {
		if stream != nil && stream.Position() == want.Position {
			e.serve(p, func() int {
				answer, bytes := stream.Serve(want, p)
				e.post.Send(answer...)
				return bytes
			})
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
	if leader := h.rules.Leader(); int(vote.Signer) != leader || !p.SpeaksFor(h.set, leader) {
		return errors.New("a proposal came from another than the round's leader")
	}
	if err := e.checkProposal(proposal); err != nil {
		return err
	}
	if proposal.Lock != nil {
		if err := e.checkAndAccept(proposal.Lock); err != nil {
			return err
		}
	}
	word, key := &wire.Brought{Proposal: proposal}, h.set.Members()[vote.Signer].Key
	holds := sync.OnceValue(func() bool { return e.bearsSeal(key, proposal.Sealed(), proposal.Seal) })
	e.rider.Heard(word)
	e.post.Send(e.carrier.OnWord(word, sizeOfCertificate(proposal.Lock), holds, e.now())...)
	e.takeProposal(proposal, arrived)
	return nil
}

// checkProposal checks all of a proposal of the current round but its lock and its seal.
func (e *Engine) checkProposal(proposal *wire.Proposal) error {
	h, vote := e.height, &proposal.Vote
	if vote.Block != proposal.Header.Hash() || proposal.Lock != nil && proposal.Lock.Kind != chain.KindPrepare {
		return errors.New("a proposal's parts do not match")
	}
	if !h.tally.Checked(vote) {
		if err := vote.Verify(e.config.Genesis.Domain, h.set); err != nil {
			return err
		}
		h.tally.AddGenuine(vote)
	}
	return nil
}

func (e *Engine) takeProposal(proposal *wire.Proposal, arrived chain.Time) {
	if h := e.height; h.rules.OnProposal(&proposal.Header, arrived) {
		h.round.route.Use(proposal.Collectors, e.now())
		h.round.block.Propose(proposal, arrived, e.now())
	}
}

// follow gathers and checks the parts of another's block, unless that has come whole.
func (e *Engine) follow(alarm *pace.Alarm) {
	h := e.height
	if h.rules.Final() == nil {
		e.post.Send(h.round.route.AskOthers(alarm)...)
		e.seek(alarm)
	}
	if proposal := h.round.block.Proposal(); !h.saving && (proposal == nil || h.blocks[proposal.Vote.Block] == nil) {
		certified := proposal != nil && h.certified(proposal.Vote.Block) != nil
		stream := h.round.block.Stream()
		stream.Carrier, stream.Waits = e.rider.Via(), e.onlyFetches() || e.awaitsParts(alarm)
		e.post.Send(h.round.block.Follow(certified, e.window.CheckedBytes(h.failed), alarm)...)
	}
	if h.round.leader == nil && h.round.block.State() == roundblock.Streaming && e.takesPart() {
		if offer := e.window.Raise(h.rules.RoundStart(), alarm.Now); offer > 0 {
			e.sendTo(h.rules.Leader(), &wire.Message{Window: &wire.Window{Rate: offer}})
			if e.rider.Via() != nil {
				e.attend(h.rules.Leader())
			}
		}
	}
}

// putsOffFairTurns reports whether another's block of round 0 leaves out a move to newer rules that is due. Without
// fair turns, a minority could lead every such block, and so keep the rules that let it.
func (e *Engine) putsOffFairTurns(block *chain.Block) bool {
	h := e.height
	if e.head.Rules >= chain.FairRules || h.round.Round > 0 || h.round.leader != nil || ledger.QuorumRules(h.set, e.rulesOf) < chain.FairRules {
		return false
	}
	body, err := chain.DecodeBody(block.Body)
	return err == nil && (len(body.Deliveries) == 0 || !body.Deliveries[0].MovesRules())
}

// judgeBlock takes the verdict on the round's block, and reports whether one has just been reached.
func (e *Engine) judgeBlock() bool {
	h := e.height
	judged, block, cause := h.round.block.Judge()
	if !judged {
		return false
	}
	switch state := h.round.block.State(); {
	case state == roundblock.Valid:
		if e.putsOffFairTurns(block) || block.Header.TxCount > 0 && e.keepsEnough() {
			h.rules.Refuse()
		}
		e.addCandidate(block)
	case state == roundblock.Unread:
		// It is fetched whole once it has a certificate.
	case state == roundblock.Invalid:
		e.log.Warn("the leader proposed an invalid block", "height", h.round.Height, "round", h.round.Round,
			"leader", h.set.Members()[h.rules.Leader()].Name, "cause", cause)
	case errors.Is(cause, ledger.ErrHalted) || errors.Is(cause, ledger.ErrRetired):
		// The lease ended, or the packet went stale, since this leader began its block.
		e.deliveries = mempool.Deliveries{}
	default:
		e.fail(fmt.Errorf("building block %d: %w", h.rules.Number, cause))
	}
	return true
}
