package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestAFullBlockTakesWhatExpiresFirstButKeepsChainsInOrder(t *testing.T) {
	b, q := newBench(minWeight), new(Queue)
	for owner := range byte(20) {
		require.NoError(t, b.add(b.entry(owner, nil)))
	}
	head := b.entry(20, nil)
	follower, last := b.expiring(20, head, now.Add(chain.Second)), b.expiring(21, nil, now.Add(2*chain.Second))
	for _, e := range []*Entry{head, follower, last} {
		require.NoError(t, b.add(e))
	}
	q.Fill(b.Pool)
	taken := q.Fresh.TakeUrgent(10*len(head.Raw), RoundDown)
	require.Contains(t, taken, last)
	require.NotContains(t, taken, follower)
	require.Len(t, q.Fresh.TakeUrgent(testCapacity, RoundDown), b.Len()-len(taken))
}

func TestUrgentEntriesLeaveTheOthersHalfOfASmallPart(t *testing.T) {
	for entries := 1; entries <= 5; entries++ {
		b, q := newBench(minWeight), new(Queue)
		for range 5 {
			require.NoError(t, b.add(b.entry(1, nil)))
		}
		for range 5 {
			require.NoError(t, b.add(b.expiring(1, nil, now.Add(chain.Second))))
		}
		q.Fill(b.Pool)
		taken := q.Fresh.TakeUrgent(entries*q.Fresh.NextBytes(), RoundDown)
		require.Len(t, taken, entries)
		require.Len(t, slices.DeleteFunc(taken, func(e *Entry) bool { return !e.isUrgent }), entries/2)
	}
}

func TestASmallPartTakesAnOlderEntryThoughItIsALittleLarger(t *testing.T) {
	b, q := newBench(minWeight), new(Queue)
	older, newer := b.entry(1, nil), b.entry(2, nil)
	older.Raw = append(older.Raw, 0)
	require.NoError(t, b.add(older))
	require.NoError(t, b.add(newer))
	q.Fill(b.Pool)
	require.Equal(t, []*Entry{older}, q.Fresh.TakeUrgent(len(older.Raw), RoundDown))
}

func TestWhatIsNearItsExpiryIsNoBacklog(t *testing.T) {
	b := newBench(0)
	e := b.entry(1, nil)
	e.Backlog = true
	require.NoError(t, b.add(e))
	b.sweep()
	require.True(t, e.Backlog)
	b.time = now.Add(40 * chain.Second)
	b.sweep()
	b.Age(time.Hour)
	require.False(t, e.Backlog)
	require.Equal(t, classes{fresh: len(e.Raw)}, b.byClass)
}
