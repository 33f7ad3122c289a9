package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// heirsParts returns a cluster at height 4, the leader of the next, and the parts that it will send. A twin cluster has shown those.
func heirsParts(t *testing.T) (c *cluster, heir *member, parts []wire.BlockPart) {
	twin := newCluster(t, 4)
	at := chain.Position{Height: 5}
	twin.loses = func(_ letter, m *wire.Message) bool {
		if m.Part != nil && m.Part.Position == at && int(m.Part.Number) == len(parts) {
			parts = append(parts, *m.Part)
		}
		return false
	}
	twin.reach(5)
	c = newCluster(t, 4)
	return c, c.leaderAt(5), parts
}

// preparesAfter has a listener at height 4 hear some parts of block 5 as dealt ahead, and reports whether it prepares that block.
func preparesAfter(c *cluster, from, listener *member, parts []wire.BlockPart) (prepares bool) {
	for _, part := range parts {
		part.IsAhead = true
		require.NoError(c.t, listener.hear(from.index, &wire.Message{Part: &part}))
	}
	c.loses = func(l letter, m *wire.Message) bool {
		isPrepare := m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare
		prepares = prepares || l.from == listener.index && isPrepare && m.Vote.Vote.Position == chain.Position{Height: 5}
		// So that no certificate can stand in for the listener's own check.
		return l.to == listener.index && m.Certificate != nil && m.Certificate.Height == 5 && m.Certificate.Kind == chain.KindPrepare
	}
	c.reach(5)
	require.Empty(c.t, listener.dropped)
	return prepares
}

func TestAnyPartButTheOpeningMayBeDealtAhead(t *testing.T) {
	for _, withOpening := range []bool{false, true} {
		c, heir, parts := heirsParts(t)
		if !withOpening {
			parts = parts[:len(parts)-1]
		}
		require.NotEmpty(t, parts)
		require.Equal(t, !withOpening, preparesAfter(c, heir, c.anyBut(heir, c.comingLeader()), parts))
	}
}

func TestNobodyButTheHeirCanDealAhead(t *testing.T) {
	c, heir, parts := heirsParts(t)
	listener := c.anyBut(heir, c.comingLeader())
	parts[0].Whole = []byte("not a part")
	require.True(t, preparesAfter(c, c.anyBut(heir, listener), listener, parts[:1]))
}
