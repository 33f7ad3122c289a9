package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func TestOnlyAValidatorThatCannotHaveCommittedALaterBlockClosesALedger(t *testing.T) {
	c := newCluster(t, 4)
	require.Nil(t, c.members[0].Closing(), "the ledger runs")
	c.retired = true
	for i, m := range c.members {
		require.True(t, keyOf(i).Public().Verify(chain.ClosingDigest(c.genesis.Domain, m.Head().Hash), *m.Closing()))
	}
	wiped, _ := c.startWiped(keyOf(0))
	require.Nil(t, wiped.Closing())
	require.Nil(t, c.start().Closing(), "a follower has no say")

	// Every commit is lost on its way, so a certificate can exist that no node holds.
	c = newCluster(t, 4)
	committed := map[int]bool{}
	next := c.members[0].Head().Height + 1
	c.loses = func(l letter, m *wire.Message) bool {
		isCommit := m.Vote != nil && m.Vote.Vote.Kind == chain.KindCommit && m.Vote.Vote.Height == next
		if isCommit {
			committed[l.from] = true
		}
		return isCommit
	}
	c.until(func() bool { return len(committed) >= 3 })
	c.retired = true
	for i := range committed {
		m := c.members[i]
		require.Equal(t, next-1, m.Head().Height)
		require.Nil(t, m.Closing())
		require.NoError(t, m.Close())
		restarted := c.startOn(m.disk, keyOf(i))
		for restarted.settle(); restarted.Head().Height < next-1; {
			restarted.Tick()
		}
		require.Nil(t, restarted.Closing(), "after a restart")
	}
}
