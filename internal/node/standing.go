package node

import (
	"context"
	"time"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/prove"
	"harbor/internal/engine/standing"
	"harbor/light"
)

func (s service) ProveStanding(ctx context.Context, nonce chain.Hash, wait time.Duration) (*light.Proof, error) {
	type outcome struct {
		proof *light.Proof
		err   error
	}
	ended := make(chan outcome, 1)
	var request *prove.Request
	s.with(func(e *engine.Engine) {
		request = e.ProveStanding(nonce, wait, func(proof *light.Proof, err error) { ended <- outcome{proof, err} })
	})
	select {
	case o := <-ended:
		return o.proof, o.err
	case <-ctx.Done():
		s.with(func(*engine.Engine) { request.Cancel() })
		return nil, ctx.Err()
	case <-s.done:
		return nil, engine.ErrCatchingUp
	}
}

func (s service) AwaitCurrent() bool { return s.awaitReadable(standing.Read) }

// awaitReadable asks no peer on a retired ledger, which is read without their word.
func (n *Node) awaitReadable(need standing.Need) bool {
	if n.isRetired() {
		return n.isReadable()
	}
	return n.awaitCurrent(need)
}

// awaitCurrent has the engine ask its peers, if its proof that it is current has run out. The wait goes on if the
// caller leaves, so that the API's limit on calls also bounds the engine's readers.
func (n *Node) awaitCurrent(need standing.Need) bool {
	return n.awaitPeers(need)
}

func (n *Node) awaitPeers(need standing.Need) bool {
	if n.engine.StaysCaughtUp(standing.ReadMargin) {
		return true
	}
	ended := make(chan bool, 1)
	n.with(func(e *engine.Engine) { e.AwaitCurrent(need, func(isCurrent bool) { ended <- isCurrent }) })
	select {
	case isCurrent := <-ended:
		return isCurrent
	case <-n.done:
		return false
	}
}
