package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func closingsOf(m *member) []chain.Closing {
	m.CloseLedger()
	return m.Ending().Closings
}

func TestOnlyAValidatorThatCannotHaveCommittedALaterBlockClosesALedger(t *testing.T) {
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

func TestAForgedClosingIsRefused(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	forged := []chain.Closing{{Key: keyOf(1).Public(), Signature: keyOf(2).Sign(chain.ClosingDigest(c.genesis.Domain, m.Head().Hash))}}
	require.Error(t, m.hear(2, &wire.Message{Closings: &wire.Closings{Last: m.Head().Hash, Closings: forged}}))
	require.Empty(t, m.Ending().Closings)
}

func TestANewKeySignsNoClosingThatOnlyPeersHaveShown(t *testing.T) {
	c := newCluster(t, 4)
	c.retired = true
	heir := c.start(chain.NewPrivateKey())
	c.link(heir, c.members[0])
	c.until(func() bool { return heir.Head().Hash == c.members[0].Head().Hash })
	require.NoError(t, heir.hear(0, &wire.Message{Closings: &wire.Closings{Last: heir.Head().Hash, Closings: closingsOf(c.members[0])}}))
	require.Equal(t, closingsOf(c.members[0]), closingsOf(heir))
}

func TestAValidatorSendsItsClosingUnasked(t *testing.T) {
	c := newCluster(t, 4)
	c.until(func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.Head().Hash != c.members[0].Head().Hash })
	})
	c.retired = true
	own := closingsOf(c.members[0])
	require.Len(t, own, 1)
	c.until(func() bool { return slices.Equal(own, c.members[3].Ending().Closings) })
}

func TestAValidatorAnswersANewClosingWithItsOwn(t *testing.T) {
	c := newCluster(t, 4)
	c.until(func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.Head().Hash != c.members[0].Head().Hash })
	})
	c.retired = true
	var lost int
	c.loses = func(_ letter, m *wire.Message) bool {
		isLost := m.Closings != nil && lost < 3
		if isLost {
			lost++
		}
		return isLost
	}
	early := closingsOf(c.members[0])[0]
	c.until(func() bool { return lost == 3 })
	require.NotContains(t, closingsOf(c.members[3]), early)
	c.until(func() bool { return slices.Contains(c.members[3].Ending().Closings, early) })
}

func TestAnAnsweringClosingThatABrokenLinkLosesIsSentAgain(t *testing.T) {
	c := newCluster(t, 4)
	c.until(func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.Head().Hash != c.members[0].Head().Hash })
	})
	c.retired = true
	leaver, stayer := c.members[0], c.members[3]
	c.isolate(leaver)
	left := closingsOf(leaver)[0]
	c.link(leaver, stayer)
	c.pass(2 * time.Second)
	stays := closingsOf(stayer)[0]
	c.until(func() bool { return slices.Contains(leaver.Ending().Closings, stays) })
	require.True(t, c.isOnItsWay(func(from int, m *wire.Message) bool { return from == leaver.index && m.Closings != nil }))
	require.Empty(t, leaver.Holders())
	c.unlink(leaver, stayer)
	c.link(leaver, stayer)
	for range 5 {
		leaver.CloseLedger()
		leaver.SeekClosings()
		c.pass(time.Second)
	}
	require.Contains(t, stayer.Ending().Closings, left)
	require.Equal(t, []string{c.genesis.Validators[3].Name}, leaver.Holders())
}

func TestAClosingThatComesThroughAnotherValidatorDoesNotShowWhatItsSignerHolds(t *testing.T) {
	c := newCluster(t, 4)
	c.until(func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.Head().Hash != c.members[0].Head().Hash })
	})
	c.retired = true
	leaver, other, stayer := c.members[0], c.members[1], c.members[3]
	c.isolate(leaver)
	stays := closingsOf(stayer)[0]
	c.until(func() bool { return slices.Contains(other.Ending().Closings, stays) })
	c.link(leaver, other)
	c.pass(2 * time.Second)
	require.NoError(t, leaver.hear(1, &wire.Message{Closings: &wire.Closings{Last: leaver.Head().Hash, Closings: other.Ending().Closings}}))
	require.NotEmpty(t, leaver.Holders())
	left := closingsOf(leaver)[1]
	require.Empty(t, leaver.Holders(), "nobody has its own yet")
	leaver.SeekClosings()
	c.pass(time.Second)
	require.Contains(t, leaver.Ending().Closings, stays)
	require.NotContains(t, stayer.Ending().Closings, left)
	require.Equal(t, []string{c.genesis.Validators[1].Name}, leaver.Holders())
}

func TestAHolderMustShowAClosingThatCameLaterToo(t *testing.T) {
	c := newCluster(t, 4)
	c.until(func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.Head().Hash != c.members[0].Head().Hash })
	})
	c.retired = true
	last, stayer, leaver := c.members[0], c.members[1], c.members[2]
	c.isolate(last)
	c.isolate(leaver)
	c.link(last, stayer)
	c.pass(2 * time.Second)
	last.CloseLedger()
	last.SeekClosings()
	c.pass(time.Second)
	holders := []string{c.genesis.Validators[1].Name}
	require.Equal(t, holders, last.Holders())

	left := closingsOf(leaver)
	require.NoError(t, last.hear(1, &wire.Message{Closings: &wire.Closings{Last: last.Head().Hash, Closings: left}}))
	require.Empty(t, last.Holders())
	last.SeekClosings()
	c.pass(time.Second)
	require.Equal(t, holders, last.Holders())
	require.Contains(t, stayer.Ending().Closings, left[0])
}
