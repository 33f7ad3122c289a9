package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func statusAfter(final uint64) *wire.Message {
	return &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: final + 1}, First: 1, Final: final}}
}

func TestOneLiarCannotMakeAValidatorFetchBlocksThatComeOnTime(t *testing.T) {
	c := newCluster(t, 4)
	c.loses = func(_ letter, message *wire.Message) bool {
		require.Nil(t, message.WantBlock)
		return false
	}
	require.NoError(t, c.members[0].hear(1, statusAfter(1e9)))
	c.reach(13)
}

// newClusterWithALostBlock returns a member that has the certificate of block 4, which nobody will ever send it.
func newClusterWithALostBlock(t *testing.T) (*cluster, *member) {
	c := newCluster(t, 7)
	m := c.anyBut(c.leaderAt(4), c.leaderAt(5))
	commit := c.certify(chain.Statement{Kind: chain.KindCommit, Position: firstRound, Block: chain.Hash{1}}, c.allBut(m)...)
	require.NoError(t, m.hear(c.anyBut(m).index, &wire.Message{Certificate: commit}))
	return c, m
}

func TestABlockIsAskedForByHeightOnlyAfterTwoHoldersHaveFailed(t *testing.T) {
	c, m := newClusterWithALostBlock(t)
	for _, other := range c.allBut(m) {
		require.NoError(t, m.hear(other, statusAfter(4)))
	}
	unanswered := 0
	c.loses = func(_ letter, message *wire.Message) bool {
		if message.WantCandidate != nil {
			unanswered++
		}
		return true
	}
	c.until(func() bool {
		return c.isOnItsWay(func(_ int, message *wire.Message) bool { return message.WantBlock != nil })
	})
	require.Equal(t, 2, unanswered)
}

func TestEverySignerIsAskedForABlockBeforeAnyIsAskedTwice(t *testing.T) {
	c, m := newClusterWithALostBlock(t)
	m.far = c.allBut(m)[1:]
	var asked []int
	c.loses = func(l letter, message *wire.Message) bool {
		if message.WantCandidate != nil {
			asked = append(asked, l.to)
		}
		return true
	}
	c.until(func() bool { return len(asked) == 6 })
	require.ElementsMatch(t, c.allBut(m), asked)
	c.until(func() bool { return len(asked) == 14 })
}

// The block's voters may all have been replaced by their standbys, and now only follow.
func TestAStalledLedgerAsksEveryFollowerForABlockThatNoValidatorSupplies(t *testing.T) {
	c, m := newClusterWithALostBlock(t)
	unasked := map[int]bool{}
	c.loses = func(l letter, message *wire.Message) bool {
		if message.WantCandidate != nil {
			delete(unasked, l.to)
		}
		return true
	}
	for range 7 {
		follower := c.start()
		unasked[follower.index] = true
		c.link(m, follower)
	}
	c.pass(15 * time.Second)
	require.Empty(t, unasked)
}
