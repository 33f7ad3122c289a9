package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

// freeze stops a member for a while, and returns the letters that wait for it. Its links stay open.
func (m *member) freeze(span time.Duration) (queued []letter) {
	c := m.cluster
	c.loses = func(l letter, _ *wire.Message) bool {
		if l.to == m.index {
			queued = append(queued, l)
		}
		return l.to == m.index
	}
	wake := m.wake
	m.wake = pace.Never
	c.pass(span)
	c.loses, m.wake = nil, wake
	return queued
}

func (m *member) silence() {
	m.cluster.loses = func(l letter, _ *wire.Message) bool { return l.from == m.index || l.to == m.index }
}

func (m *member) read(letters []letter, afterEach func()) {
	for _, l := range letters {
		require.NoError(m.cluster.t, m.Receive(idOf(l.from), slices.Clone(l.raw)))
		afterEach()
	}
}

func TestALinkThatHasSaidNothingDoesNotMakeAReturningNodeCurrent(t *testing.T) {
	c := newCluster(t, 4)
	m, others := c.members[0], c.members[1:]
	for _, other := range others {
		c.unlink(m, other)
	}
	m.silence()
	c.pass(15 * time.Second)
	c.loses = nil
	final := others[0].Head().Height
	for _, other := range others {
		c.link(m, other)
	}
	c.until(m.CaughtUp)
	require.GreaterOrEqual(t, m.Head().Height+3, final)
}

func TestMessagesThatWaitedThroughAFreezeDoNotMakeANodeCurrent(t *testing.T) {
	for name, span := range map[string]time.Duration{"a short freeze": 10 * time.Second, "a long one": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			m := c.members[0]
			queued := m.freeze(2 * time.Second)
			m.freeze(span)
			m.Tick()
			// Real time passes between the waking and the first read.
			c.now += time.Millisecond
			m.read(queued, func() { require.False(t, m.CaughtUp(), "it answers from block %d", m.Head().Height) })
			c.until(m.CaughtUp)
			require.InDelta(t, c.members[1].Head().Height, m.Head().Height, 3)
		})
	}
}

func TestANodeThatWakesIntoSilenceSoonStopsAnswering(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	queued := m.freeze(2 * time.Second)
	m.freeze(4 * time.Second)
	m.silence()
	m.Tick()
	m.read(queued, func() {})
	require.Greater(t, m.Head().Height, uint64(3), "a block waited in its sockets")
	// A node that knows that it is a little behind runs no round timer, and so never skips.
	for _, other := range c.members[1:] {
		require.NoError(t, m.hear(other.index, &wire.Message{Status: &wire.Status{Position: chain.Position{Height: m.Head().Height + 2}, Rules: chain.NewestRules}}))
	}
	c.pass(5 * time.Second)
	require.False(t, m.CaughtUp())
}

func TestWhatAThirdHasClaimedOutlastsTheirLinks(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	for _, other := range c.members[1:3] {
		require.NoError(t, m.hear(other.index, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: 20}}}))
	}
	require.False(t, m.CaughtUp())
	c.unlink(m, c.members[1])
	require.False(t, m.CaughtUp())
}

func TestANodeOfAStalledLedgerIsCurrentAgainAfterAFreeze(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	c.loses = func(l letter, _ *wire.Message) bool { return l.from >= 2 }
	c.pass(10 * time.Second)
	c.now += time.Minute
	require.False(t, m.CaughtUp())
	c.until(m.CaughtUp)
}

func TestBlocksAreStampedTrulyThoughOneClockIsWrong(t *testing.T) {
	for _, wrong := range []time.Duration{-1800 * time.Millisecond, 1800 * time.Millisecond} {
		c := newCluster(t, 4)
		c.members[3].stepped = wrong
		c.reach(5)
		for height := uint64(6); height < 18; height++ {
			c.reach(height)
			m := c.members[0]
			require.WithinDuration(t, m.Now().Std(), m.Head().Time.Std(), 300*time.Millisecond, "block %d, with a clock off by %v", height, wrong)
		}
	}
}

func TestOnlyAProcessWithTheSeatedKeyIsATwin(t *testing.T) {
	retired := ledgertest.SigningKey("retired")
	for name, keys := range map[string][]chain.PrivateKey{"after a rotation": {keyOf(0), retired}, "before one": {retired, keyOf(0)}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			for _, other := range c.members[1:] {
				c.unlink(c.members[0], other)
			}
			m := c.start(keys...)
			for _, other := range c.members[1:4] {
				c.link(m, other)
			}
			m.Linked(idOf(100), []chain.PublicKey{retired.Public()})
			c.until(func() bool { return m.Status().Signing })
			c.link(m, c.members[0])
			require.False(t, m.Status().Signing)
			require.Contains(t, m.Status().Problem, "another process")
		})
	}
}

func TestALoneValidatorGoesOnOnceTheProviderHasSpokenForItsSet(t *testing.T) {
	c := newCluster(t, 1)
	heirs := must(chain.NewSet([]chain.Validator{{Name: "heir", Power: 1000, Key: ledgertest.SigningKey("heir").Public()}}))
	answered := false
	c.checkpoint = &light.Checkpoint{Network: c.genesis.Network, ProviderHeight: 6, Set: heirs}
	c.liable = func(uint64, *chain.Set) bool { return answered }
	m := c.start(keyOf(0))
	c.pass(5 * time.Second)
	require.Zero(t, m.Head().Height)
	answered = true
	c.until(func() bool { return m.Head().Height > 0 })
}
