package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"harbor/chain"
	"harbor/internal/engine/standing"
	"harbor/light"
)

const glancePeriod = 100 * time.Millisecond

// glance stands for a reader that keeps asking every node for its status. Without one, a node whose blocks are late
// would not ask its peers whether it is current. In every other storm only relays ask, of the nodes that want packets.
func (w *world) glance() {
	readsAll := w.plan.costs != nil || w.plan.seed%2 == 0
	for _, n := range w.nodes {
		if p := n.process; n.isAwake() && (readsAll || p.engine.Turn()) && !p.engine.StaysCaughtUp(standing.ReadMargin) {
			p.call(func() { p.engine.AwaitCurrent(standing.Glance, func(bool) {}) })
		}
	}
}

// startInquiries has readers ask any node for its ledger's standing, until the storm ends.
func (w *world) startInquiries() {
	rng := rand.New(rand.NewPCG(w.plan.seed, 3))
	w.every(430*time.Millisecond, func() {
		if n := pick(rng, w.nodes...); w.now < w.calmAt && n.process != nil {
			var nonce chain.Hash
			binary.BigEndian.PutUint64(nonce[:], rng.Uint64())
			n.process.inquire(nonce)
		}
	})
}

// inquire holds a proof to the blocks that were decided when its nonce was drawn, even if no node had their certificates.
func (p *process) inquire(nonce chain.Hash) {
	w, c := p.world, p.ledger
	decided := c.height()
	if _, isDecided := c.ballots.decided[decided+1]; isDecided {
		decided++
	}
	judge := func(proof *light.Proof, err error) {
		if err != nil {
			w.reach("standing unknown")
			return
		}
		b := c.blocks[proof.Block.Header.Height]
		question := light.Question{Ledger: c.genesis.Ledger, Nonce: nonce, Checkpoint: light.Checkpoint{Network: c.genesis.Network, Set: b.signers}}
		switch proven, err := light.Decide(question, proof, b.signers, b.next); {
		case err != nil:
			w.violate(promiseStanding, "%v gives a proof that a client refuses: %v", p, err)
		case proven.Height < decided || proven.Height == decided && proven.State == light.Running:
			w.violate(promiseStanding, "%v proves %v %s at block %d, though block %d was decided before the nonce", p, c, proven.State, proven.Height, decided)
		default:
			w.reach("standing proven " + string(proven.State))
		}
	}
	p.call(func() { p.engine.ProveStanding(nonce, 10*time.Second, judge) })
}
