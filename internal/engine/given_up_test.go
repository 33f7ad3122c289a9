package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

// loseCertificate retires a ledger whose last block only members 2 and 3 have as final, and cuts those off for good.
func loseCertificate(t *testing.T) (c *cluster, saved light.Link) {
	c = newCluster(t, 4)
	next, hasCommitted := c.members[0].Head().Height+2, map[int]bool{}
	c.loses = func(l letter, m *wire.Message) bool {
		if m.Vote != nil && m.Vote.Vote.Kind == chain.KindCommit && m.Vote.Vote.Height == next {
			hasCommitted[l.from] = true
			return l.to < 2
		}
		return l.from >= 2 && l.to < 2 && c.members[l.from].Head().Height >= next
	}
	c.until(func() bool { return c.members[2].Head().Height == next && hasCommitted[0] && hasCommitted[1] })
	saved = light.LinkOf(c.members[2].Head().Header)

	c.loses = func(l letter, _ *wire.Message) bool { return l.from == 2 || l.from == 3 || l.to == 2 || l.to == 3 }
	c.pass(10 * time.Second)
	require.Nil(t, c.members[0].Locked(), "the ledger is not retired")
	c.retired = true
	c.closers(c.members[:2]...)
	require.Equal(t, next-1, c.members[0].Head().Height)
	return c, saved
}

func TestTheValidatorsThatAreLeftCanEndALedgerAtASavedBlockOnWhichTheyAreLocked(t *testing.T) {
	t.Parallel()
	c, saved := loseCertificate(t)
	wiped, _ := c.startWiped(keyOf(2), c.members[:2]...)
	voters := []*member{c.members[0], c.members[1], wiped}
	c.closers(voters...)
	for _, m := range voters {
		require.NotNil(t, m.Locked(), "member %d", m.index)
		require.Equal(t, saved, light.LinkOf(m.Locked()))
	}

	c.votedEnd = saved
	follower := c.start()
	c.link(follower, c.members[0])
	c.closers(voters...)
	for _, m := range append(voters, follower) {
		require.NoError(t, m.Err())
		require.Equal(t, saved.Hash, m.Head().Hash, "member %d", m.index)
		require.Empty(t, m.dropped)
	}

	require.NoError(t, c.members[0].Close())
	restarted := c.startOn(c.members[0].disk, keyOf(0))
	for restarted.settle(); restarted.Head().Height < saved.Height; {
		restarted.Tick()
	}
	require.Equal(t, saved.Hash, restarted.Head().Hash)
}

func TestALockedBlockIsOfferedOnlyIfOverAThirdRulesOutARival(t *testing.T) {
	t.Parallel()
	c, _ := loseCertificate(t)
	alone := c.members[0]
	c.loses = func(l letter, _ *wire.Message) bool { return l.from >= 1 && l.from <= 3 || l.to >= 1 && l.to <= 3 }
	for gone := 1; gone <= 3; gone++ {
		alone.Unlinked(idOf(gone))
	}
	wiped, _ := c.startWiped(keyOf(2), alone)
	c.closers(alone, wiped)
	require.Nil(t, alone.Locked())
	require.Nil(t, wiped.Locked())
}

func TestABlockWithoutACertificateIsTakenOnlyOnTheProvidersWord(t *testing.T) {
	t.Parallel()
	c, saved := loseCertificate(t)
	c.votedEnd = saved
	c.closers(c.members[:2]...)
	require.Equal(t, saved.Hash, c.members[0].Head().Hash)

	c.votedEnd.Hash[0]++
	follower := c.start()
	c.link(follower, c.members[0])
	c.until(func() bool { return len(follower.dropped) > 0 })
	require.Less(t, follower.Head().Height, saved.Height)
}

func TestAVotersNodePrefersTheCertificateOfAPeerThatHasReturned(t *testing.T) {
	t.Parallel()
	c, saved := loseCertificate(t)
	c.votedEnd, c.loses = saved, nil
	m := c.members[0]
	m.Unlinked(idOf(2))
	c.members[2].Unlinked(idOf(0))
	c.link(m, c.members[2])
	c.until(func() bool { return m.Head().Height == saved.Height })
	require.NoError(t, must(m.Blocks().Header(saved.Height)).Verify(c.genesis.Domain, c.set))
}
