package servertest

import (
	"context"
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/prove"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

// AwaitCurrent implements server.Node.
func (n *Node) AwaitCurrent() bool { return n.Status().CaughtUp }

// A footing is where a ledger's validators stood at the last Edit. A call that its client has given up
// can outlast it, while the test changes the ledger, so calls read only this copy.
type footing struct {
	newest chain.CertifiedHeader
	set    *chain.Set
	at     chain.Position
	absent []string
}

// footingOf returns nil for a ledger without a block. On one that could make another, the validators stand
// where they did just before the newest, which proves Running.
func footingOf(l *ledgertest.Ledger, now chain.Time) *footing {
	head := l.Head()
	if head.Height == 0 {
		return nil
	}
	f := &footing{l.Last().CertifiedHeader, head.Signers, chain.Position{Height: head.Height}, slices.Clone(l.Absent)}
	if l.Stopped || l.Halted() || head.Retiring && now > head.RetireAt {
		f.set, f.at = head.NextSigners, chain.Position{Height: head.Height + 1}
	}
	return f
}

// ProveStanding implements server.Node. The validators who are not absent answer at once.
func (n *Node) ProveStanding(_ context.Context, nonce chain.Hash, _ time.Duration) (*light.Proof, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	head, f := n.head, n.footing
	switch {
	case n.conduct.Old:
		return nil, prove.ErrNoProof
	case n.conduct.CatchingUp || f == nil || head.Height != f.newest.Header.Height:
		return nil, engine.ErrCatchingUp
	}
	set, at := f.set, f.at
	proof := &light.Proof{Block: f.newest, Trail: chain.FoldOf([]chain.Hash{head.Hash, nonce}).Trail(1)}
	digest := chain.WhereaboutsDigest(head.Domain, proof.Trail.From(nonce), at, true)
	for _, member := range set.Members() {
		if !slices.Contains(f.absent, member.Name) {
			proof.Whereabouts = append(proof.Whereabouts,
				chain.Whereabouts{Key: member.Key, Position: at, Unlocked: true, Signature: ledgertest.KeyOf(member).Sign(digest)})
		}
	}
	if n.conduct.NoQuorum || !set.IsQuorum(light.PowerOf(proof.Whereabouts, set)) {
		return nil, errors.New("no quorum has answered")
	}
	return proof, nil
}
