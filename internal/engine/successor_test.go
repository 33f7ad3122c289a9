package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// pressingTxs is the least pool that goes to the successor whatever the time.
const pressingTxs = 256

var nextHeight = chain.Position{Height: 5}

// duringVotes stops when a validator that leads none of blocks 4 to 6 has prepared block 4.
func duringVotes(t *testing.T) (c *cluster, entry, successor *member) {
	c = newCluster(t, 4)
	entry = c.anyBut(c.leaderAt(4), c.leaderAt(5), c.leaderAt(6))
	c.until(func() bool {
		return c.isOnItsWay(func(from int, m *wire.Message) bool {
			return from == entry.index && m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare
		})
	})
	return c, entry, c.leaderAt(5)
}

func TestAPressedNodeForwardsToTheSuccessorDuringTheVotes(t *testing.T) {
	c, entry, successor := duringVotes(t)
	counts := entry.countForwards(firstRound)
	entry.takeAll(c.payments(pressingTxs))
	require.Equal(t, pressingTxs, c.txsIn(5))
	require.Equal(t, map[int]int{successor.index: pressingTxs}, counts)
}

func TestWhatTheSuccessorHasIsNotSentAgain(t *testing.T) {
	c, entry, successor := duringVotes(t)
	counts := entry.countForwards(nextHeight)
	entry.takeAll(c.payments(pressingTxs))
	c.reach(4)
	entry.take(c.payments(1)...)
	require.Equal(t, pressingTxs+1, c.txsIn(5))
	require.Equal(t, map[int]int{successor.index: 1}, counts)
}

func TestANodeWithTimeToSpareWaitsForTheBlock(t *testing.T) {
	c, entry, _ := duringVotes(t)
	counts := entry.countForwards(firstRound)
	entry.takeAll(c.payments(pressingTxs - 1))
	require.Equal(t, pressingTxs-1, c.txsIn(5))
	require.Empty(t, counts)
}

func TestASuccessorTakesWhatArrivesOnceItLeads(t *testing.T) {
	c, entry, successor := duringVotes(t)
	c.reach(4)
	successor.hearOffer(entry.index, firstRound, c.payments(1))
	require.Equal(t, 1, c.txsIn(5))
}

func TestASuccessorTakesWhatWasSentInARoundThatItHasLeft(t *testing.T) {
	c, entry, successor := duringVotes(t)
	c.letters = nil
	c.skipTo(secondRound)
	successor.hearOffer(entry.index, firstRound, c.payments(1))
	require.Equal(t, 1, c.txsIn(5))
}

func TestANewLinkToTheSuccessorGetsWhatTheOldOneLost(t *testing.T) {
	c, entry, successor := duringVotes(t)
	before := len(c.letters)
	entry.takeAll(c.payments(pressingTxs))
	c.letters = c.letters[:before]
	entry.Unlinked(idOf(successor.index))
	entry.Linked(idOf(successor.index), []chain.PublicKey{keyOf(successor.index).Public()})
	require.Equal(t, pressingTxs, c.txsIn(5))
}

func TestSuccessorsThatTakeNothingEarlyCostOneBlock(t *testing.T) {
	c, entry, _ := duringVotes(t)
	c.loses = func(l letter, m *wire.Message) bool {
		return m.Forward != nil && c.leaderAt(m.Forward.Height).index != l.to
	}
	entry.takeAll(c.payments(pressingTxs))
	require.Equal(t, pressingTxs, c.txsIn(5)+c.txsIn(6))
}
