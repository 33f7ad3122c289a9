package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// newFollower returns a node without a key, of whose four validators only the first is nearby.
func newFollower(t *testing.T) (*cluster, *member) {
	c := newCluster(t, 4)
	follower := c.start()
	follower.far = []int{1, 2, 3}
	for _, m := range c.members[:4] {
		c.link(m, follower)
	}
	c.reach(4)
	return c, follower
}

func TestAFollowerForwardsThroughANearbyValidator(t *testing.T) {
	c, follower := newFollower(t)
	counts := follower.countForwards()
	for height := uint64(5); height < 9; height++ {
		follower.take(c.payments(1)...)
		require.Equal(t, 1, c.txsIn(height))
	}
	require.Equal(t, map[int]int{0: 4}, counts)
}

func TestAFollowerGoesAroundANearbyValidatorThatDropsTransactions(t *testing.T) {
	c, follower := newFollower(t)
	c.loses = func(l letter, m *wire.Message) bool { return l.from == follower.index && l.to == 0 && m.Forward != nil }
	tx := c.payments(1)[0]
	follower.take(tx)
	c.reach(10)
	require.False(t, follower.Pending(tx.ID))
}

func TestABusyFollowerGoesAroundANearbyValidatorThatDropsEvidence(t *testing.T) {
	c, follower := newFollower(t)
	c.loses = func(l letter, m *wire.Message) bool {
		return l.from == follower.index && l.to == 0 && m.Forward != nil && m.Forward.Delivery != nil
	}
	// A transaction that is new at every block waits beside the evidence.
	keepBusy := func() {
		height := follower.Head().Height
		c.until(func() bool { return c.members[0].Head().Height > height })
		follower.take(c.payments(1)...)
		c.reach(height + 1)
	}
	keepBusy()
	require.NoError(t, follower.deliver(c.doubleSign(0)))
	for range 6 {
		keepBusy()
	}
	require.Equal(t, 3, follower.Head().NextSigners.Len(), "the offender still has its seat")
}

func TestTheLeaderAfterASkipHasWhatWasMeantForTheOneBefore(t *testing.T) {
	c := newCluster(t, 4)
	first, txs := c.comingLeader(), c.payments(500)
	c.loses = func(l letter, _ *wire.Message) bool { return l.from == first.index }
	c.anyBut(first, c.leaderOf(1)).take(txs...)
	c.requireBlock(4, 1, txs)
}

// duringVotes stops when a validator that leads none of blocks 4 to 6 has prepared block 4.
func duringVotes(t *testing.T) (c *cluster, entry, next *member) {
	c = newCluster(t, 4)
	entry = c.anyBut(c.leaderAt(4), c.leaderAt(5), c.leaderAt(6))
	c.until(func() bool { return entry.isCasting(chain.KindPrepare) })
	return c, entry, c.leaderAt(5)
}

func TestWhatComesDuringTheVotesGoesToTheNextLeaderOnce(t *testing.T) {
	c, entry, next := duringVotes(t)
	counts := entry.countForwards()
	entry.take(c.payments(300)...)
	require.True(t, c.isOnItsWay(func(_ int, m *wire.Message) bool { return m.Forward != nil }))
	c.reach(4)
	entry.take(c.payments(1)...)
	require.Equal(t, 301, c.txsIn(5))
	require.Equal(t, map[int]int{next.index: 301}, counts)
}

func TestANewLinkToALeaderGetsWhatTheOldOneLost(t *testing.T) {
	c, entry, next := duringVotes(t)
	entry.take(c.payments(300)...)
	c.unlink(entry, next)
	c.link(entry, next)
	require.Equal(t, 300, c.txsIn(5))
}

func TestALeaderThatTakesNothingCostsOneBlock(t *testing.T) {
	c, entry, next := duringVotes(t)
	c.loses = func(l letter, m *wire.Message) bool { return m.Forward != nil && l.to == next.index }
	entry.take(c.payments(300)...)
	require.Zero(t, c.txsIn(5))
	c.loses = nil
	require.Equal(t, 300, c.txsIn(6))
}

func TestABacklogIsSentOnceAHeightHoweverManyRoundsThatTakes(t *testing.T) {
	c := newCluster(t, 4)
	first, second := c.leaderOf(0), c.leaderOf(1)
	entry, txs := c.anyBut(first, second), c.payments(1000)
	counts := entry.countForwards()
	c.alsoLose(func(_ letter, m *wire.Message) bool { return m.Proposal != nil })
	batch := entry.Check(rawOf(txs), true)
	entry.Admit(batch)
	for _, admission := range batch.Admissions {
		require.Nil(t, admission.Err)
	}
	c.until(func() bool { return entry.Status().Round == 2 })
	require.Equal(t, map[int]int{first.index: len(txs)}, counts)

	c.loses = nil
	saved := 0
	for height := uint64(4); height < 9; height++ {
		saved += c.txsIn(height)
	}
	require.Equal(t, len(txs), saved)
}

func TestWhatAnOverdueBlockMayLackGoesToTheNextLeaderBeforeItIsFinal(t *testing.T) {
	c := newCluster(t, 7)
	leader, next := c.leaderAt(4), c.leaderAt(5)
	entry, tx := c.anyBut(leader, next, c.leaderOf(1)), c.payments(1)
	counts := entry.countForwards()
	c.slow = true
	c.alsoLose(func(_ letter, m *wire.Message) bool {
		return m.Forward != nil || m.Vote != nil && m.Vote.Vote.Kind != chain.KindPrepare
	})
	entry.take(tx...)
	c.nextProposal()
	c.until(func() bool { return len(c.letters) == 0 })
	require.Equal(t, map[int]int{leader.index: 1}, counts, "a block that is on time is waited for")
	c.pass(3 * time.Second)
	require.EqualValues(t, 3, entry.Head().Height)
	require.Equal(t, 1, counts[next.index])
}

func TestALeaderThatIsClosingItsBlockGetsNoCopiesOfALongQueue(t *testing.T) {
	for waiting, copies := range map[int]int{5: 5, 8000: 0} {
		c, entry, closing := duringVotes(t)
		counts, txs := entry.countForwards(), c.payments(waiting)
		c.pass(time.Second - 10*time.Millisecond)
		entry.take(txs...)
		c.reach(5)
		require.Equal(t, copies, counts[closing.index])
		require.Equal(t, waiting, c.txsIn(5)+c.txsIn(6)+c.txsIn(7))
	}
}
