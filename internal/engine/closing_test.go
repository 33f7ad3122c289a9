package engine_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func closingsOf(m *member) []chain.Closing {
	m.CloseLedger()
	m.settle()
	return m.Closings()
}

func TestOnlyAValidatorThatCannotHaveCommittedALaterBlockClosesALedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	require.Empty(t, closingsOf(c.members[0]), "the ledger runs")
	c.retired = true
	for i, m := range c.members {
		require.True(t, keyOf(i).Public().Verify(chain.ClosingDigest(c.genesis.Domain, m.Head().Hash), closingsOf(m)[0].Signature))
	}
	wiped, _ := c.startWiped(keyOf(0))
	require.Empty(t, closingsOf(wiped))
	require.Empty(t, closingsOf(c.start()), "a follower has no say")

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
		require.Empty(t, closingsOf(m))
		require.NoError(t, m.Close())
		restarted := c.startOn(m.disk, keyOf(i))
		for restarted.settle(); restarted.Head().Height < next-1; {
			restarted.Tick()
		}
		require.Empty(t, closingsOf(restarted), "after a restart")
	}
}

// closers asks the members for their closings for a while, as supervisors do, and counts those of each block.
func (c *cluster) closers(members ...*member) map[chain.Hash]int {
	for range 30 {
		for _, m := range members {
			closingsOf(m)
		}
		c.pass(2 * time.Second)
	}
	counts := map[chain.Hash]int{}
	for _, m := range members {
		counts[m.Head().Hash] += len(closingsOf(m))
	}
	return counts
}

func TestALedgerThatRetiresUnderALockIsClosedOnceVotesGetThrough(t *testing.T) {
	t.Parallel()
	c := haltWithout(t, chain.KindCommit)
	locked := c.members[0].Head().Height + 1
	c.retired, c.loses = true, nil
	require.GreaterOrEqual(t, c.closers(c.members...)[c.members[0].Head().Hash], 3)
	require.Equal(t, locked, c.members[0].Head().Height, "the locked block may have been final, and no other follows it")
}

func TestALedgerIsClosedWhereverInARoundHalfItsValidatorsWereCutOff(t *testing.T) {
	t.Parallel()
	for votes := range 24 {
		c, _ := newConsumerCluster(t)
		c.until(func() bool { return c.members[0].Head().Height > 2 })
		passed := 0
		c.loses = func(l letter, m *wire.Message) bool {
			if m.Vote != nil {
				passed++
			}
			return passed > votes && (l.from < 2) != (l.to < 2)
		}
		c.until(func() bool { return passed > votes })
		c.pass(50 * time.Second)
		c.retired = true
		c.closers(c.members...)
		c.loses = nil
		require.GreaterOrEqual(t, slices.Max(slices.Collect(maps.Values(c.closers(c.members...)))), 3, "cut after %d votes", votes)
	}
}

func TestAKeyWithoutASeatSignsNoClosing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.retired = true
	heir := c.start(chain.NewPrivateKey())
	c.link(heir, c.members[0])
	c.until(func() bool { return heir.Head().Hash == c.members[0].Head().Hash })
	require.Empty(t, closingsOf(heir))
}
