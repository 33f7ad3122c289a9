package engine_test

import (
	"testing"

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
		m.Linked(idOf(follower.index), nil)
		follower.Linked(idOf(m.index), []chain.PublicKey{keyOf(m.index).Public()})
	}
	c.reach(4)
	return c, follower
}

func TestAFollowerForwardsThroughANearbyValidator(t *testing.T) {
	c, follower := newFollower(t)
	counts := follower.countForwards(chain.Position{})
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
	vote := func(block byte) chain.Vote {
		return c.vote(0, chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: 3}, Block: chain.Hash{block}})
	}
	evidence := &chain.Evidence{First: vote(1), Second: vote(2), Anchor: must(follower.Blocks().Header(3))}
	require.NoError(t, follower.Deliver(&chain.Delivery{Evidence: evidence}))
	for range 6 {
		keepBusy()
	}
	require.Equal(t, 3, follower.Head().NextSigners.Len(), "the offender still has its seat")
}

func TestABacklogThatComesBeforeItsRoundIsHeldWhole(t *testing.T) {
	const backlog = 6000
	c := newCluster(t, 4)
	first := c.comingLeader()
	c.loses = func(l letter, _ *wire.Message) bool { return l.from == first.index }
	c.anyBut(first, c.leaderOf(1)).takeAll(c.payments(backlog))
	require.Equal(t, backlog, c.txsIn(4))
}
