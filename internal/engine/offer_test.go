package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/peer"
)

// newLeading returns the leader of firstRound and its peers.
func newLeading(t *testing.T) (c *cluster, leader *member, others []int) {
	c = newCluster(t, 4)
	return c, c.comingLeader(), c.allBut(c.comingLeader())
}

// holdCheck makes a member slow, and stops when it has begun to check what it was offered.
func (m *member) holdCheck() {
	m.slow = true
	m.cluster.until(func() bool { return len(m.held) > 0 })
}

func TestSmallOffersAreCheckedTogetherAndCopiesNotAtAll(t *testing.T) {
	c, leader, others := newLeading(t)
	txs, batches := c.payments(60), leader.work.SignatureBatches.Load()
	for i, tx := range txs {
		leader.offer(others[i%3], tx)
		leader.offer(others[(i+1)%3], tx, tx)
	}
	c.until(func() bool { return leader.work.TxSignatures.Load() > 0 })
	require.Equal(t, batches+1, leader.work.SignatureBatches.Load())
	leader.offer(others[0], txs...)
	c.requireBlock(4, 0, txs)
	leader.offer(others[0], txs...)
	c.requireBlock(5, 0, nil)
	require.EqualValues(t, len(txs), leader.work.TxSignatures.Load())
}

func TestOnlyTheForgerIsBlamedAndNothingOfItsReachesABlock(t *testing.T) {
	c, leader, others := newLeading(t)
	honest := c.payments(40)
	leader.offer(others[0], honest[:20]...)
	leader.offer(others[2], c.withForgery(c.payments(3))...)
	leader.offer(others[1], honest[20:]...)
	c.requireBlock(4, 0, honest)
	require.Equal(t, []peer.ID{idOf(others[2])}, leader.dropped)
}

func TestAForgerDoesNotKeepOutWhatOthersOfferToo(t *testing.T) {
	for name, spoil := range map[string]func(*cluster, []*chain.Tx) []*chain.Tx{
		"a bad signature": (*cluster).withForgery,
		"junk": func(_ *cluster, txs []*chain.Tx) []*chain.Tx {
			return append(slices.Clone(txs), &chain.Tx{Raw: []byte{1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, others := newLeading(t)
			txs := c.payments(10)
			leader.offer(others[0], spoil(c, txs)...)
			leader.offer(others[1], spoil(c, txs)...)
			leader.offer(others[2], txs...)
			c.requireBlock(4, 0, txs)
			require.ElementsMatch(t, []peer.ID{idOf(others[0]), idOf(others[1])}, leader.dropped)
		})
	}
}

func TestWhatComesJustBeforeTheBlockIsDueIsInIt(t *testing.T) {
	idle := newCluster(t, 4)
	idle.nextProposal()
	c, leader, others := newLeading(t)
	c.pass(idle.now - c.now - time.Millisecond)
	txs := c.payments(5)
	leader.offer(others[0], txs...)
	c.requireBlock(4, 0, txs)
}

func TestACheckThatEndsAfterItsHeightAddsNothingThatIsSaved(t *testing.T) {
	c := newCluster(t, 4)
	late := c.anyBut(c.leaderAt(4))
	for late != c.leaderAt(late.Head().Height+2) || late == c.comingLeader() {
		c.reach(late.Head().Height + 1)
	}
	height, txs := late.Head().Height+1, c.payments(5)
	late.offer(c.anyBut(late).index, txs...)
	late.holdCheck()
	check := late.held
	late.held, late.slow = nil, false
	c.comingLeader().take(txs...)
	c.requireBlock(height, 0, txs)
	late.held = check
	c.requireBlock(height+1, 0, nil)
	require.EqualValues(t, len(txs), late.work.TxsRun.Load())
}

func TestAJobThatEndsAfterAStopDoesNothing(t *testing.T) {
	c, leader, others := newLeading(t)
	leader.offer(others[0], c.withForgery(c.payments(5))...)
	leader.holdCheck()
	leader.Stop()
	leader.release()
	leader.offer(others[1], c.payments(2000)...)
	require.Empty(t, leader.dropped)
	require.Empty(t, leader.held)
	require.False(t, leader.CaughtUp())
}

func TestChecksDoNotPileUp(t *testing.T) {
	c := newCluster(t, 4)
	m := c.anyBut(c.comingLeader())
	m.slow = true
	for range 10 {
		m.offer(c.comingLeader().index, c.payments(500)...)
	}
	require.Len(t, m.held, 1)
	m.slow = false
	m.settle()
	require.EqualValues(t, 5000, m.work.TxSignatures.Load())
}
