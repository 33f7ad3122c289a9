package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

// A script is a world whose faults a test dictates. Every checker runs all the same.
type script struct {
	*world
	t *testing.T
}

// newScript returns a network in which every ledger has made a few blocks.
func newScript(t *testing.T, p plan) script {
	var trace strings.Builder
	s := script{newWorld(p, &trace), t}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(trace.String())
		}
	})
	for _, c := range s.ledgers {
		s.grow(c, 3)
	}
	return s
}

func (s script) noViolation() {
	s.t.Helper()
	if s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func (s script) await(what string, done func() bool) {
	s.t.Helper()
	happened := s.runUntil(10*time.Minute, done)
	s.noViolation()
	require.True(s.t, happened, "waiting until %s", what)
}

func (s script) pass(span time.Duration) {
	s.t.Helper()
	s.runFor(span)
	s.noViolation()
}

func (s script) grow(c *chronicle, blocks uint64) {
	s.t.Helper()
	goal := c.height() + blocks
	s.await(c.String()+" makes blocks", func() bool { return c.height() >= goal })
}

// recovers demands all that a random run does at its end.
func (s script) recovers() {
	s.t.Helper()
	s.calmAt = s.now
	s.demandRecovery()
	s.noViolation()
}

// nextVote runs until a vote of some kind has just left a node of a ledger.
func (s script) nextVote(c *chronicle, kind chain.Kind) (voter *node, vote chain.Vote) {
	s.t.Helper()
	height := c.height() + 1
	defer s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		if voter == nil && from.ledger == c && castsVote(m, kind) && votesIn(m)[0].Height >= height {
			voter, vote = from, votesIn(m)[0]
		}
		return false
	})()
	s.await("a "+kind.String()+" is sent", func() bool { return voter != nil })
	return voter, vote
}

// lose drops every vote and certificate of some kinds.
func (s script) lose(kinds ...chain.Kind) (stop func()) {
	return s.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool {
		return slices.ContainsFunc(kinds, func(kind chain.Kind) bool { return castsVote(m, kind) || certifies(m, kind) })
	})
}

// reserve lets the votes and certificates of one kind reach one node alone.
func (s script) reserve(kind chain.Kind, only *node) (stop func()) {
	return s.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		return to != only && (castsVote(m, kind) || certifies(m, kind))
	})
}

func (s script) isolate(nodes ...*node) (stop func()) {
	return s.mesh.cuts.add(func(from, to *node) bool { return slices.Contains(nodes, from) != slices.Contains(nodes, to) })
}

func (s script) awaitRound(round uint32, nodes ...*node) {
	s.t.Helper()
	s.await("the round is reached", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.process.engine.Status().Round < round })
	})
}

func (s script) awaitLevel(n *node) {
	s.t.Helper()
	since := s.now
	s.await(n.name+" is back", func() bool { return n.process != nil && n.process.lags(since) == nil })
}

// restartFrom gives a node another disk, within the fault budget.
func (s script) restartFrom(n *node, disk *memdisk.Disk) {
	s.t.Helper()
	require.True(s.t, n.loseData(disk), "the script takes a third of the power's data")
	n.start()
}

func (s script) payThrough(n *node) *order {
	s.t.Helper()
	o := s.sign(n.ledger, users[0], "", chain.Minute, s.pay())
	require.True(s.t, n.take(o))
	return o
}

func except(nodes []*node, left ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(left, n) })
}

func backUp(nodes []*node) map[*node]*memdisk.Disk {
	backups := map[*node]*memdisk.Disk{}
	for _, n := range nodes {
		backups[n] = n.disk.Clone()
	}
	return backups
}

// withCheat makes the last validator an adversary.
func withCheat(p plan, adversary string) plan {
	p.validators[len(p.validators)-1].adversary = adversary
	return p
}
