package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func TestAFollowerReadsARetiredLedgerWhoseValidatorsHaveAllHadNewDisks(t *testing.T) {
	c, _ := newHaltedCluster(t)
	c.retired = true
	last, validators := c.members[0].Head().Height, slices.Clone(c.members)
	for i, old := range validators {
		c.isolate(old)
		m, recovered := c.startWiped(keyOf(i), slices.Delete(slices.Clone(validators), i, i+1)...)
		c.until(func() bool { return *recovered })
		require.Equal(t, last, m.Head().Height)
		validators[i] = m
	}
	follower := c.start()
	c.link(follower, validators[0])
	c.until(follower.CaughtUp)
	require.Equal(t, last, follower.Head().Height)
}

func TestALossOutlastsAHaltAtAHeightThatHasVotes(t *testing.T) {
	for name, lost := range map[string]chain.Kind{"for a block": chain.KindCommit, "to skip": chain.KindSkip} {
		t.Run(name, func(t *testing.T) {
			c, _ := newConsumerCluster(t)
			c.loses = func(_ letter, m *wire.Message) bool {
				return m.Vote != nil && m.Vote.Vote.Kind == lost || m.Proposal != nil && lost == chain.KindSkip
			}
			c.until(func() bool { return c.members[0].Status().Halted })
			c.pass(15 * time.Second)
			c.isolate(c.members[0])
			m, recovered := c.startWiped(keyOf(0), c.members[1:]...)
			c.pass(10 * time.Second)
			require.Equal(t, c.members[1].Head().Height, m.Head().Height)
			require.False(t, *recovered)
		})
	}
}
