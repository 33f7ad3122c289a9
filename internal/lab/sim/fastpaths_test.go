package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/p2p/wire"
)

// The engine stays correct without any one of its fast paths, so only these tests would notice the loss
// of one. planted_test.go switches each off, to show that they do.

// newSteadyScript returns a provider whose clocks agree, and which has learnt how quick its blocks are.
func newSteadyScript(t *testing.T, p plan) (script, *chronicle) {
	t.Parallel()
	p.skew, p.snapshotStep = time.Millisecond, 1000
	s := newScript(t, p)
	s.grow(s.provider(), 10)
	s.pass(200 * time.Millisecond)
	return s, s.provider()
}

// total adds up one count of a ledger's nodes.
func (c *chronicle) total(count func(*trace.Work) *atomic.Uint64) (total int) {
	for _, n := range c.nodes {
		total += int(count(&n.process.meter.work).Load())
	}
	return total
}

const largeBytes = 4000

func (s script) large(c *chronicle, count int) (orders []*order) {
	for range count {
		orders = append(orders, s.padded(c, pick(s.rng, users...), largeBytes))
	}
	return orders
}

func (s script) awaitSaved(c *chronicle, count int) {
	s.await("all are saved", func() bool { return len(c.savedAt) == count })
	s.pass(300 * time.Millisecond)
}

func (s script) comingLeader(c *chronicle) *node {
	p := c.nodes[0].process
	name := p.engine.Head().NextSigners.Members()[p.schedule().Leader(0)].Name
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.validator.name == name })]
}

func TestFastPathABlockIsCheckedAndRunOnceAndBeforeItsProposal(t *testing.T) {
	s, c := newSteadyScript(t, calmPlan(7, 0))
	orders := s.large(c, 40)
	require.True(t, except(c.nodes, s.comingLeader(c))[0].take(orders...))
	s.nextVote(c, chain.KindProposal)
	once := len(orders) * len(c.nodes)
	checked := func(w *trace.Work) *atomic.Uint64 { return &w.TxSignatures }
	run := func(w *trace.Work) *atomic.Uint64 { return &w.TxsRun }
	require.Equal(t, once, c.total(checked), "checked by the time of the proposal")
	require.Equal(t, once, c.total(run), "run by the time of the proposal")

	s.awaitSaved(c, len(orders))
	require.Equal(t, once, c.total(checked))
	require.Equal(t, once, c.total(run))
	require.Zero(t, c.total(func(w *trace.Work) *atomic.Uint64 { return &w.LateTxs }))
	require.Zero(t, c.total(func(w *trace.Work) *atomic.Uint64 { return &w.Pulls }))
	require.Positive(t, c.total(func(w *trace.Work) *atomic.Uint64 { return &w.Shards }))
	require.Equal(t, len(orders), c.total(func(w *trace.Work) *atomic.Uint64 { return &w.TxsForwarded }))
}

// backlog gives every node so many transactions, and returns how many that makes. They come as if accepted
// already, since a quiet ledger's doors would let so much in only over several blocks.
func (s script) backlog(c *chronicle, each int) (count int) {
	for _, n := range c.nodes {
		p, orders := n.process, s.large(c, each)
		batch := p.engine.Recheck(rawOf(orders))
		p.call(func() { p.admit(orders, batch) })
		for _, admission := range batch.Admissions {
			require.Nil(s.t, admission.Err)
		}
	}
	return each * len(c.nodes)
}

func TestFastPathAfterAFullBlockABacklogBuriesNoLeader(t *testing.T) {
	s, c := newSteadyScript(t, calmPlan(10, 0))
	forwarded := func(w *trace.Work) *atomic.Uint64 { return &w.TxsForwarded }
	count := s.backlog(c, 400)
	s.nextVote(c, chain.KindProposal)
	before := c.total(forwarded)
	s.grow(c, 1)
	s.pass(700 * time.Millisecond)
	offered := c.total(forwarded) - before
	s.grow(c, 1)
	require.LessOrEqual(t, offered, len(c.newest().txs), "the leader was sent more than its block took")
	s.awaitSaved(c, count)
	require.Less(t, c.total(forwarded), count*9/8, "much of the backlog was sent again")
}

