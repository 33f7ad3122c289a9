package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func TestABlockThatWasBuiltBeforeATransactionCameDoesNotStrandItsNode(t *testing.T) {
	c := newCluster(t, 7)
	c.reach(12)
	m := c.anyBut(c.leaderAt(13), c.leaderAt(14), c.leaderAt(15), c.leaderOf(1))
	// Block 13 is built, and its votes are held up until the node has given up on the round.
	var held []letter
	c.loses = func(l letter, message *wire.Message) bool {
		if message.Vote != nil && message.Vote.Vote.Kind == chain.KindPrepare {
			held = append(held, l)
		}
		return message.Vote != nil
	}
	c.until(func() bool { return m.isCasting(chain.KindSkip) })
	m.take(c.payments(1)...)
	c.letters = append(c.letters, held...)
	c.loses = func(_ letter, message *wire.Message) bool {
		return message.Forward != nil || message.Vote != nil && message.Vote.Vote.Kind == chain.KindSkip
	}
	c.requireBlock(13, 0, nil)
	c.requireBlock(14, 0, nil)
	require.False(t, m.Status().Stranded, "only block 14 could have held it")
	c.requireBlock(15, 0, nil)
	require.True(t, m.Status().Stranded)
}
