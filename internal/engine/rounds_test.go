package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func TestALedgerWhoseClocksWereSetBackWaitsWithoutRounds(t *testing.T) {
	c := newCluster(t, 4)
	for _, m := range c.members {
		m.stepped = -30 * time.Second
	}
	c.pass(20 * time.Second)
	status := c.members[0].Status()
	require.LessOrEqual(t, status.Round, uint32(1))
	require.True(t, status.CaughtUp)
	require.Contains(t, status.Problem, "ahead of most validators' clocks")
	c.reach(status.Height + 2)
}

// stallInRounds loses every prepare, so that each round has a block and none a certificate.
func (c *cluster) stallInRounds(rounds uint32) (proposals []*wire.Proposal) {
	c.loses = func(_ letter, m *wire.Message) bool {
		if p := m.Proposal; p != nil && int(p.Vote.Round) == len(proposals) {
			proposals = append(proposals, p)
		}
		return m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare
	}
	for round := range rounds {
		c.until(func() bool { return len(proposals) > int(round) })
	}
	return proposals
}

func TestAHeightThatKeepsFailingGetsEmptyBlocksAndLosesNoTransaction(t *testing.T) {
	c := newCluster(t, 4)
	var txs []*chain.Tx
	for range 10 {
		txs = append(txs, c.payment(func(body *chain.TxBody) { body.Guard.Expiry = body.Guard.Expiry.Add(55 * chain.Second) }))
	}
	c.members[0].take(txs...)
	proposals := c.stallInRounds(9)
	require.NotZero(t, proposals[1].Header.TxCount)
	require.Zero(t, proposals[8].Header.TxCount)
	c.loses = nil
	require.Equal(t, len(txs), c.txsIn(4)+c.txsIn(5)+c.txsIn(6))
}

func TestBlocksThatANodeRefusedAreNotKeptThroughTheRounds(t *testing.T) {
	c := newCluster(t, 7)
	// It finds every stamp too old.
	m := c.anyBut(c.leaderOf(0))
	m.stepped = time.Minute
	first := c.stallInRounds(10)[0]
	m.settle()
	c.letters = nil
	require.NoError(t, m.hear(c.leaderOf(0).index, &wire.Message{WantCandidate: &wire.WantCandidate{Height: 4, Hash: first.Vote.Block}}))
	require.False(t, c.isOnItsWay(func(_ int, m *wire.Message) bool { return m.Candidate != nil }))

	backer := c.leaderOf(0)
	require.NoError(t, backer.hear(m.index, &wire.Message{WantCandidate: &wire.WantCandidate{Height: 4, Hash: first.Vote.Block}}))
	require.True(t, c.isOnItsWay(func(_ int, m *wire.Message) bool { return m.Candidate != nil }), "a block that was voted for is kept")
}
