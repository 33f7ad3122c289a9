package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
)

// untilLocked stops when two signers are locked on a block that their nodes have not saved.
func (c *cluster) untilLocked() (lock *chain.Certificate) {
	c.until(func() bool {
		locked := 0
		for _, m := range c.members {
			if own := m.signer.Status().Lock; own != nil && own.Height > m.Head().Height {
				lock, locked = own, locked+1
			}
		}
		return locked >= 2
	})
	return lock
}

func (c *cluster) loseVotedBlocks(losers []*member) {
	c.restartAll(func() {
		for _, m := range losers {
			require.NoError(c.t, m.disk.Remove("voted"))
		}
	})
}

func TestALedgerWhoseLockedBlockIsLostGoesOnOnceAQuorumAbandonsIt(t *testing.T) {
	for _, wasFinal := range []bool{false, true} {
		c := newCluster(t, 4)
		lock := c.untilLocked()
		commit := c.certify(chain.Statement{Kind: chain.KindCommit, Position: lock.Position, Block: lock.Block}, 0, 1, 2)
		c.loseVotedBlocks(c.members)
		showCommit := func(to []*member) {
			for _, m := range to {
				if wasFinal {
					require.NoError(t, m.hear(c.anyBut(m).index, &wire.Message{Certificate: commit}))
				}
			}
		}
		// The operators act one by one, while those who have not show the lock to those who have.
		for _, operator := range c.members[:3] {
			showCommit(c.members)
			c.pass(20 * time.Second)
			require.Less(t, c.members[0].Head().Height, lock.Height)
			require.True(t, slices.ContainsFunc(c.members, func(m *member) bool { return strings.Contains(m.Status().Problem, "validator abandon") }))
			c.restartAll(func() {
				before := c.members[operator.index].signer.Status()
				require.Error(t, signer.Abandon(operator.disk, before.Position.Height-1))
				require.Error(t, signer.Abandon(operator.disk, before.Position.Height+2))
				require.NoError(t, signer.Abandon(operator.disk, lock.Height))
				after := must(c.openOn(operator.disk.Clone(), keyOf(operator.index))).signer.Status()
				require.Equal(t, []any{before.Position, before.Statements, false}, []any{after.Position, after.Statements, after.Lost})
			})
		}
		showCommit(c.members[:3])
		c.reach(lock.Height + 3)
	}
}

func TestAnAbandonedBlockIsStillSavedIfEnoughValidatorsHoldIt(t *testing.T) {
	c := newCluster(t, 4)
	lock := c.untilLocked()
	hasty := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.signer.Status().Lock.Height == lock.Height })
	c.loseVotedBlocks(hasty)
	c.restartAll(func() {
		for _, m := range hasty {
			require.NoError(t, signer.Abandon(m.disk, lock.Height))
		}
	})
	c.reach(lock.Height + 1)
	require.Equal(t, lock.Block, must(c.members[0].Blocks().Header(lock.Height)).Header.Hash())
}

func TestALostBlockIsNamedWhileAValidatorIsDown(t *testing.T) {
	c := newCluster(t, 4)
	lock := c.untilLocked()
	c.loseVotedBlocks(c.members)
	running, down := c.members[:3], c.members[3]
	for _, m := range running {
		c.unlink(m, down)
	}
	c.pass(time.Minute)
	require.True(t, slices.ContainsFunc(running, func(m *member) bool {
		problem := m.Status().Problem
		return strings.Contains(problem, fmt.Sprint("waits for block ", lock.Height)) && strings.Contains(problem, "down (v3)")
	}))
}

// A reader's cursor may already be past any place in the lost block.
func TestTheBlockThatReplacesAnAbandonedOneHasNoTransaction(t *testing.T) {
	for _, unawareLeads := range []bool{false, true} {
		c := newCluster(t, 4)
		lock := c.untilLocked()
		// One validator was never locked, and so abandons nothing.
		unaware := slices.IndexFunc(c.members, func(m *member) bool { return m.signer.Status().Lock.Height < lock.Height })
		round := uint32(1)
		for ; (c.leaderOf(round).index == unaware) != unawareLeads; round++ {
			require.Less(t, round, uint32(8))
		}
		c.loses = func(_ letter, m *wire.Message) bool {
			return m.Certificate != nil && m.Certificate.Statement == lock.Statement ||
				m.Vote != nil && m.Vote.Vote.Kind != chain.KindSkip && m.Vote.Vote.Height == lock.Height && m.Vote.Vote.Round < round
		}
		c.restartAll(func() {
			for _, m := range c.members {
				if require.NoError(t, m.disk.Remove("voted")); m.index != unaware {
					require.NoError(t, signer.Abandon(m.disk, lock.Height))
				}
			}
		})
		leader := c.leaderOf(round)
		c.until(leader.CaughtUp)
		for leader.Head().Height < lock.Height {
			leader.take(c.payments(1)...)
			c.pass(100 * time.Millisecond)
			require.Less(t, leader.Status().Round, uint32(8))
		}
		c.reach(lock.Height + 1)
		require.Zero(t, c.txsIn(lock.Height))
		require.NotZero(t, c.txsIn(lock.Height+1))
	}
}