func TestFastPathBlocksGrowOnlyStepByStep(t *testing.T) {
	s, c := newSteadyScript(t, calmPlan(4, 0))
	first, count := c.height()+1, s.backlog(c, 400)
	s.awaitSaved(c, count)
	require.Less(t, len(c.blocks[first].txs), count/3)
	require.Greater(t, len(c.blocks[first+1].txs), len(c.blocks[first].txs))
}

func TestFastPathADeadLeaderIsKnownBeforeItsBlockIsDue(t *testing.T) {
	s, c := newSteadyScript(t, calmPlan(7, 0))
	for _, b := range c.blocks[5:] {
		require.Zero(t, b.Certificate.Round, "an idle leader was taken for dead")
	}
	parent := c.newest()
	s.comingLeader(c).process.pause()
	s.grow(c, 1)
	require.Positive(t, c.newest().Certificate.Round)
	require.Less(t, c.newest().Header.Time.Since(parent.Header.Time), s.plan.settings.BlockInterval*21/20)
}

func TestFastPathALateLeaderLosesItsTurns(t *testing.T) {
	s, c := newSteadyScript(t, calmPlan(4, 0))
	late, first := c.nodes[0], c.height()+1
	// It gives every sign of life. Its proposal comes within the patience, and its opening just before that would seem withheld.
	var opened chain.Position
	defer s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
		delay := 100 * time.Millisecond
		switch {
		case from != late:
			return false
		case m.Part != nil && len(m.Part.Whole) > 0:
			opened, delay = m.Part.Position, 490*time.Millisecond
		case m.Proposal == nil && (m.Part == nil || m.Part.Position != opened):
			return false
		}
		s.after(delay, func() { from.process.endTo(to.process.id).carry(wire.Encode(m), bulkLane) })
		return true
	})()
	s.grow(c, 30)
	led := 0
	for _, b := range c.blocks[first:] {
		if b.Header.Leader == late.validator.name {
			led++
		}
	}
	require.Positive(t, led, "it is not late enough to be skipped")
	require.LessOrEqual(t, led, 3, "a quarter of the turns are its own")
}

func TestFastPathTheLastPartCrossesTheWorldOnce(t *testing.T) {
	p := calmPlan(24, 0)
	wide := DefaultExam()
	wide.Validators = 24
	p.validators, p.distances, p.latency = wide.plan().validators, wide.plan().distances, 2*time.Millisecond
	s, c := newSteadyScript(t, p)
	near, far := 0, 0
	defer s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
		switch {
		case m.Shard == nil || !m.Shard.PassOn:
		case from.region() == to.region():
			near++
		default:
			far++
		}
		return false
	})()
	for range 6 {
		leader := s.comingLeader(c)
		// They come when the block is about to be opened.
		s.pass(c.newest().Header.Time.Add(p.settings.BlockInterval).Since(s.trueTime()).Std() - 150*time.Millisecond)
		require.True(t, leader.take(s.large(c, 6)...))
		s.grow(c, 1)
		s.pass(250 * time.Millisecond)
	}
	require.Greater(t, near, 4*far)
}

func TestFastPathABlockIsWrittenOnceAndMostlyBeforeItsProposal(t *testing.T) {
	p := calmPlan(7, 0)
	p.stageFrom, p.segmentBlocks = 0, 64
	s, c := newSteadyScript(t, p)
	before := map[*node]int64{}
	for _, n := range c.nodes {
		before[n] = n.disk.Used()
	}
	orders := s.large(c, 40)
	bytes := float64(len(orders) * largeBytes)
	require.True(t, except(c.nodes, s.comingLeader(c))[0].take(orders...))
	s.nextVote(c, chain.KindProposal)
	for _, n := range c.nodes {
		require.InEpsilon(t, bytes, n.disk.Used()-before[n], 0.1, "%v by the time of the proposal", n)
	}
	s.awaitSaved(c, len(orders))
	for _, n := range c.nodes {
		require.InEpsilon(t, bytes, n.disk.Used()-before[n], 0.1, "%v in all", n)
	}
}
