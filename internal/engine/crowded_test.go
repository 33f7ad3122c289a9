package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func TestALongQueueStaysWithALateLeaderUntilItsNodeSkips(t *testing.T) {
	for waiting, turnsEarly := range map[int]bool{5: true, 8000: false} {
		c := newCluster(t, 4)
		// One that also leads the following block is rightly sent transactions for that.
		for c.leaderOf(1) == c.leaderAt(c.members[0].Head().Height+2) {
			c.reach(c.members[0].Head().Height + 1)
		}
		height, late, next := c.members[0].Head().Height+1, c.leaderOf(0), c.leaderOf(1)
		entry := c.anyBut(late, next)
		counts := entry.countForwards()
		c.alsoLose(func(l letter, m *wire.Message) bool {
			return l.from == late.index && m.Proposal != nil
		})
		entry.take(c.payments(waiting)...)
		c.until(func() bool { return counts[next.index] > 0 || entry.isCasting(chain.KindSkip) })
		require.Equal(t, turnsEarly, !entry.isCasting(chain.KindSkip))
		require.Positive(t, c.txsIn(height))
	}
}

func TestALongQueueGoesThroughACarrierOnlyIfItsPathIsBroken(t *testing.T) {
	for _, isBroken := range []bool{false, true} {
		c, _, rider := newCutCluster(t, (*cluster).deafen)
		leader := c.leaderAt(5)
		c.reach(4)
		if isBroken {
			c.deafen(rider, leader)
		}
		c.stalled = map[[2]int]bool{{rider.index, leader.index}: isBroken}
		isAdopted := false
		c.alsoLose(func(l letter, m *wire.Message) bool {
			isAdopted = isAdopted || l.from == rider.index && m.Forward != nil && m.Forward.Adopt
			return false
		})
		rider.take(c.payments(8000)...)
		require.Positive(t, c.txsIn(5))
		require.Equal(t, isBroken, isAdopted)
	}
}
