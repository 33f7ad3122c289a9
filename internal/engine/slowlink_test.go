package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// readLate runs the cluster for a span, while each letter to the member waits for what delay then gives.
// None is lost, and they keep their order.
func (m *member) readLate(span time.Duration, delay func(letter) time.Duration, afterEach func()) {
	c := m.cluster
	var waiting []letter
	var dues []time.Duration
	c.loses = func(l letter, _ *wire.Message) bool {
		if l.to == m.index {
			waiting, dues = append(waiting, l), append(dues, c.now+delay(l))
		}
		return l.to == m.index
	}
	for end := c.now + span; c.now < end; afterEach() {
		for c.pass(20 * time.Millisecond); len(dues) > 0 && dues[0] <= c.now; waiting, dues = waiting[1:], dues[1:] {
			m.read(waiting[:1], afterEach)
		}
	}
	c.loses = nil
	m.read(waiting, func() {})
}

func TestANodeWhoseLinksGrowEverSlowerStopsAnswering(t *testing.T) {
	c := newCluster(t, 4)
	m, start := c.members[0], c.now
	m.readLate(time.Minute, func(letter) time.Duration { return (c.now - start) / 2 }, func() {
		if m.CaughtUp() {
			require.Less(t, m.Now().Since(m.Head().Time).Std(), 10*time.Second, "it answers from block %d of %d", m.Head().Height, c.members[1].Head().Height)
		}
	})
	c.until(m.CaughtUp)
}

// oldestAnswerAsLinksSlowTo returns the true age of the oldest block that the member answers from.
func (m *member) oldestAnswerAsLinksSlowTo(lag time.Duration) (oldest time.Duration) {
	c, start := m.cluster, m.cluster.now
	m.readLate(90*time.Second, func(letter) time.Duration { return min((c.now-start)/2, lag) }, func() {
		if m.CaughtUp() {
			oldest = max(oldest, c.members[1].Now().Since(m.Head().Time).Std())
		}
	})
	return oldest
}

func TestASlowClockDoesNotHideASlowLink(t *testing.T) {
	const lag = 20 * time.Second
	c := newCluster(t, 4)
	m := c.members[0]
	m.stepped = -lag
	require.Less(t, m.oldestAnswerAsLinksSlowTo(lag), 10*time.Second)
	c.until(m.CaughtUp)
}

func TestStampsThatWereOnceAheadCauseNoEchoesLater(t *testing.T) {
	c := newCluster(t, 4)
	for _, step := range []time.Duration{10 * time.Second, 0} {
		for _, m := range c.members {
			m.stepped = step
		}
		c.pass(20 * time.Second)
	}
	c.loses = func(_ letter, message *wire.Message) bool {
		require.Nil(t, message.Echo)
		return false
	}
	c.reach(c.members[0].Head().Height + 10)
}

// requireServesLate has the member's letters wait so long. Once it has settled after an upset, it must answer throughout.
func (m *member) requireServesLate(delay time.Duration, upset func(elapsed time.Duration)) {
	c, start := m.cluster, m.cluster.now
	m.readLate(80*time.Second, func(letter) time.Duration { return delay }, func() {
		upset(c.now - start)
		require.True(c.t, c.now < start+time.Minute || m.CaughtUp(), "after %v", c.now-start)
	})
}

func TestANodeOnASlowLinkAnswersAgainAfterItsClockIsSetForward(t *testing.T) {
	m := newCluster(t, 4).members[0]
	m.stepped = -time.Hour
	m.requireServesLate(4500*time.Millisecond, func(elapsed time.Duration) {
		if elapsed > 20*time.Second {
			m.stepped, m.slept = 0, time.Hour
		}
	})
}

func TestAFollowerOfOnePeerAnswersAfterStampsThatWereOnceAhead(t *testing.T) {
	c := newCluster(t, 4)
	m := c.start()
	c.link(m, c.members[0])
	for _, step := range []time.Duration{10 * time.Second, 0} {
		for _, each := range c.members {
			each.stepped = step
		}
		c.pass(30 * time.Second)
	}
	for range 100 {
		c.pass(100 * time.Millisecond)
		require.True(t, m.CaughtUp())
	}
}

func TestASlowClockDoesNotHideAFollowersSlowLink(t *testing.T) {
	const lag = 20 * time.Second
	c := newCluster(t, 4)
	m := c.start()
	c.link(m, c.members[0])
	c.until(m.CaughtUp)
	m.stepped = -lag
	require.Less(t, m.oldestAnswerAsLinksSlowTo(lag), 10*time.Second)
}

func TestAHaltedLedgerStaysReadableOverADistantLink(t *testing.T) {
	c, _ := newHaltedCluster(t)
	m := c.members[0]
	m.readLate(30*time.Second, func(letter) time.Duration { return 80 * time.Millisecond }, func() { require.True(t, m.CaughtUp()) })
}

func TestAStandbyThatAlwaysTrailsGetsOverALostDisk(t *testing.T) {
	c := newCluster(t, 4)
	m, recovered := c.startWiped(ledgertest.SigningKey("standby"), c.members[:4]...)
	// It hears of each block at once, and has the one before only after that.
	var blocks []letter
	c.loses = func(l letter, message *wire.Message) bool {
		if l.to == m.index && message.Block != nil {
			blocks = append(blocks, l)
		}
		return l.to == m.index && message.Block != nil
	}
	for height := uint64(4); height < 20; height++ {
		late := blocks
		blocks = nil
		c.until(func() bool { return m.NetworkHeight() >= height })
		m.read(late, func() { require.Less(t, m.Head().Height, m.NetworkHeight()) })
		c.pass(500 * time.Millisecond)
	}
	require.Greater(t, m.Head().Height, uint64(10))
	require.True(t, recovered())
}
