package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// waitAfterSlowSkips returns how long a validator waits for a silent leader, after a height of four skipped rounds.
// In each, so many of the six others joined its skip at once, and the rest after 4 s.
func waitAfterSlowSkips(t *testing.T, prompt int) time.Duration {
	c := newCluster(t, 7)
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
	c.loses = nil
	c.reach(13)
	require.NotSame(t, m, c.comingLeader())
	c.loses = loseAll
	entered := c.now
	c.until(func() bool { return m.isCasting(chain.KindSkip) })
	return c.now - entered
}

func TestSlowSkipsMakeTheNextHeightPatientWithinABound(t *testing.T) {
	require.InDelta(t, 3.25, waitAfterSlowSkips(t, 2).Seconds(), 0.05, "a beat and the most patience")
}

func TestSkipsThatOnlyLackedAQuorumLeaveThePatienceAlone(t *testing.T) {
	require.InDelta(t, 0.45, waitAfterSlowSkips(t, 3).Seconds(), 0.05, "a beat and the least patience")
}
