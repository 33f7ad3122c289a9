package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func (m *member) hasJustWrittenABlock() bool { return m.Blocks().Last() > m.Status().Height }

func TestAValidatorSaysThatItSignsWhileItSavesABlock(t *testing.T) {
	c := newCluster(t, 4)
	m, written := c.members[0], 0
	m.worked = func() {
		require.True(t, m.Status().Signing)
		if m.hasJustWrittenABlock() {
			written++
		}
	}
	c.reach(6)
	require.Equal(t, 3, written)
}

func TestAValidatorThatSavesABlockSignsUntilPeersHaveFinishedTheNextToo(t *testing.T) {
	c := newCluster(t, 4)
	m, signing := c.members[0], map[uint64]bool{}
	m.worked = func() {
		if !m.hasJustWrittenABlock() {
			return
		}
		m.worked, m.slow = nil, true
		for _, height := range []uint64{5, 6} {
			for _, other := range c.allBut(m) {
				require.NoError(t, m.hear(other, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: height}}}))
			}
			signing[height] = m.Status().Signing
		}
	}
	c.until(func() bool { return m.slow })
	require.Equal(t, map[uint64]bool{5: true, 6: false}, signing)
}
