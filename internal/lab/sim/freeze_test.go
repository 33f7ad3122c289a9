package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// widePlan has validators far enough apart for votes to go to collectors.
func widePlan(validators int) plan {
	p := calmPlan(validators, 0)
	p.latency = 130 * time.Millisecond
	return p
}

// nextProposal runs until a leader has sent the whole of a proposal.
func (s script) nextProposal(c *chronicle) (leader *node) {
	s.t.Helper()
	defer s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		if from.ledger == c && m.Proposal != nil {
			leader = from
		}
		return false
	})()
	s.await("a block is proposed", func() bool { return leader != nil })
	return leader
}

func TestCollectorsFinishTheRoundOfALeaderThatFreezesAfterProposing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		p := widePlan(10)
		p.seed = seed
		s := newScript(t, p)
		c := s.provider()
		leader := s.nextProposal(c)
		others := except(c.nodes, leader)
		frozen := []*node{others[0], others[1], leader}
		for _, n := range frozen {
			n.process.pause()
		}
		height, since := c.height()+1, s.now
		for _, n := range except(c.nodes, frozen...) {
			s.await("the block is final", func() bool { return n.process.engine.Head().Height >= height })
		}
		require.Zero(t, c.blocks[height].Certificate.Round, "seed %d", seed)
		require.Less(t, s.now-since, 1500*time.Millisecond, "seed %d", seed)
	}
}

func TestNoGapPassesThreeAndAHalfSecondsWhenThreeTenthsFreeze(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		p := widePlan(10)
		p.seed = seed
		s := newScript(t, p)
		c := s.provider()
		s.pass(s.upTo(4 * time.Second))
		for _, i := range s.rng.Perm(len(c.nodes))[:3] {
			c.nodes[i].process.pause()
		}
		for range 6 {
			s.grow(c, 1)
			gap := c.blocks[c.height()].Header.Time.Since(c.blocks[c.height()-1].Header.Time)
			require.Less(t, gap, 3500*chain.Millisecond, "seed %d", seed)
		}
	}
}

func TestALeaderThatDiesBetweenItsProposalAndItsShardsIsSoonSkipped(t *testing.T) {
	t.Parallel()
	s := newScript(t, widePlan(10))
	c := s.provider()
	s.grow(c, 1)
	stop := s.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool { return m.Shard != nil })
	leader := s.nextProposal(c)
	since := s.now
	s.pass(s.plan.latency * 3 / 2)
	leader.kill()
	stop()
	s.grow(c, 1)
	require.Less(t, s.now-since, 1500*time.Millisecond)
}
