package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnderR4ANodePreparesOnlyWithTheLocksOfAThird(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	r := answered(at(1, 0), at(9, 0), at(9, 0), at(9, 0))
	require.Empty(t, r.AwaitedLocks(at(9, 3), 0, set, set), "a node with its record has its own lock")
	r.LoseData()
	tell := func(index int, report LockReport) { r.OnLock(testKey(index).Public(), report) }
	waits := func(rank uint32) bool { return len(r.AwaitedLocks(at(9, 3), rank, set, set)) > 0 }

	tell(1, LockReport{Position: at(9, 2)})
	tell(2, LockReport{Position: at(9, 1)})
	require.True(t, waits(0), "the second may still commit in a round that the node's former self reached")
	tell(2, LockReport{Position: at(9, 2), Locked: 2})
	require.True(t, waits(1))
	require.False(t, waits(2))
	tell(3, LockReport{Position: at(9, 3), Locked: 1000})
	require.False(t, waits(2), "a lock that is claimed and never shown holds nobody up")

	require.NotEmpty(t, r.AwaitedLocks(at(10, 1), 0, set, set), "reports count only at their own height")
	require.Empty(t, r.AwaitedLocks(at(11, 1), 0, set, set), "its former self never reached a height that R2 clears")
}
