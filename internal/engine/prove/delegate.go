package prove

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

const (
	// delegateGap is the wait before a node asks for callers who have come since it last did.
	delegateGap = pace.AnswerWait / 4
	// adoptedAtOnce is how many nonces of one peer a validator holds.
	adoptedAtOnce = 4
)

// A delegation is the validator that a node asks. Each that is asked may call the roll, so the node keeps to one.
type delegation struct {
	to   *peerset.Peer
	last *batch
	// endsAt is when another is tried, or 0 if this one has answered since it was last asked.
	endsAt time.Duration
	turn   int
}

// proofTakes is how long a validator's own way to a proof may take, before another validator is asked.
func (pr *Prover) proofTakes(h *height.Height) time.Duration {
	if pr.hasCeased(h) {
		return pace.AnswerWait
	}
	return pace.AnswerWait + h.Parent.Settings.BlockInterval.Std()
}

// delegate asks a validator. A node does so only for its own callers, or two could keep each other asking.
func (pr *Prover) delegate(h *height.Height, alarm *pace.Alarm) {
	d, oldest := &pr.delegation, slices.IndexFunc(pr.waiting, func(r *Request) bool { return r.peer == nil })
	if oldest < 0 || h.Self >= 0 && !alarm.Reached(pr.waiting[oldest].since+pr.proofTakes(h)) {
		return
	}
	if d.last != nil && !alarm.Reached(d.last.at+delegateGap) {
		return
	}
	if d.to == nil || pr.Peers.ByID(d.to.ID) != d.to || d.endsAt != 0 && alarm.Reached(d.endsAt) {
		if d.to, d.endsAt = pr.nextDelegate(), 0; d.to == nil {
			return
		}
	} else if !pr.hasNewCallers(d.last) && !alarm.Reached(d.last.at+pace.AnswerWait) {
		return
	}
	d.last, d.endsAt = pr.seal(alarm.Now), cmp.Or(d.endsAt, alarm.Now+pr.proofTakes(h))
	d.last.delegate = d.to
	pr.Out.Send(outbox.Control, peerset.To(d.to), &wire.Message{WantStanding: &wire.WantStanding{Nonce: d.last.nonce}})
	alarm.Set(alarm.Now + delegateGap)
}

// nextDelegate returns nil if no linked validator could be asked. It has a turn of its own, since that of
// peerset.Next is shared with other questions, and could come to the same faulty validator each time.
func (pr *Prover) nextDelegate() *peerset.Peer {
	validators := slices.DeleteFunc(slices.Clone(pr.Peers.All()), func(p *peerset.Peer) bool { return p.Seat < 0 })
	if len(validators) == 0 {
		return nil
	}
	pr.delegation.turn++
	return validators[(pr.delegation.turn+int(pr.Salt[0]))%len(validators)]
}

// adopt makes a peer one of this validator's callers.
func (pr *Prover) adopt(h *height.Height, p *peerset.Peer, nonce chain.Hash) {
	if pr.Peers.Self() < 0 || !pr.Affords(p, peerset.CostOfAnswer) {
		return
	}
	pr.admit(&Request{nonce: nonce, peer: p, done: func(proof *light.Proof, err error) {
		if err != nil || len(proof.Trail) > wire.MaxStandingSteps {
			return
		}
		reply := &wire.Standing{Nonce: nonce, Height: proof.Block.Header.Height, Trail: proof.Trail, Whereabouts: proof.Whereabouts}
		pr.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Standing: reply})
	}}, 2*pr.proofTakes(h), adoptedAtOnce)
}

func (pr *Prover) takeStanding(p *peerset.Peer, m *wire.Standing) {
	if b := pr.batchOf(m.Nonce); b != nil && b.delegate == p {
		b.brought = m
	}
}

// judgeDelegated checks what a validator has brought, once the node holds the block. Each validator gets one try.
func (pr *Prover) judgeDelegated(b *batch, h *height.Height) {
	m, from := b.brought, b.delegate
	if m == nil || m.Height > h.Parent.Height {
		return
	}
	b.brought, b.delegate = nil, nil
	block, err := pr.Blocks.Header(m.Height)
	if err != nil {
		return
	}
	// Without either set, Decide refuses the proof.
	signers, _ := pr.Blocks.Signers(m.Height)
	next := h.Parent.NextSigners
	if m.Height < h.Parent.Height {
		next, _ = pr.Blocks.Signers(m.Height + 1)
	}
	proof := light.Proof{Block: *block, Trail: m.Trail, Whereabouts: m.Whereabouts}
	question := light.Question{Ledger: h.Parent.Domain.Ledger, Nonce: b.nonce, Checkpoint: light.Checkpoint{Network: h.Parent.Domain.Network, Set: signers}}
	if _, err := light.Decide(question, &proof, signers, next); err == nil {
		pr.delegation.to, pr.delegation.endsAt = from, 0
		pr.prove(b, proof)
	}
}
