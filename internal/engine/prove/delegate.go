package prove

import (
	"errors"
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
	delegateGap = 500 * time.Millisecond
	// A validator holds so many nonces of one peer, each for so long.
	adoptedAtOnce, adoptedFor = 4, 3 * time.Duration(chain.MaxBlockInterval) * time.Millisecond
)

// delegate asks one validator after another. A node does so only for its own callers, or two could keep each other asking.
func (pr *Prover) delegate(h *height.Height, alarm *pace.Alarm) {
	oldest := slices.IndexFunc(pr.waiting, func(r *Request) bool { return r.peer == nil })
	ownWayTakes := askAgainAfter
	if !pr.hasCeased(h) {
		ownWayTakes += h.Parent.Settings.BlockInterval.Std()
	}
	if oldest < 0 || pr.Peers.Self() >= 0 && !alarm.Reached(pr.waiting[oldest].since+ownWayTakes) {
		return
	}
	if last := pr.delegated; last != nil {
		gap := askAgainAfter
		if pr.hasNewCallers(last) {
			gap = delegateGap
		}
		if !alarm.Reached(last.at + gap) {
			return
		}
	}
	// The turn of peerset.Next is shared with other questions, and could come to the same faulty validator each time.
	validators := slices.DeleteFunc(slices.Clone(pr.Peers.All()), func(p *peerset.Peer) bool { return p.Seat < 0 })
	if len(validators) == 0 {
		return
	}
	if validators = slices.DeleteFunc(validators, isOlder); len(validators) == 0 {
		if pr.Peers.Self() < 0 {
			refuse(pr.waiting, ErrOlderPeers)
		}
		return
	}
	b := pr.seal(alarm.Now)
	// The one that last brought a proof is asked first, so that a frozen validator delays few callers.
	if b.delegate, pr.helpful = pr.helpful, nil; !slices.Contains(validators, b.delegate) {
		pr.turn++
		b.delegate = validators[(pr.turn+int(pr.Salt[0]))%len(validators)]
	}
	pr.delegated = b
	pr.Out.Send(outbox.Control, peerset.To(b.delegate), &wire.Message{WantStanding: &wire.WantStanding{Nonce: b.nonce}})
}

// adopt makes a peer one of this validator's callers.
func (pr *Prover) adopt(p *peerset.Peer, nonce chain.Hash) {
	if pr.Peers.Self() < 0 || !pr.Affords(p, peerset.CostOfAnswer) {
		return
	}
	pr.admit(&Request{nonce: nonce, peer: p, done: func(proof *light.Proof, err error) {
		reply := &wire.Standing{Nonce: nonce, OlderPeers: errors.Is(err, ErrOlderPeers)}
		if err == nil && len(proof.Trail) <= wire.MaxStandingSteps {
			reply.Height, reply.Trail, reply.Whereabouts = proof.Block.Header.Height, proof.Trail, proof.Whereabouts
		} else if !reply.OlderPeers {
			return
		}
		pr.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Standing: reply})
	}}, adoptedFor, adoptedAtOnce)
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
	if m.OlderPeers {
		// On rules that take nonces a quorum has upgraded, so this validator lies or is unlucky.
		if !h.Parent.TakesNonces() {
			refuse(b.requests, ErrOlderPeers)
		}
		return
	}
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
		pr.helpful = from
		pr.prove(b, proof)
	}
}
