package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/consensus/signer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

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
	preparer := c.members[6]
	for preparer.Status().Round < 2*signer.KeptRounds {
		c.pass(10 * time.Second)
	}
	require.LessOrEqual(t, len(preparer.recalled().Blocks), signer.KeptRounds+1)
	for _, m := range c.members[:3] {
		m.stepped = 0
	}
	c.reach(4)
}

// stallPastKeptRounds stops when a late round's leader has sent its proposal. All prepares have been lost.
func stallPastKeptRounds(t *testing.T) (*cluster, chain.Statement) {
	c := newCluster(t, 4)
	proposals := c.stallInRounds(signer.KeptRounds + 2)
	prepare := proposals[len(proposals)-1].Vote.Statement
	prepare.Kind = chain.KindPrepare
	return c, prepare
}

func TestALateCertificateWhoseBlockAllHaveDroppedLocksNobody(t *testing.T) {
	c, prepare := stallPastKeptRounds(t)
	for round := range uint32(8) {
		c.until(func() bool { return c.members[0].Status().Round > prepare.Round+round })
	}
	for _, m := range c.members {
		require.NoError(t, m.hear(c.anyBut(m).index, &wire.Message{Certificate: c.certify(prepare, 0, 1, 2)}))
	}
	c.loses = nil
	c.reach(4)
	require.NotEqual(t, prepare.Block, must(c.members[0].Blocks().Header(4)).Header.Hash())
}

func TestALateLockKeepsItsBlockAndBringsItToThoseWhoDroppedIt(t *testing.T) {
	c, prepare := stallPastKeptRounds(t)
	locked, losesPrepares := c.members[:2], c.loses
	c.pass(time.Second)
	c.loses = func(l letter, m *wire.Message) bool {
		showsLock := m.Certificate != nil && m.Certificate.Kind == chain.KindPrepare || m.Proposal != nil && m.Proposal.Lock != nil
		return showsLock || losesPrepares(l, m)
	}
	for _, m := range locked {
		require.NoError(t, m.hear(3, &wire.Message{Certificate: c.certify(prepare, 0, 1, 2)}))
	}
	for round := range uint32(16) {
		c.until(func() bool { return c.members[0].Status().Round > prepare.Round+round })
	}
	holds := func(m *member) bool {
		return slices.ContainsFunc(m.recalled().Blocks, func(b *chain.Block) bool { return b.Header.Hash() == prepare.Block })
	}
	require.True(t, holds(locked[0]))
	require.False(t, holds(c.members[3]))
	c.loses = nil
	c.reach(4)
	require.Equal(t, prepare.Block, must(c.members[3].Blocks().Header(4)).Header.Hash())
}

// recalled returns what a node would recall at a restart.
func (m *member) recalled() signer.Memory {
	t, folder := m.cluster.t, m.disk.Clone()
	log, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(t, err)
	recalled, err := signer.Open(folder, log, m.Head().Domain, nil)
	require.NoError(t, err)
	return recalled.Memory()
}
