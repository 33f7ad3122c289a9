package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

// These are the orders of events that random search seldom finds.

func TestARollbackBetweenAVoteAndTheEndOfItsHeightSignsNothingTwice(t *testing.T) {
	t.Parallel()
	for _, kind := range []chain.Kind{chain.KindProposal, chain.KindPrepare, chain.KindCommit} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newScript(t, calmPlan(4, 0))
			c := s.provider()
			s.pass(100 * time.Millisecond)
			backups := backUp(c.nodes)
			voter, vote := s.nextVote(c, kind)
			// With no lock to tell it better, a leader that forgot its proposal would make another.
			stop := s.lose(chain.KindPrepare, chain.KindCommit)
			s.restartFrom(voter, backups[voter])
			s.await("it is back at the height of its vote", func() bool { return voter.process.engine.CaughtUp() })
			require.Equal(t, vote.Height-1, c.height())
			require.False(t, voter.process.engine.Status().Signing, "it may have signed in this round")
			s.awaitRound(3, c.nodes...)
			require.True(t, voter.process.engine.Status().Signing, "rule R1 holds by now")
			stop()
			s.recovers()
		})
	}
}

func TestABlockThatIsFinalAtOneNodeAloneWinsRoundsLater(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	leader, proposal := s.nextVote(c, chain.KindProposal)
	hide := s.reserve(chain.KindCommit, leader)
	s.grow(c, 1)
	others := except(c.nodes, leader)
	require.Equal(t, proposal.Height-1, others[0].saved)

	// The others lose their memory too, so only the locks on their disks can keep them to that block.
	leader.cutPower()
	for _, n := range others {
		n.cutPower()
		n.start()
	}
	s.awaitRound(4, others...)
	hide()
	s.grow(c, 1)
	header := must(others[0].process.engine.Blocks().Header(proposal.Height))
	require.Equal(t, proposal.Block, header.Certificate.Block)
	require.GreaterOrEqual(t, header.Certificate.Round, uint32(4))
	leader.start()
	s.recovers()
}

func TestAnOldPrepareCertificateRevealedLateUnseatsNoNewerLock(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	leader, first := s.nextVote(c, chain.KindProposal)
	var hidden *wire.Message
	hide := s.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		if m.Certificate != nil && m.Certificate.Kind == chain.KindPrepare {
			hidden = m
		}
		return hidden != nil || to != leader && castsVote(m, chain.KindPrepare)
	})
	s.await("the leader alone is locked", func() bool { return hidden != nil })
	hide()
	leader.kill()

	others, forget := except(c.nodes, leader), s.lose(chain.KindPrepare)
	s.awaitRound(1, others...)
	forget()
	_, second := s.nextVote(c, chain.KindCommit)
	stop := s.lose(chain.KindCommit)
	require.NotEqual(t, first.Block, second.Block)
	s.awaitRound(second.Round+1, others...)
	for _, n := range others {
		for _, e := range n.process.ends {
			e.post(hidden)
		}
	}
	leader.start()
	s.awaitRound(second.Round+3, c.nodes...)
	stop()
	s.recovers()
	require.Equal(t, second.Block, c.blocks[first.Height].hash())
}

func TestALockThatComesAfterTheSkipGoesToTheNextLeader(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	leader, first := s.nextVote(c, chain.KindProposal)
	var hidden *wire.Message
	hide := s.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		if certifies(m, chain.KindPrepare) {
			hidden = m
			return true
		}
		// Whoever has asked where others stand is sent every certificate anyway.
		return m.Status != nil || to != leader && castsVote(m, chain.KindPrepare)
	})
	s.await("the leader alone is locked", func() bool { return hidden != nil })
	leader.kill()
	next, second := s.nextVote(c, chain.KindProposal)
	require.Equal(t, first.Round+1, second.Round)
	hide()

	// Otherwise a lock travels only with its holder's next skip, to the leader of the round after.
	require.NotSame(t, next.validator, c.newest().nextLeader(second.Round+1))
	copies := map[string]int{}
	stop := s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
		if certifies(m, chain.KindPrepare) && m != hidden && to == next {
			copies[from.name]++
		}
		return m.Status != nil || m.Proposal != nil || castsVote(m, chain.KindSkip)
	})
	for _, e := range next.process.ends {
		e.post(hidden)
	}
	s.await("the lock is passed on", func() bool { return len(copies) > 1 })
	s.pass(100 * time.Millisecond)
	require.Equal(t, []int{1, 1}, slices.Collect(maps.Values(copies)))
	stop()
	leader.start()
	s.recovers()
}

