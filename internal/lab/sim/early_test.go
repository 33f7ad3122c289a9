package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

func earlyPlan(seed uint64) plan {
	p := quickPlan(4)
	p.seed, p.latency = seed, 150*time.Millisecond
	return p
}

// nextEarlyVote runs until one has just left a node, whose parent is not final yet.
func (s script) nextEarlyVote(n *node) (early *wire.EarlyVote) {
	s.t.Helper()
	defer s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		if from == n && m.EarlyVote != nil && m.EarlyVote.Vote.Height > n.ledger.height()+1 {
			early = m.EarlyVote
		}
		return false
	})()
	s.runUntil(20*time.Second, func() bool { return early != nil })
	s.noViolation()
	require.NotNil(s.t, early, "no early vote is sent")
	return early
}

func TestAQuickLedgersVotesOnADeadParentAreVoid(t *testing.T) {
	t.Parallel()
	s, c, stop := newBusyScript(t, earlyPlan(0))
	for range 8 {
		s.turns(c, 2)
		doomed := chain.Position{Height: c.height() + 4}
		heal := s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
			return from.ledger == c && (m.EarlyVote != nil && m.EarlyVote.Vote.Position == doomed || castsVote(m, chain.KindPrepare) && m.Vote.Vote.Position == doomed)
		})
		s.grow(c, 6)
		heal()
	}
	stop()
	s.recovers()
	require.Positive(t, s.counts.Reached[deadParent])
	for _, n := range c.nodes {
		require.Empty(t, n.process.engine.Evidence())
	}
}

func TestAQuickLedgerSlashesTwoEarlyVotesOnOneParent(t *testing.T) {
	t.Parallel()
	s, c, stop := newBusyScript(t, withCheat(earlyPlan(0), mute))
	cheat := s.validators[3]
	cheat.cheat = func(e *end, m *wire.Message) bool {
		if m.EarlyVote != nil {
			second := *m.EarlyVote
			second.Vote.Block[0]++
			second.Vote = chain.SignVote(second.Vote.DomainOn(c.genesis.Domain, second.Parent), cheat.keys[0], int(second.Vote.Signer), second.Vote.Statement)
			e.post(&wire.Message{EarlyVote: &second})
		}
		return false
	}
	// The checkers hold the penalty to its exact amount.
	s.await("the cheat has lost its seat", func() bool {
		_, seated := c.newest().next.ByName(cheat.name)
		return !seated
	})
	found := 0
	for _, n := range c.nodes[:3] {
		found += len(n.process.engine.Evidence())
	}
	require.Positive(t, found)
	stop()
	s.recovers()
}

// The validator comes back while its peers are as far behind its early vote as they can be. Whatever its disk, it must sign
// nothing else there, and that is certain only if it signs nothing there that it has forgotten.
func TestAQuickLedgersValidatorNeverSignsOverAForgottenEarlyVote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s, c, stop := newBusyScript(t, earlyPlan(seed))
		n, disk := c.nodes[0], memdisk.New()
		if seed%2 == 1 {
			disk = n.disk.Clone()
		}
		var early *wire.EarlyVote
		var heal func()
		for tries := 0; early == nil; tries++ {
			require.Less(t, tries, 30)
			hidden := s.nextEarlyVote(n).Vote.Height
			heal = s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
				if from == n && m.EarlyVote != nil && m.EarlyVote.Vote.Height == hidden+2 {
					early = m.EarlyVote
				}
				ends := castsVote(m, chain.KindCommit) && m.Vote.Vote.Height == hidden || certifies(m, chain.KindCommit) && certificateIn(m).Height == hidden
				return to != n && to.ledger == c && (ends || m.Block != nil)
			})
			if s.runUntil(700*time.Millisecond, func() bool { return early != nil }); early == nil {
				heal()
				s.turns(c, 2)
			}
		}
		s.restartFrom(n, disk)
		s.pass(time.Second)
		heal()
		// The others wait at that height for the validator to get there.
		hold := s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
			prepares := m.EarlyVote != nil && m.EarlyVote.Vote.Position == early.Vote.Position || castsVote(m, chain.KindPrepare) && m.Vote.Vote.Position == early.Vote.Position
			if prepares && from == n {
				t.Errorf("seed %d: it has prepared at %v again", seed, early.Vote.Position)
			}
			return prepares && from.ledger == c
		})
		s.await("that height ends", func() bool { return c.height() >= early.Vote.Height })
		hold()
		stop()
		s.recovers()
	}
}

func TestAQuickLedgersEarlyVoteAndItsBlockOutlastAPowerCut(t *testing.T) {
	t.Parallel()
	s, c, stop := newBusyScript(t, earlyPlan(0))
	n := c.nodes[0]
	early := s.nextEarlyVote(n)
	for _, each := range c.nodes {
		each.cutPower()
	}
	folder, memory := n.disk.Clone(), must(n.openSigner(n.recordDisk().Clone())).Status().Memory
	require.Contains(t, memory.SignedOn(early.Vote.Position, early.Parent), early.Vote.Statement)
	shelf := must(voted.Open(folder, must(blockstore.Open(folder, s.plan.segments()))))
	shelf.Adopt(early.Vote.Height, early.Parent)
	require.Len(t, shelf.Blocks(early.Vote.Height), 1)
	require.Equal(t, early.Vote.Block, shelf.Blocks(early.Vote.Height)[0].Header.Hash())
	for _, each := range c.nodes {
		each.start()
	}
	s.nextEarlyVote(n)
	stop()
	s.recovers()
}

// Its peers finish the parent meanwhile, so the validator may be ready for the next early vote before this one is back.
func TestAnEarlyVoteThatIsSlowToFlushStillLeaves(t *testing.T) {
	t.Parallel()
	s, c, stop := newBusyScript(t, earlyPlan(0))
	n, sent := c.nodes[0], map[uint64]bool{}
	s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		if from == n && m.EarlyVote != nil {
			sent[m.EarlyVote.Vote.Height] = true
		} else if from == n && castsVote(m, chain.KindPrepare) {
			sent[m.Vote.Vote.Height] = true
		}
		return false
	})
	s.turns(c, 1)
	early := map[uint64]bool{}
	s.every(time.Millisecond, func() {
		if n.flushTakes = 0; s.chance(0.05) {
			n.flushTakes = 250 * time.Millisecond
		}
		for _, vote := range n.process.signer.Status().Early {
			if vote.Height > n.process.head+1 {
				early[vote.Height] = true
			}
		}
	})
	s.turns(c, 40)
	stop()
	s.recovers()
	require.NotEmpty(t, early)
	for height := range early {
		require.True(t, sent[height], "the prepare of height %d was signed and never sent", height)
	}
}

// Leaders count on early votes, so without them a distant one's blocks would queue.
func TestEarlyVotesGoOnInATurnThatHasANewSet(t *testing.T) {
	t.Parallel()
	p := earlyPlan(0)
	for i := range p.validators {
		p.validators[i].ceiling = 2 * ownStake
	}
	s, c, _ := newBusyScript(t, p)
	s.every(200*time.Millisecond, s.changeStake)
	underNewSets := 0
	for range 60 {
		s.nextEarlyVote(c.nodes[0])
		if newest := c.newest(); newest.isQuick() && newest.Header.Signers != newest.lastFull().Header.Signers {
			underNewSets++
		}
	}
	require.Greater(t, underNewSets, 5)
}
