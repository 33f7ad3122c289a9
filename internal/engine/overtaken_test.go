package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func TestAValidatorThatAsksForACertificateTwoBlocksLateIsToldToFetch(t *testing.T) {
	c := newCluster(t, 4)
	late := c.anyBut(c.leaderAt(4), c.leaderAt(5))
	collector := c.anyBut(late)
	c.loses = func(l letter, _ *wire.Message) bool { return l.to == late.index || l.from == late.index }
	c.until(func() bool { return collector.Head().Height == 5 && len(c.letters) == 0 })
	require.EqualValues(t, 3, late.Head().Height)

	c.loses = nil
	prepare := chain.Statement{Kind: chain.KindPrepare, Position: firstRound, Block: must(collector.Blocks().Header(4)).Certificate.Block}
	require.NoError(t, collector.hear(late.index, &wire.Message{Vote: &wire.Vote{Vote: c.vote(late.index, prepare), Subscribe: true}}))
	c.until(func() bool { return len(c.letters) == 0 })
	require.GreaterOrEqual(t, late.Head().Height, uint64(4), "with no timer's help")
}
