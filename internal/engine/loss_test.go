package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

// startWiped adds a member that has lost its data and its signer's record, and links it to some.
func (c *cluster) startWiped(key chain.PrivateKey, peers ...*member) (m *member, recovered func() bool) {
	return c.startAmong(memdisk.New(), key, peers)
}

// startWithoutData is startWiped for a member whose signer still has its record.
func (c *cluster) startWithoutData(old *member, peers ...*member) (m *member, recovered func() bool) {
	disk := old.disk.Clone()
	for _, name := range must(disk.List()) {
		if name != "record" {
			require.NoError(c.t, disk.Remove(name))
		}
	}
	return c.startAmong(disk, keyOf(old.index), peers)
}

func (c *cluster) startAmong(disk *memdisk.Disk, key chain.PrivateKey, peers []*member) (m *member, recovered func() bool) {
	m = c.startOn(disk, key)
	for _, other := range peers {
		c.link(m, other)
	}
	return m, func() bool { return !m.signer.Status().Lost }
}

func (c *cluster) isolate(m *member) {
	for _, other := range c.allBut(m) {
		c.unlink(m, c.members[other])
	}
}

func TestAWipedPeerDoesNotVouchForTheBlocksThatItWasGiven(t *testing.T) {
	c, _ := newHaltedCluster(t)
	disk := c.members[0].disk
	for _, m := range c.members {
		m.Stop()
		require.NoError(t, m.Close())
	}
	c.members, c.letters = nil, nil
	m := c.startOn(disk, keyOf(0))
	wiped, _ := c.startWiped(keyOf(1), m)
	c.pass(10 * time.Second)
	require.Equal(t, m.Head().Height, wiped.Head().Height)
	require.False(t, m.CaughtUp())

	c.unlink(m, wiped)
	c.link(m, wiped)
	c.pass(10 * time.Second)
	require.False(t, m.CaughtUp(), "the first status on a link comes before the word of a loss")
}

func TestAWipedPeerDoesNotPutANodeBackInTouch(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	c.isolate(m)
	c.pass(15 * time.Second)
	require.Greater(t, c.members[1].Head().Height, m.Head().Height+3)
	c.startWiped(keyOf(1), m)
	end := c.now + 10*time.Second
	c.until(func() bool {
		require.False(t, m.CaughtUp())
		return c.now > end
	})
}

func TestAPeerVouchesAgainOnceItHasRecovered(t *testing.T) {
	c := newCluster(t, 4)
	c.isolate(c.members[0])
	m, recovered := c.startWiped(keyOf(0), c.members[1:]...)
	c.until(recovered)
	c.isolate(c.members[2])
	c.isolate(c.members[3])
	c.pass(10 * time.Second)
	require.True(t, m.CaughtUp())
	require.True(t, c.members[1].CaughtUp())
}

func TestAValidatorWithoutASeatGetsOverALostDisk(t *testing.T) {
	c := newCluster(t, 4)
	_, recovered := c.startWiped(ledgertest.SigningKey("standby"), c.members[:2]...)
	c.pass(10 * time.Second)
	require.False(t, recovered(), "half of the power clears no height")
	c.link(c.members[4], c.members[2])
	c.until(recovered)
}

func TestAWipedValidatorSaysForWhomItWaitsWhileBlocksGoOn(t *testing.T) {
	c := newCluster(t, 4)
	c.isolate(c.members[0])
	c.loses = func(l letter, message *wire.Message) bool { return l.to == 3 && message.Call != nil }
	m, _ := c.startWiped(keyOf(0), c.members[1:3]...)
	c.pass(20 * time.Second)
	require.False(t, c.members[1].Status().Stalled)
	c.until(func() bool { return m.Status().Problem != "" })
	require.False(t, m.Status().Stalled)
	require.Contains(t, m.Status().Problem, "no answer from "+ledgertest.Validator(3)+")")
}
