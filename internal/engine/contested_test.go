package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/consensus/signer"
	"harbor/internal/knownbug"
	"harbor/internal/storage/blockstore"
)

// A validator must keep each block that it has prepared until the height ends, so rounds are what fills its disk.
func TestRoundsWhoseBlocksAThirdRefusesSlowDown(t *testing.T) {
	c := newCluster(t, 7)
	for _, m := range c.members[:3] {
		m.stepped = -time.Hour
	}
	preparer := c.members[6]
	roundsIn := func(minutes int) uint32 {
		before := preparer.Status().Round
		for range 2 * minutes {
			c.pass(30 * time.Second)
		}
		return preparer.Status().Round - before
	}
	roundsIn(4)
	require.EqualValues(t, 3, preparer.Head().Height)
	require.Less(t, roundsIn(1), uint32(30))

	for _, m := range c.members[:3] {
		m.stepped = 0
	}
	c.reach(4)
}

func TestAStallDoesNotGrowWhatANodeMustKeep(t *testing.T) {
	c := newCluster(t, 7)
	for _, m := range c.members[:3] {
		m.stepped = -time.Hour
	}
	c.pass(10 * time.Second)
	before := c.members[6].Status().Round
	c.pass(20 * time.Second)
	require.Greater(t, c.members[6].Status().Round, before+5)
	kept := c.members[6].keptBlocks()
	knownbug.Expect(t, "stall-grows-empty-blocks", func(t require.TestingT) { require.LessOrEqual(t, kept, len(c.members)) })
}

// keptBlocks counts the blocks that a node would have to recall at a restart.
func (m *member) keptBlocks() int {
	t, folder := m.cluster.t, m.disk.Clone()
	log, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(t, err)
	recalled, err := signer.Open(folder, log, m.Head().Domain, nil)
	require.NoError(t, err)
	return len(recalled.Memory().Blocks)
}
