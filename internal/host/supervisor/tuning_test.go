package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestOnlyASmallHeapIsCollectedLessOften(t *testing.T) {
	require.Equal(t, 200, gcPercent(25, 0, 0))
	require.Equal(t, 100, gcPercent(25, smallHeadroom, 0))
	require.Equal(t, 50, gcPercent(25, 50<<20, 0))
	require.Equal(t, 40, gcPercent(25, 100<<20, 0))
	require.Equal(t, 25, gcPercent(25, 1<<30, 0))
	require.Equal(t, 400, gcPercent(400, 1<<20, 0), "an operator's higher setting stands")
}

func TestHeadroomFollowsTheLoadWithinTheSpareMemory(t *testing.T) {
	headroom := func(garbage uint64, coresUsed float64, spare uint64) uint64 {
		from := use{at: time.Unix(1, 0)}
		to := use{from.at.Add(time.Second), time.Duration(coresUsed * float64(time.Second)), garbage}
		return busyHeadroom(from, to, 1<<30, 8, func() uint64 { return spare })
	}
	require.Zero(t, headroom(calmGarbage, 8, 1<<40))
	require.EqualValues(t, busySeconds*100<<20, headroom(calmGarbage+100<<20, 4, 1<<40))
	require.EqualValues(t, mostBusy, headroom(1<<40, 4, 1<<40))
	require.Zero(t, headroom(1<<30, 4, 0))
	for _, processes := range []uint64{1, 13, 200} {
		require.LessOrEqual(t, processes*headroom(1<<30, 8/float64(processes), 1<<30), uint64(1<<29))
	}
	require.Equal(t, 200, gcPercent(25, 1<<29, 1<<30))
}

func TestOnlySavedTransactionsEarnHeadroom(t *testing.T) {
	underFlood := func(txsInBlock uint32, interval chain.Duration) uint64 {
		var saved txMeter
		for block := range chain.Duration(20) {
			saved.count(&chain.Header{Time: chain.Time(block * interval), TxCount: txsInBlock})
		}
		from := use{at: time.Unix(1, 0)}
		to := use{from.at.Add(time.Second), 8 * time.Second, 1 << 40}
		return busyHeadroom(from, to, saved.perSecond.Load(), 8, func() uint64 { return 1 << 40 })
	}
	require.Zero(t, underFlood(0, chain.Second))
	require.Zero(t, underFlood(2_000, chain.Second))
	require.Zero(t, underFlood(20_000, 10*chain.Second))
	require.Zero(t, underFlood(200, chain.Second/10))
	require.EqualValues(t, busySeconds*(10_000*garbagePerTx-calmGarbage), underFlood(1_000, chain.Second/10))
	require.EqualValues(t, mostBusy, underFlood(150_000, chain.Second))
}
