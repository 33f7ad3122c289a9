package engine_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// newClusterThatDelegates returns four members whose next block delegates to the last, or only pays if the amount is 0.
func newClusterThatDelegates(t *testing.T, amount uint64) *cluster {
	c := newCluster(t, 4)
	c.members[3].takeDelegation(amount)
	return c
}

func (m *member) takeDelegation(amount uint64) {
	m.take(m.cluster.payment(func(body *chain.TxBody) {
		if amount > 0 {
			body.Operations = []chain.Operation{provider.Delegate.With(provider.StakeChange{Validator: ledgertest.Validator(m.index), Amount: amount})}
		}
	}))
}

// cutAfterCommit has the first two of four members commit a block that delegates to the last, and hear no more from the
// other two. It returns once that block is final.
func cutAfterCommit(t *testing.T, amount uint64) (c *cluster, left []*member) {
	c = newClusterThatDelegates(t, amount)
	committed := false
	c.loses = func(l letter, m *wire.Message) bool {
		isCommit := m.Vote != nil && m.Vote.Vote.Kind == chain.KindCommit
		isFinal := m.Certificate != nil && m.Certificate.Kind == chain.KindCommit
		committed = committed || isCommit
		return l.to < 2 && (isCommit || isFinal || l.from >= 2 && committed && m.Certificate == nil)
	}
	c.until(func() bool { return c.members[3].Head().Height == 4 })
	require.EqualValues(t, 1, must(c.members[3].Blocks().Header(4)).Header.TxCount)
	c.loses = func(l letter, _ *wire.Message) bool { return l.to < 2 != (l.from < 2) }
	return c, c.members[:2]
}

func TestValidatorsThatHaveCommittedAHandoverVouchForNobody(t *testing.T) {
	c, left := cutAfterCommit(t, 100_000)
	requireRefusal := func() {
		for range 100 {
			c.pass(100 * time.Millisecond)
			for _, m := range left {
				require.False(t, m.CaughtUp(), "it answers from block %d of %d", m.Head().Height, c.members[3].Head().Height)
			}
		}
	}
	c.pass(7 * time.Second)
	require.Greater(t, c.members[3].Head().Height, uint64(7))
	requireRefusal()
	c.unlink(left[0], left[1])
	c.link(left[0], left[1])
	requireRefusal()

	c.loses = nil
	c.until(func() bool { return left[0].CaughtUp() && left[1].CaughtUp() })
}

func TestALockThatKeepsTheSetLeavesAStalledLedgerReadable(t *testing.T) {
	c, left := cutAfterCommit(t, 0)
	c.pass(10 * time.Second)
	c.unlink(left[0], left[1])
	c.link(left[0], left[1])
	for range 100 {
		c.pass(100 * time.Millisecond)
		require.True(t, left[0].CaughtUp())
	}
	require.EqualValues(t, 3, left[0].Head().Height)
}

func TestHalfOfBothSetsKeepsALedgerReadableThatStallsAsStakeMoves(t *testing.T) {
	c, left := cutAfterCommit(t, 1)
	c.pass(10 * time.Second)
	head := c.members[3].Head()
	require.NotEqual(t, head.Signers.Hash(), head.NextSigners.Hash())
	require.EqualValues(t, 4, head.Height, "no later block can be made without them")
	knownbug.Expect(t, "stall-amid-stake-move-unreadable", func(t require.TestingT) { require.True(t, left[0].CaughtUp()) })
}

func TestANodeWithoutASeatThatStartsBehindACutServes(t *testing.T) {
	c := newCluster(t, 4)
	m := c.start(ledgertest.SigningKey("standby"))
	c.link(m, c.members[0])
	c.until(m.CaughtUp)
	require.InDelta(t, c.members[0].Head().Height, m.Head().Height, 1)

	c.unlink(m, c.members[0])
	c.pass(7 * time.Second)
	require.False(t, m.CaughtUp())
}

func TestValidatorsThatReplayTheirLogsStillOwnUpToAHandover(t *testing.T) {
	c, left := cutAfterCommit(t, 100_000)
	follower := c.start()
	c.loses = func(l letter, _ *wire.Message) bool { return l.to/2 == 1 != (l.from/2 == 1) }
	for _, m := range left {
		c.link(follower, m)
	}
	c.pass(7 * time.Second)
	require.EqualValues(t, 3, follower.Head().Height)
	require.False(t, follower.CaughtUp())

	for i, m := range left {
		c.unlink(follower, m)
		restarted := c.startOn(m.disk.Clone(), keyOf(i))
		require.Less(t, restarted.Head().Height, follower.Head().Height, "it has blocks to replay")
		c.link(follower, restarted)
	}
	for range 100 {
		c.pass(100 * time.Millisecond)
		require.False(t, follower.CaughtUp(), "it answers from block 3 of %d", c.members[3].Head().Height)
	}
}

func TestAWipedValidatorMayHaveCommittedAHandover(t *testing.T) {
	c := newCluster(t, 4)
	leader := c.comingLeader()
	heir := c.anyBut(leader)
	heir.takeDelegation(100_000)
	dark := c.anyBut(leader, heir)
	third := c.anyBut(leader, heir, dark)
	// Only the leader locks and commits before it is wiped.
	var lock *chain.Certificate
	c.loses = func(_ letter, m *wire.Message) bool {
		lock = cmp.Or(lock, m.Certificate)
		return m.Certificate != nil
	}
	c.until(func() bool { return lock != nil })
	c.isolate(leader)
	wiped, _ := c.startWiped(keyOf(leader.index), dark, third, heir)
	c.loses = nil
	c.until(wiped.CaughtUp)

	// Its lock and its commit reach two others late, and beyond a cut.
	isLeft := func(index int) bool { return index == wiped.index || index == dark.index }
	c.loses = func(l letter, _ *wire.Message) bool { return isLeft(l.from) != isLeft(l.to) }
	commit := lock.Statement
	commit.Kind = chain.KindCommit
	for _, certificate := range []*chain.Certificate{lock, c.certify(commit, leader.index, heir.index, third.index)} {
		require.NoError(t, heir.hear(third.index, &wire.Message{Certificate: certificate}))
		require.NoError(t, third.hear(heir.index, &wire.Message{Certificate: certificate}))
	}
	c.pass(7 * time.Second)
	require.Greater(t, heir.Head().Height, uint64(7))
	for range 100 {
		c.pass(100 * time.Millisecond)
		require.False(t, wiped.CaughtUp(), "it answers from block %d of %d", wiped.Head().Height, heir.Head().Height)
	}
}

func TestAThirdWithItsDataKeepsWipedNodesReadable(t *testing.T) {
	c := newCluster(t, 3)
	c.loses = func(_ letter, m *wire.Message) bool { return m.Vote != nil }
	c.isolate(c.members[0])
	c.isolate(c.members[1])
	first, _ := c.startWiped(keyOf(0), c.members[2])
	second, recovered := c.startWiped(keyOf(1), c.members[2], first)
	c.pass(15 * time.Second)
	require.False(t, recovered())
	require.True(t, first.CaughtUp() && second.CaughtUp())
}