func TestACrashBetweenASkipCertificateAndItsFlushLosesNoRound(t *testing.T) {
	t.Parallel()
	for survivors := range 3 {
		t.Run(fmt.Sprint(survivors, " stay up"), func(t *testing.T) {
			s := newScript(t, calmPlan(4, 0))
			c, stop := s.provider(), s.lose(chain.KindPrepare)
			s.awaitRound(1, c.nodes...)
			// Each loses power at the moment that it has entered round 2, with that still in memory alone.
			crashing := slices.Clone(c.nodes[survivors:])
			s.await("all have crashed", func() bool {
				crashing = slices.DeleteFunc(crashing, func(n *node) bool {
					entered := n.process.engine.Status().Round >= 2
					if entered {
						n.cutPower()
						s.after(300*time.Millisecond, n.start)
					}
					return entered
				})
				return len(crashing) == 0
			})
			stop()
			s.recovers()
		})
	}
}

func TestOverlappingLossesOfDisksSignNothingTwice(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(7, 0))
	c := s.provider()
	leader, proposal := s.nextVote(c, chain.KindProposal)
	stop := s.lose(chain.KindPrepare)
	other := except(c.nodes, leader)[0]
	s.pass(200 * time.Millisecond)

	// At first the two hear only each other, and each says that nothing has ever happened.
	rejoin := s.isolate(leader, other)
	s.restartFrom(leader, memdisk.New())
	s.restartFrom(other, memdisk.New())
	s.pass(300 * time.Millisecond)
	require.Equal(t, 1, leader.process.engine.Status().Peers)
	rejoin()
	s.await("the leader is back", func() bool { return leader.process.engine.CaughtUp() })
	require.Equal(t, proposal.Height-1, leader.saved)
	require.False(t, leader.process.engine.Status().Signing)
	s.awaitRound(3, c.nodes...)
	stop()
	s.recovers()
}

func TestAnOldSetThatHasWipedItsDisksVouchesForNothingNew(t *testing.T) {
	t.Parallel()
	p := calmPlan(8, 0)
	p.settings.MaxValidators = 4
	s := newScript(t, p)
	c := s.provider()
	old, current := c.nodes[:4], c.nodes[4:]
	for _, n := range current {
		require.True(t, n.take(s.sign(c, users[0], "", chain.Minute, provider.Delegate.With(provider.StakeChange{Validator: n.validator.name, Amount: 1}))))
	}
	s.grow(c, 6)
	s.pass(100 * time.Millisecond)
	leader, proposal := s.nextVote(c, chain.KindProposal)
	stop := s.lose(chain.KindCommit)
	require.Contains(t, current, leader)

	// The old members' duty is over, so they count toward no third. Each tells the leader, who has lost
	// its disk too, that it stands at the very first position.
	apart := s.mesh.cuts.add(func(from, to *node) bool { return from != leader && to != leader && slices.Contains(old, to) })
	for _, n := range old {
		n.cutPower()
		n.disk, n.saved = memdisk.New(), 0
		n.start()
	}
	rejoin := s.isolate(append(slices.Clone(old), leader)...)
	leader.seeds = []string{except(current, leader)[0].address}
	s.restartFrom(leader, memdisk.New())
	// They can make it think that it has caught up, which only a client's own last height would reveal.
	leader.process.answers = true
	s.pass(500 * time.Millisecond)
	require.Equal(t, len(old), leader.process.engine.Status().Peers)
	rejoin()
	s.await("the leader is back", func() bool { return leader.saved == proposal.Height-1 })
	s.await("it may sign", func() bool { return leader.process.engine.Status().Signing })
	require.GreaterOrEqual(t, leader.process.engine.Status().Round, uint32(2), "only rule R1, by the present set, can clear it")
	apart()
	stop()
	s.recovers()
}

