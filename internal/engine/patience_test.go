package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// afterSlowSkips returns a validator that faces a silent leader, after a height of four skipped rounds.
// In each, so many of the others joined its skip at once, and the rest after 4 s.
func afterSlowSkips(t *testing.T, validators, prompt int) *member {
	c := newCluster(t, validators)
	c.reach(12)
	loseAll := func(letter, *wire.Message) bool { return true }
	c.loses = loseAll
	m := c.anyBut(c.leaderAt(14))
	for round := range uint32(4) {
		c.until(func() bool { return m.isCasting(chain.KindSkip) })
		skip := chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: 13, Round: round}}
		for _, from := range c.allBut(m)[:prompt] {
			require.NoError(t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
		}
		c.pass(4 * time.Second)
		c.skipTo(chain.Position{Height: 13, Round: round + 1})
	}
	c.loses, c.stalled = nil, nil
	c.reach(13)
	require.NotSame(t, m, c.comingLeader())
	c.loses = loseAll
	return m
}

// secondsToSkip returns how long a validator goes on waiting.
func (m *member) secondsToSkip() float64 {
	from := m.cluster.now
	m.cluster.until(func() bool { return m.isCasting(chain.KindSkip) })
	return (m.cluster.now - from).Seconds()
}

func TestSlowSkipsMakeTheNextHeightPatientWithinABound(t *testing.T) {
	require.InDelta(t, 3.25, afterSlowSkips(t, 7, 2).secondsToSkip(), 0.05, "a beat and the most patience")
}

func TestSkipsThatOnlyLackedAQuorumLeaveThePatienceAlone(t *testing.T) {
	require.InDelta(t, 0.45, afterSlowSkips(t, 7, 3).secondsToSkip(), 0.05, "a beat and the least patience")
}

func TestASlowNetworkIsNotTakenForACut(t *testing.T) {
	m := afterSlowSkips(t, 7, 2)
	c := m.cluster
	c.slow, c.stalled = true, nil
	c.until(func() bool {
		require.Empty(t, m.receivers(func(message *wire.Message) bool { return message.Seek != nil }))
		return m.isCasting(chain.KindSkip)
	})
}

func TestANodeThatRunsLateIsPatientAtOnceAndSoonForgets(t *testing.T) {
	c := newCluster(t, 7)
	c.reach(12)
	m := c.anyBut(c.comingLeader())
	loseAll := func(letter, *wire.Message) bool { return true }
	c.loses = loseAll
	c.until(func() bool { return len(c.letters) == 0 })
	entered := c.now
	c.now = m.wake + 200*time.Millisecond
	late := (c.now - entered).Seconds()
	require.InDelta(t, 1.85, late+m.secondsToSkip(), 0.05, "a beat and eight times its delay")

	c.loses = nil
	c.reach(17)
	m = c.anyBut(c.comingLeader())
	c.loses = loseAll
	require.InDelta(t, 0.45, m.secondsToSkip(), 0.05, "a beat and the least patience")
}
