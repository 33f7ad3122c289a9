package engine

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/engine/spread"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// A transfer is the current round's proposal, and its body on the way.
type transfer struct {
	proposal *wire.Proposal
	inbound
	// run means that the block has been run, or need not be.
	run bool
}

// inbound is bytes that arrive as shards.
type inbound struct {
	shards   *spread.Body
	passedOn bool
	// done means that no more shards are wanted. joined is then what they made, if anything.
	done   bool
	joined []byte
	// pullAt is when to ask for shards, unless one more comes first.
	pullAt time.Duration
	pulls  int
}

// inbound returns the round's parcel or the rest of its body, or nil if it is not announced.
func (r *round) inbound(ahead bool) *inbound {
	switch {
	case ahead && r.ahead.shards != nil:
		return &r.ahead.inbound
	case !ahead && r.transfer != nil:
		return &r.transfer.inbound
	default:
		return nil
	}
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
	body, err := spread.Expect(p.Layout, h.relayers, cargoOf(p.Splice))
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
		held := h.blocks[p.Vote.Block] != nil
		h.round.transfer = &transfer{proposal: p, inbound: inbound{shards: body, done: held, pullAt: e.now() + pullAfter}, run: held}
		h.round.trace.Proposed = arrived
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
	in := h.round.inbound(shard.Ahead)
	if in == nil {
		return errEarly
	}
	passOn := shard.PassOn && !in.passedOn && !in.shards.IsWhole() && l.speaksFor(h.set, h.rules.Leader())
	// A shard that does not fit blames nobody: the leader may have told its sender another layout.
	if in.done && !passOn || !in.shards.Add(int(shard.Index), shard.Data) {
		return nil
	}
	if passOn {
		in.passedOn, shard.PassOn = true, false
		e.broadcastBy(e.config.Network.SendBulk, &wire.Message{Shard: shard})
	}
	if in.pulls == 0 {
		in.pullAt = e.now() + pullAfter
	}
	if in.done || in.shards.Short() > 0 {
		return nil
	}
	in.done = true
	var err error
	if in.joined, err = in.shards.Join(); err == nil && shard.Ahead {
		err = e.openParcel()
	}
	if err != nil {
		e.reportInvalid(err)
	}
	e.runIfWhole()
	return nil
}

func (e *Engine) reportInvalid(cause error) {
	h := e.height
	e.log.Warn("the leader proposed an invalid block", "height", h.round.Height, "round", h.round.Round,
		"leader", h.set.Members()[h.rules.Leader()].Name, "cause", cause)
}

func (e *Engine) runIfWhole() {
	round := &e.height.round
	if t := round.transfer; t != nil && t.joined != nil && !t.run && (t.proposal.Splice == nil || round.ahead.checked) {
		t.run, round.trace.Whole = true, e.config.Clock.Now()
		if err := e.run(t); err != nil {
			e.reportInvalid(err)
		}
		round.trace.Executed = e.config.Clock.Now()
	}
}

// trust spares the votes that the parent's tally has checked.
func (e *Engine) trust() ledger.Trust {
	if e.commit == nil {
		return ledger.Trust{}
	}
	return ledger.Trust{Checked: e.countUnchecked(e.tallyAt(e.commit.Height).Checked)}
}

// run puts the proposed block together, and runs it.
func (e *Engine) run(t *transfer) (err error) {
	h, trust := e.height, e.trust()
	block := &chain.Block{Header: t.proposal.Header, Body: t.joined}
	trust.Certified = h.certified(t.proposal.Vote.Block) != nil
	splice := t.proposal.Splice
	if splice != nil {
		if block.Body, trust.Txs, err = h.round.ahead.putBack(t.joined, splice); err != nil {
			return err
		}
	}
	if chain.HashBody(block.Body) != block.Header.Body {
		return errors.New("the shards do not make the body that the header names")
	}
	if splice != nil && splice.KeepsOpening {
		trust.Begun = e.takeHeadStart(block.Header.Time)
	}
	h.round.headStart.discard()
	executed, err := e.execute(block, trust)
	if err == nil {
		e.addCandidate(block, executed)
	}
	return err
}

// pull asks for the shards that have not come: first from the leader, who has them all, and then
// from others, in case the leader is the one at fault.
func (e *Engine) pull(wake *alarm) {
	h := e.height
	if t := h.round.transfer; t != nil && h.blocks[t.proposal.Vote.Block] != nil {
		return
	}
	for _, ahead := range []bool{true, false} {
		in := h.round.inbound(ahead)
		if in == nil || in.done || !wake.reached(in.pullAt, e.now()) {
			continue
		}
		want := &wire.Message{WantShards: &wire.WantShards{Position: h.round.Position, Ahead: ahead, Indexes: in.shards.Lacking()}}
		if in.pulls%2 == 0 {
			e.sendTo(h.rules.Leader(), want)
		} else if l := e.nextLink(func(l *link) bool { return l.seat(h.set) >= 0 }); l != nil {
			e.send(l, want)
		}
		in.pulls++
		h.round.trace.Pulls++
		in.pullAt = e.now() + pullAfter<<min(in.pulls, 4)
		wake.set(in.pullAt)
	}
}

func (e *Engine) onWantShards(l *link, want *wire.WantShards) {
	h := e.height
	in := h.round.inbound(want.Ahead)
	// What is still queued for the peer may be the very shards that it misses.
	if want.Position != h.round.Position || in == nil || l.seat(h.set) < 0 || e.config.Network.Queued(l.id) > 0 {
		return
	}
	for _, index := range want.Indexes[:min(len(want.Indexes), in.shards.Needed())] {
		if data := in.shards.Shard(int(index)); data != nil {
			shard := &wire.Shard{Position: want.Position, Ahead: want.Ahead, Index: index, Data: data}
			e.config.Network.SendBulk(l.id, wire.Encode(&wire.Message{Shard: shard}))
		}
	}
}
