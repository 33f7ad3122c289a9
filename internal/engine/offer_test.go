package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// largeOffer is the least that a leader checks on another goroutine.
const largeOffer = 64

var firstRound, secondRound = chain.Position{Height: 4}, chain.Position{Height: 4, Round: 1}

// slowLeader returns the leader of firstRound, whose checks wait to be released, and its peers.
func slowLeader(t *testing.T) (c *cluster, leader *member, others []int) {
	c = newCluster(t, 4)
	leader = c.comingLeader()
	leader.slow = true
	return c, leader, c.allBut(leader)
}

func (m *member) hearOffer(from int, to chain.Position, txs []*chain.Tx) {
	forward := &wire.Forward{Position: to}
	for _, tx := range txs {
		forward.Txs = append(forward.Txs, tx.Raw)
	}
	require.NoError(m.cluster.t, m.hear(from, &wire.Message{Forward: forward}))
}

// checkAgain lets the pause between two batches pass.
func (m *member) checkAgain() {
	m.cluster.now += 10 * time.Millisecond
	m.Tick()
}

// withForgery spoils the last signature, which leaves that transaction's id as it was.
func (c *cluster) withForgery(txs []*chain.Tx) []*chain.Tx {
	last := len(txs) - 1
	raw := slices.Clone(txs[last].Raw)
	raw[len(raw)-40] ^= 1
	return append(slices.Clone(txs[:last]), must(chain.ParseTx(c.genesis.Network, raw)))
}

// skipTo has every member join the others in skipping the round before one.
func (c *cluster) skipTo(to chain.Position) {
	skip := chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: to.Height, Round: to.Round - 1}}
	for _, m := range c.members {
		for _, from := range c.allBut(m)[:2] {
			require.NoError(c.t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
		}
	}
	c.until(func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.Status().Round < to.Round })
	})
}

func TestALargeOfferCountsOnceItIsChecked(t *testing.T) {
	c, leader, others := slowLeader(t)
	txs := c.payments(largeOffer)
	leader.hearOffer(others[0], firstRound, txs)
	leader.release()
	leader.hearOffer(others[1], firstRound, txs)
	leader.checkAgain()
	require.Empty(t, leader.held, "copies are checked again")
	leader.hearOffer(others[2], firstRound, c.payments(largeOffer))
	require.Len(t, leader.held, 1)
	c.requireBlock(4, 0, txs)
}

func TestSmallOffersAreCheckedTogetherAndOnlyTheForgerIsBlamed(t *testing.T) {
	c, leader, others := slowLeader(t)
	honest := c.payments(1 + largeOffer)
	for i, tx := range honest {
		leader.hearOffer(others[i%2], firstRound, []*chain.Tx{tx})
		if i == largeOffer/2 {
			leader.hearOffer(others[2], firstRound, c.withForgery(c.payments(3)))
		}
	}
	require.Empty(t, leader.held)
	leader.checkAgain()
	require.Len(t, leader.held, 1)
	leader.hearOffer(others[2], firstRound, c.payments(1))
	leader.release()
	require.Equal(t, []peer.ID{idOf(others[2])}, leader.dropped)
	c.requireBlock(4, 0, honest)
}

func TestWhatIsUncheckedWhenTheBlockIsDueIsCheckedThen(t *testing.T) {
	c, leader, others := slowLeader(t)
	leader.hearOffer(others[0], firstRound, c.payments(largeOffer))
	waiting := c.payments(largeOffer)
	leader.hearOffer(others[1], firstRound, c.withForgery(waiting))
	leader.hearOffer(others[2], firstRound, waiting)
	c.requireBlock(4, 0, waiting)
	require.Equal(t, []peer.ID{idOf(others[1])}, leader.dropped)
}

func TestABadSignatureInALargeOfferDropsTheLinkAndReachesNoBlock(t *testing.T) {
	c, leader, others := slowLeader(t)
	leader.hearOffer(others[0], firstRound, c.withForgery(c.payments(largeOffer)))
	leader.release()
	require.Equal(t, []peer.ID{idOf(others[0])}, leader.dropped)
	c.requireBlock(4, 0, nil)
}

