package engine_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
)

func TestRoundsWhoseBlocksAThirdRefusesSlowDown(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	c := newCluster(t, 7)
	for _, m := range c.members[:3] {
		m.stepped = -time.Hour
	}
	preparer := c.members[6]
	for round := range uint32(2 * voted.KeptRounds) {
		c.until(func() bool { return preparer.Status().Round > round })
	}
	signed, candidates := preparer.BlocksInMemory()
	require.LessOrEqual(t, signed, voted.KeptRounds+1)
	require.LessOrEqual(t, candidates, signed+engine.SpareCandidates)
	require.LessOrEqual(t, len(preparer.recalled()), voted.KeptRounds+1)
	for _, m := range c.members[:3] {
		m.stepped = 0
	}
	c.reach(4)
}

// stallPastKeptRounds stops when a late round's leader has sent its proposal. All prepares have been lost.
func stallPastKeptRounds(t *testing.T) (*cluster, chain.Statement) {
	c := newCluster(t, 4)
	proposals := c.stallInRounds(voted.KeptRounds + 2)
	prepare := proposals[len(proposals)-1].Vote.Statement
	prepare.Kind = chain.KindPrepare
	return c, prepare
}

func TestALateCertificateWhoseBlockAllHaveDroppedLocksNobody(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	require.True(t, locked[0].wouldRecall(prepare.Block))
	require.False(t, c.members[3].wouldRecall(prepare.Block))
	c.loses = nil
	c.reach(4)
	require.Equal(t, prepare.Block, must(c.members[3].Blocks().Header(4)).Header.Hash())
}

func TestALateLocksBlockIsFlushedByANodeThatDidNotPrepareIt(t *testing.T) {
	t.Parallel()
	c, prepare := stallPastKeptRounds(t)
	m := c.members[slices.IndexFunc(c.members, func(m *member) bool { return !m.wouldRecall(prepare.Block) })]
	c.alsoLose(func(l letter, message *wire.Message) bool { return l.to == m.index && message.Candidate == nil })
	require.NoError(t, m.hear(c.anyBut(m).index, &wire.Message{Certificate: c.certify(prepare, c.allBut(m)...)}))
	c.until(func() bool { return m.isCasting(chain.KindCommit) })
	require.NotContains(t, m.signer.Status().Statements, prepare)
	require.True(t, m.wouldRecall(prepare.Block))
}

func TestAValidatorThatKeepsEightFullBlocksBacksOnlyEmptyOnes(t *testing.T) {
	t.Parallel()
	const rounds = 8
	for _, leads := range []bool{true, false} {
		c := newCluster(t, 4)
		heavy := c.leaderOf(rounds)
		if !leads {
			heavy = c.anyBut(heavy)
		}
		c.restartAll(func() { heavy.prepareFullBlocks(rounds) })
		var proposed *chain.Header
		var prepared bool
		c.loses = func(l letter, m *wire.Message) bool {
			if m.Proposal != nil && m.Proposal.Vote.Round == rounds {
				proposed = &m.Proposal.Header
			}
			isPrepare := m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare
			prepared = prepared || isPrepare && l.from == heavy.index && m.Vote.Vote.Position == chain.Position{Height: 4, Round: rounds}
			return isPrepare && m.Vote.Vote.Height == 4 && m.Vote.Vote.Round <= rounds
		}
		c.until(func() bool { return c.anyBut(c.members[heavy.index]).CaughtUp() })
		c.anyBut(c.members[heavy.index]).take(c.payment(func(body *chain.TxBody) { body.Guard.Expiry = body.Guard.Expiry.Add(55 * chain.Second) }))
		c.skipTo(chain.Position{Height: 4, Round: rounds})
		require.Equal(t, 1, c.txsIn(4)+c.txsIn(5)+c.txsIn(6))
		require.Equal(t, leads, proposed.TxCount == 0)
		require.False(t, !leads && prepared)
	}
}

// A node forgets a height's blocks only once it signs at the next.
func TestFullBlocksOfAnEndedHeightDoNotCountAtTheNext(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	m := c.anyBut(c.leaderOf(0))
	for _, height := range []uint64{3, 4} {
		stageFullBlocks(m.Shelf(), chain.Position{Height: height, Round: 1}, 8)
		require.Equal(t, height > m.Head().Height, m.KeepsEnough())
	}
}

// restartAll runs meanwhile while every member is stopped.
func (c *cluster) restartAll(meanwhile func()) {
	stopped := c.members
	for _, m := range stopped {
		m.Stop()
		require.NoError(c.t, m.Close())
	}
	meanwhile()
	c.members, c.letters = nil, nil
	for i, old := range stopped {
		m := c.startOn(old.disk, keyOf(i))
		for _, other := range c.members[:i] {
			c.link(m, other)
		}
	}
}

// prepareFullBlocks signs on a stopped member's disk, in the first rounds of the open height.
func (m *member) prepareFullBlocks(rounds uint32) {
	t := m.cluster.t
	log := must(blockstore.Open(m.disk, blockstore.Options{}))
	shelf := must(voted.Open(m.disk, log))
	stageFullBlocks(shelf, chain.Position{Height: log.Last() + 1}, rounds)
	require.NoError(t, shelf.TakeFlush()())
	require.NoError(t, signer.Import(m.disk, &signer.Memory{Position: chain.Position{Height: log.Last() + 1, Round: rounds - 1}}))
	require.NoError(t, errors.Join(shelf.Close(), log.Close()))
}

func stageFullBlocks(shelf *voted.Shelf, from chain.Position, rounds uint32) {
	body := make([]byte, chain.MaxBlockTxBytes)
	for round := range rounds {
		block := &chain.Block{Header: chain.Header{TxCount: round}, Body: body}
		prepare := chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: from.Height, Round: from.Round + round}, Block: block.Header.Hash()}
		shelf.Stage(prepare, nil, block, nil)
	}
}

func (m *member) wouldRecall(block chain.Hash) bool {
	return slices.ContainsFunc(m.recalled(), func(b *chain.Block) bool { return b.Header.Hash() == block })
}

// recalled returns what a node would recall at a restart.
func (m *member) recalled() []*chain.Block {
	t, folder := m.cluster.t, m.disk.Clone()
	log, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(t, err)
	recalled, err := voted.Open(folder, log)
	require.NoError(t, err)
	return recalled.Blocks(log.Last() + 1)
}