func TestRoundsDoNotRaceWhileNobodyMaySign(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 0)
	p.latency = time.Millisecond
	s := newScript(t, p)
	// With one node down, the liar's skips complete each certificate, and its answers no quorum for rule R1.
	s.validators[3].cheat = func(_ *end, m *wire.Message) bool { return m.Status != nil || m.Answer != nil }
	for _, n := range s.nodes {
		n.kill()
	}
	for _, n := range s.nodes[1:] {
		n.start()
	}
	s.pass(10 * time.Second)
	round := s.nodes[1].process.engine.Status().Round
	require.Greater(t, round, uint32(8))
	require.Less(t, round, uint32(40), "each round costs a flush, and lengthens the timeouts to come")
	s.nodes[0].start()
	s.recovers()
}

func TestSyncAndConsensusOverlapOnAValidator(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c, slow := s.provider(), s.nodes[0]
	// Answers to its requests come late and twice, when it has gone on to vote at those heights.
	var fetched int
	stop := s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
		if to == slow && m.Block != nil && slow.process != nil {
			fetched++
			e, raw := from.process.endTo(slow.process.id), wire.Encode(m)
			s.after(s.upTo(2*time.Second), func() { e.carry(raw, urgentLane) })
		}
		return false
	})
	for lag := range uint64(4) {
		slow.kill()
		s.grow(c, lag+1)
		s.pass(s.upTo(time.Second))
		slow.start()
		s.awaitLevel(slow)
	}
	require.Positive(t, fetched)
	stop()
	s.recovers()
}

func TestTwinsOnBothSidesOfAPartitionMakeNoForkAndOneSlash(t *testing.T) {
	t.Parallel()
	s := newScript(t, withCheat(calmPlan(4, 1), twins))
	s.await("a conflicting pair is seen", func() bool { return s.counts.Reached["penalty for "+provider.OffenceDoubleSign] > 0 })
	s.recovers()
	slashes := 0
	for _, b := range s.provider().blocks {
		slashes += int(b.sum(provider.EventSlash))
	}
	require.Equal(t, ownStake/20, slashes)
}

func TestAnOffenderThatReportsItselfOnAnOldStakePaysForItsLargest(t *testing.T) {
	t.Parallel()
	p := withCheat(calmPlan(4, 1), confessor)
	p.validators[3].ceiling = ownStake + 400
	s := newScript(t, p)
	c := s.provider()
	require.True(t, c.nodes[0].take(s.sign(c, users[0], "", chain.Minute, ledgertest.Delegate(s.validators[3].name, 400))))
	s.await("the graver offence is proven", func() bool { return s.counts.Reached["further offence"] > 0 })
	s.grow(c, provider.SlashDelay)
	require.EqualValues(t, (ownStake+400)/20, s.stake.Burned())
	s.recovers()
}

func TestANodeThatMeetsItsTwinStopsSigningAndSaysSo(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	original := s.nodes[0]
	twin := s.addNode(original.validator.name, original.validator, original.ledger)
	original.mayStop, twin.mayStop, twin.disk = true, true, original.disk.Clone()
	twin.start()
	s.grow(s.provider(), 12)
	for _, n := range slices.Repeat([]*node{original, twin}, 10) {
		s.grow(s.provider(), 1)
		status := n.process.engine.Status()
		require.False(t, status.Signing)
		require.Contains(t, status.Problem, "another process uses this validator's key")
		require.GreaterOrEqual(t, status.Height+1, s.provider().height(), "it still follows the ledger")
	}
	twin.kill()
	original.kill()
	original.start()
	s.awaitLevel(original)
}