func TestAForgedCopyDoesNotKeepTheGenuineOfferOut(t *testing.T) {
	c, leader, others := slowLeader(t)
	txs := c.payments(largeOffer)
	leader.hearOffer(others[0], firstRound, c.withForgery(txs))
	leader.release()
	leader.hearOffer(others[1], firstRound, c.withForgery(txs))
	leader.hearOffer(others[2], firstRound, txs)
	leader.checkAgain()
	leader.release()
	require.Equal(t, []peer.ID{idOf(others[0]), idOf(others[1])}, leader.dropped)
	c.requireBlock(4, 0, txs)
}

func TestACheckThatEndsAfterItsRoundAddsNothing(t *testing.T) {
	c, leader, others := slowLeader(t)
	leader.hearOffer(others[0], firstRound, c.payments(largeOffer))
	require.Len(t, leader.held, 1)
	// Only a round that it leads again could show what was added.
	next := firstRound
	for next == firstRound || c.leaderOf(next.Round) != leader {
		next.Round++
		c.skipTo(next)
	}
	timely := c.payments(1)
	leader.hearOffer(others[0], next, timely)
	leader.release()
	c.requireBlock(4, next.Round, timely)
}

func TestACheckThatEndsAfterItsHeightAddsNothing(t *testing.T) {
	c, leader, others := slowLeader(t)
	leader.hearOffer(others[0], firstRound, c.payments(largeOffer))
	for c.reach(4); c.comingLeader() != leader; {
		c.reach(leader.Head().Height + 1)
	}
	next, timely := chain.Position{Height: leader.Head().Height + 1}, c.payments(1)
	leader.hearOffer(others[0], next, timely)
	leader.release()
	c.requireBlock(next.Height, 0, timely)
}

func TestACheckThatEndsAfterAStopDoesNothing(t *testing.T) {
	c, leader, others := slowLeader(t)
	leader.hearOffer(others[0], firstRound, c.withForgery(c.payments(largeOffer)))
	leader.Stop()
	leader.release()
	leader.hearOffer(others[1], firstRound, c.payments(largeOffer))
	require.Empty(t, leader.dropped)
	require.Empty(t, leader.held)
}

func TestALargeOfferIsInTheBlockThatFollowsASkip(t *testing.T) {
	c, first, _ := slowLeader(t)
	second, txs := c.leaderOf(1), c.payments(largeOffer)
	second.slow = true
	second.hearOffer(first.index, secondRound, txs)
	// The first proposal is lost, so the block is overdue when the next round opens.
	c.nextProposal()
	c.letters = nil
	c.skipTo(secondRound)
	c.requireBlock(4, 1, txs)
}

func TestChecksDoNotPileUp(t *testing.T) {
	c, leader, others := slowLeader(t)
	txs := c.payments(10 * largeOffer)
	for offer := range slices.Chunk(txs, largeOffer) {
		leader.hearOffer(others[0], firstRound, offer)
		leader.checkAgain()
	}
	require.Len(t, leader.held, 1)
	leader.release()
	require.Len(t, leader.held, 1, "what waited is not checked next")
	leader.release()
	require.Empty(t, leader.held)
	c.requireBlock(4, 0, txs)
}

func TestANewLinkGivesAMemberNoNewShareOfOffers(t *testing.T) {
	c, leader, others := slowLeader(t)
	from := others[0]
	tx := c.payment(func(body *chain.TxBody) { body.Operations = slices.Repeat(body.Operations, chain.MaxOperations) })
	// The check of these stays open, so the copies are not yet known as such.
	leader.hearOffer(from, firstRound, slices.Repeat([]*chain.Tx{tx}, largeOffer))
	copies := slices.Repeat([]*chain.Tx{tx}, 1024)
	for range chain.MaxBlockTxBytes/(len(copies)*len(tx.Raw)) + 1 {
		leader.hearOffer(from, firstRound, copies)
	}
	leader.Unlinked(idOf(from))
	leader.Linked(idOf(from), []chain.PublicKey{keyOf(from).Public()})
	leader.hearOffer(from, firstRound, c.payments(1))
	within := c.payments(1)
	leader.hearOffer(others[1], firstRound, within)
	leader.release()
	c.requireBlock(4, 0, append([]*chain.Tx{tx}, within...))
}
