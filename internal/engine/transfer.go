package engine

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/spread"
	"harbor/internal/wire"
)

// A transfer is the current round's proposal, and its body on the way.
type transfer struct {
	proposal *wire.Proposal
	body     *spread.Body
	passedOn bool
	done     bool
	// pullAt is when to ask for shards, unless one more comes first.
	pullAt time.Duration
	pulls  int
}

// pullAfter is longer than shards take by the longest way round the world.
const pullAfter = 250 * time.Millisecond

func (e *Engine) onProposal(l *link, p *wire.Proposal, arrived chain.Time) error {
	h := e.height
	if p.Vote.Kind != chain.KindProposal {
		return errors.New("a proposal is signed as something else")
	}
	if ok, err := e.atPosition(l, p.Vote.Position); !ok {
		if tally := e.tallyAt(p.Vote.Height); err == nil && tally != nil && l.speaksFor(tally.Set(), int(p.Vote.Signer)) {
			tally.Add(&p.Vote)
		}
		return err
	}
	leader := h.rules.Leader()
	switch {
	case int(p.Vote.Signer) != leader || !l.speaksFor(h.set, leader):
		return errors.New("a proposal came from another than the round's leader")
	case p.Vote.Block != p.Header.Hash() || p.Lock != nil && p.Lock.Kind != chain.KindPrepare:
		return errors.New("a proposal's parts do not match")
	}
	body, err := spread.Expect(p.Layout, h.relayers)
	if err != nil {
		return err
	}
	if err := p.Vote.Verify(e.config.Genesis.Domain, h.set); err != nil {
		return err
	}
	h.tally.AddGenuine(&p.Vote)
	if p.Lock != nil {
		if err := e.checkAndAccept(p.Lock); err != nil {
			return err
		}
	}
	if h.rules.OnProposal(&p.Header, arrived) {
		h.round.transfer = &transfer{proposal: p, body: body, done: h.blocks[p.Vote.Block] != nil, pullAt: e.now() + pullAfter}
		// Shards may have overtaken it.
		e.links.earlyDue = true
	}
	return nil
}

func (e *Engine) onShard(l *link, shard *wire.Shard) error {
	if ok, err := e.atPosition(l, shard.Position); !ok {
		return err
	}
	h := e.height
	t := h.round.transfer
	if t == nil {
		return errEarly
	}
	passOn := shard.PassOn && !t.passedOn && !t.body.IsWhole() && l.speaksFor(h.set, h.rules.Leader())
	// A shard that does not fit blames nobody: the leader may have told its sender another layout.
	if t.done && !passOn || !t.body.Add(int(shard.Index), shard.Data) {
		return nil
	}
	if passOn {
		t.passedOn, shard.PassOn = true, false
		e.broadcastBy(e.config.Network.SendBulk, &wire.Message{Shard: shard})
	}
	if t.pulls == 0 {
		t.pullAt = e.now() + pullAfter
	}
	if !t.done && t.body.Short() == 0 {
		t.done = true
		if err := e.assemble(t); err != nil {
			e.log.Warn("the leader proposed an invalid block", "height", shard.Height, "round", shard.Round,
				"leader", h.set.Members()[h.rules.Leader()].Name, "cause", err)
		}
	}
	return nil
}

func (e *Engine) assemble(t *transfer) error {
	body, err := t.body.Join(t.proposal.Header.Body)
	if err != nil {
		return err
	}
	trust := ledger.Trust{Certified: e.height.certified(t.proposal.Vote.Block) != nil}
	if e.commit != nil {
		trust.Checked = e.tallyAt(e.commit.Height).Checked
	}
	block := &chain.Block{Header: t.proposal.Header, Body: body}
	executed, err := e.machine.Execute(block, trust)
	if err == nil {
		e.addCandidate(block, executed)
	}
	return err
}

// pull asks for the shards that have not come: first from the leader, who has them all, and then
// from others, in case the leader is the one at fault.
func (e *Engine) pull(wake *alarm) {
	h := e.height
	t := h.round.transfer
	if t == nil || t.done || h.blocks[t.proposal.Vote.Block] != nil {
		return
	}
	if !wake.reached(t.pullAt, e.now()) {
		return
	}
	want := &wire.Message{WantShards: &wire.WantShards{Position: h.round.Position, Indexes: t.body.Lacking()}}
	if t.pulls%2 == 0 {
		e.sendTo(h.rules.Leader(), want)
	} else if l := e.nextLink(func(l *link) bool { return l.seat(h.set) >= 0 }); l != nil {
		e.send(l, want)
	}
	t.pulls++
	t.pullAt = e.now() + pullAfter<<min(t.pulls, 4)
	wake.set(t.pullAt)
}

func (e *Engine) onWantShards(l *link, want *wire.WantShards) {
	h := e.height
	// What is still queued for the peer may be the very shards that it misses.
	if want.Position != h.round.Position || h.round.transfer == nil || l.seat(h.set) < 0 || e.config.Network.Queued(l.id) > 0 {
		return
	}
	body := h.round.transfer.body
	for _, index := range want.Indexes[:min(len(want.Indexes), body.Needed())] {
		if data := body.Shard(int(index)); data != nil {
			shard := &wire.Shard{Position: want.Position, Index: index, Data: data}
			e.config.Network.SendBulk(l.id, wire.Encode(&wire.Message{Shard: shard}))
		}
	}
}
