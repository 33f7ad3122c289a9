package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// newHaltedCluster returns a consumer's validators whose lease has run out.
func newHaltedCluster(t *testing.T) (*cluster, *ledgertest.Network) {
	c, n := newConsumerCluster(t)
	c.pass(ledgertest.Settings().TrustPeriod.Std() + 5*time.Second)
	require.True(t, c.members[0].Status().Halted)
	return c, n
}

func TestOverAThirdOfAHaltedLedgerAnswersReadsAfterARestart(t *testing.T) {
	c, _ := newHaltedCluster(t)
	last := c.members[0].Head().Height
	for _, m := range c.members {
		m.Stop()
		require.NoError(t, m.Close())
	}
	before := c.members
	c.members, c.letters = nil, nil
	first, emptied := c.startOn(before[0].disk, keyOf(0)), c.start(keyOf(2))
	c.loses = func(l letter, _ *wire.Message) bool { return l.to == emptied.index }
	c.link(first, emptied)
	c.pass(10 * time.Second)
	require.False(t, first.CaughtUp(), "an emptied disk vouches for nothing")
	c.unlink(first, emptied)

	second := c.startOn(before[1].disk, keyOf(1))
	c.link(first, second)
	c.pass(10 * time.Second)
	for _, m := range []*member{first, second} {
		require.True(t, m.CaughtUp())
		require.Equal(t, last, m.Head().Height)
	}
}

func TestNoPacketMovesALedgerThatIsKnownToBeRetired(t *testing.T) {
	c, n := newHaltedCluster(t)
	last := c.members[0].Head().Height
	quill := n.Consumer("quill")
	quill.Stopped, n.Now = true, c.members[0].Now()
	n.Step()
	c.retired = true
	for _, m := range c.members {
		require.NoError(t, m.deliver(n.Provider.PacketFor(quill)))
	}
	c.pass(10 * time.Second)
	require.Equal(t, last, c.members[0].Head().Height)

	c.retired = false
	c.reach(last + 1)
}

// A star's leaf is one link from its hub, which alone hears a third of the power.
func TestAPacketEndsAHaltTwoLinksFromTheHub(t *testing.T) {
	c, n := newHaltedStarOf(t, 10)
	hub, leaf, far := c.members[0], c.members[1], c.members[2]
	c.unlink(far, hub)
	c.link(far, leaf)
	c.pass(15 * time.Second)
	require.False(t, leaf.CaughtUp())
	require.True(t, leaf.Turn())
	last := hub.Head().Height
	n.Now = far.Now()
	require.NoError(t, n.Provider.MakeBlock())
	packet := &chain.Packet{CertifiedHeader: n.Provider.Last().CertifiedHeader, After: n.Consumer("quill").Genesis.Updates}

	isWanted, err := far.Turn(), far.deliver(&chain.Delivery{Packet: packet})
	c.pass(15 * time.Second)
	knownbug.Expect(t, "far-node-takes-no-packet", func(t require.TestingT) {
		require.True(t, isWanted)
		require.NoError(t, err)
		require.Greater(t, hub.Head().Height, last)
	})
}
