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

// ProveStanding implements server.Node. The validators who are not absent answer at once. On a ledger that could
// make a block, they answer as they would have just before the newest, which proves Running.
func (n *Node) ProveStanding(_ context.Context, nonce chain.Hash, _ time.Duration) (*light.Proof, error) {
	n.network.mu.Lock()
	defer n.network.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	head := n.head
	switch {
	case n.conduct.Old:
		return nil, prove.ErrOlderPeers
	case n.conduct.CatchingUp || head.Height != n.ledger.Head().Height || head.Height == 0:
		return nil, engine.ErrCatchingUp
	}
	set, at := head.Signers, chain.Position{Height: head.Height}
	if n.ledger.Stopped || n.ledger.Halted() || head.Retiring && n.network.ledgers.Now > head.RetireAt {
		set, at = head.NextSigners, chain.Position{Height: head.Height + 1}
	}
	proof := &light.Proof{Block: n.ledger.Last().CertifiedHeader, Trail: chain.FoldOf([]chain.Hash{head.Hash, nonce}).Trail(1)}
	digest := chain.WhereaboutsDigest(head.Domain, proof.Trail.From(nonce), at, true)
	for _, member := range set.Members() {
		if !slices.Contains(n.ledger.Absent, member.Name) {
			proof.Whereabouts = append(proof.Whereabouts,
				chain.Whereabouts{Key: member.Key, Position: at, Unlocked: true, Signature: ledgertest.KeyOf(member).Sign(digest)})
		}
	}
	if n.conduct.NoQuorum || !set.IsQuorum(light.PowerOf(proof.Whereabouts, set)) {
		return nil, errors.New("no quorum has answered")
	}
	return proof, nil
}
