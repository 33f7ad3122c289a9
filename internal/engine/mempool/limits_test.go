package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestAPoolTakesOnlyWhatBlocksReachBeforeItExpires(t *testing.T) {
	b := newBench(0)
	size := len(b.entry(1, nil).Raw)
	b.Allow(Limits{Bytes: testCapacity, From: expiry - 1000, Rate: float64(20 * size)})
	require.Equal(t, 10, b.flood(1, nil))
	require.ErrorIs(t, b.add(b.entry(2, nil)), ErrOutwaited)
	require.ErrorIs(t, b.OpenTab().Reserve(Owner{2}, b.entry(2, nil).Tx, false), ErrNoRoom, "its signature would be checked in vain")
	require.NoError(t, b.add(b.expiring(2, nil, expiry.Add(chain.Second))))
}

func TestAnEntrysTurnComesHoweverManyOwnersFollowIt(t *testing.T) {
	b, q := newBench(0), new(Queue)
	var last *Entry
	for range 20 {
		last = b.entry(0, nil)
		require.NoError(t, b.add(last))
	}
	var taken []*Entry
	for block := range byte(4) {
		for owner := range byte(20) {
			require.NoError(t, b.add(b.entry(1+20*block+owner, nil)))
		}
		q.Fill(b.Pool)
		taken = q.Fresh.TakeOldest(10 * len(last.Raw))
		require.Len(t, taken, 10)
		require.NotEqual(t, Owner{0}, taken[9].Owner, "the later owners have no turn")
	}
	require.Contains(t, taken, last)
}

func TestABurstFromManySendersLeavesANewcomerRoom(t *testing.T) {
	const senders, part = 30, 10
	b := newBench(0)
	for owner := range byte(senders) {
		for range 2 * part {
			require.NoError(t, b.add(b.entry(owner, nil)))
		}
	}
	size := len(b.entry(0, nil).Raw)
	b.Allow(Limits{Bytes: 12 * part * size, Modest: part * minWeight})
	require.ErrorIs(t, b.add(b.entry(0, nil)), ErrNoRoom)
	require.Positive(t, b.flood(senders, nil))
	require.Less(t, b.ready.byOwner[Owner{senders}].held(), part*minWeight, "its later ones would wait for too many turns")
}

func TestWhatAMemberHasAcceptedFindsRoomInAFullPool(t *testing.T) {
	b := newBench(0)
	size := len(b.entry(0, nil).Raw)
	b.Allow(Limits{Bytes: 20 * size})
	fill := func(origin Origin, firstOwner byte) (count int) {
		for ; ; count++ {
			e := b.entry(firstOwner+byte(count), nil)
			if e.Origin = origin; b.add(e) != nil {
				return count
			}
		}
	}
	require.Equal(t, 20, fill(NotAdopted, 0))
	require.Zero(t, fill(AdoptedFromOutside, 50))
	require.Equal(t, 20, fill(AdoptedFromMember, 100))
}

func TestLaterSendersLeaveAnAcceptedBurstWhatItNeeds(t *testing.T) {
	b, q := newBench(0), new(Queue)
	burst := b.flood(0, nil)
	size := len(b.entry(0, nil).Raw)
	b.Allow(Limits{Bytes: 120 * size, Modest: 10 * minWeight, From: now, Rate: float64(10 * size)})
	require.Greater(t, burst, 10*60/2, "half of the blocks would save it in time")
	for owner := range byte(20) {
		require.Equal(t, 1, b.flood(1+owner, nil))
	}
	q.Fill(b.Pool)
	ordered := OldestBetween(q.Fresh.TakeOldest(testCapacity))
	require.Len(t, ordered, b.Len())
	require.Subset(t, ordered[:10], b.readyOnes()[:5])
	require.NotEqual(t, Owner{0}, ordered[1].Owner)
}

func TestASenderGetsAFewInBesideABurstThatNeedsMostOfTheBlocks(t *testing.T) {
	b := newBench(0)
	b.flood(0, nil)
	size := len(b.entry(0, nil).Raw)
	b.Allow(Limits{Bytes: 120 * size, Modest: 10 * minWeight, Few: 3 * minWeight, From: now, Rate: float64(10 * size)})
	require.Equal(t, 4, b.flood(1, nil))
}
