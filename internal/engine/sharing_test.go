package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/wire"
)

const (
	// sharedFrom is how many transactions a node takes at a height before it shares.
	sharedFrom = 256
	// twoTurns is a message's worth for a node, and one for its neighbour.
	twoTurns = 160
)

// favouredEntry returns a validator that has taken all that it keeps to itself, and its one neighbour.
func favouredEntry(t *testing.T) (c *cluster, entry, neighbour *member) {
	c = newCluster(t, 7)
	// As a leader it would save its own pool.
	entry = c.anyBut(c.leaderAt(4), c.leaderAt(5), c.leaderAt(6), c.leaderAt(7), c.leaderAt(8))
	neighbour = c.anyBut(c.leaderAt(4), entry)
	entry.far = c.allBut(neighbour)
	entry.takeAll(c.payments(sharedFrom))
	return c, entry, neighbour
}

func TestAFavouredNodeTakesTurnsWithItsNeighbour(t *testing.T) {
	c, entry, neighbour := favouredEntry(t)
	counts := entry.countForwards(chain.Position{})
	entry.takeAll(c.payments(twoTurns))
	require.Equal(t, sharedFrom+twoTurns, c.txsIn(4))
	require.Equal(t, map[int]int{neighbour.index: twoTurns / 2}, counts)
}

func TestWhatANeighbourHasIsNotSentToTheLeaderToo(t *testing.T) {
	c, entry, _ := favouredEntry(t)
	leader, counts := c.comingLeader(), entry.countForwards(firstRound)
	entry.takeAll(c.payments(twoTurns))
	c.reach(4)
	require.Equal(t, sharedFrom+twoTurns/2, counts[leader.index])
}

func TestNothingIsSharedWhereNoValidatorIsFar(t *testing.T) {
	c, entry, _ := favouredEntry(t)
	entry.far = nil
	counts := entry.countForwards(chain.Position{})
	entry.takeAll(c.payments(twoTurns))
	require.Equal(t, sharedFrom+twoTurns, c.txsIn(4))
	require.Empty(t, counts)
}

func TestATransactionThatWaitsForAnotherIsNotShared(t *testing.T) {
	c, entry, _ := favouredEntry(t)
	first := c.payments(1)[0]
	c.comingLeader().take(first)
	counts := entry.countForwards(chain.Position{})
	for range 2 {
		entry.take(c.payment(func(body *chain.TxBody) { body.After = &first.ID }))
	}
	require.Equal(t, sharedFrom+3, c.txsIn(4))
	require.Empty(t, counts)
}

func TestWhatANeighbourDropsIsSavedAllTheSame(t *testing.T) {
	c, entry, _ := favouredEntry(t)
	c.loses = func(_ letter, m *wire.Message) bool {
		return m.Forward != nil && m.Forward.Position == chain.Position{}
	}
	entry.takeAll(c.payments(twoTurns))
	c.reach(4)
	require.Equal(t, twoTurns/2, entry.Status().PoolTxs)
	c.reach(8)
	require.Zero(t, entry.Status().PoolTxs)
}

func TestANeighbourWhoseLinkHasEndedGetsNoMoreTurns(t *testing.T) {
	c, entry, neighbour := favouredEntry(t)
	entry.takeAll(c.payments(twoTurns))
	c.until(func() bool { return len(c.letters) == 0 })
	entry.Unlinked(idOf(neighbour.index))
	c.loses = func(l letter, _ *wire.Message) bool { return l.from == entry.index && l.to == neighbour.index }
	entry.takeAll(c.payments(twoTurns))
	require.Equal(t, sharedFrom+2*twoTurns, c.txsIn(4))
}
