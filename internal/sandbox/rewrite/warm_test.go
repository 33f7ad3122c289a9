package rewrite

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// footprintOf marks so many cards as written and as read, and so many pieces as run. Each table's begin at its first, and are 3 apart.
func footprintOf(t *testing.T, first int, counts [3]int) (fuel int64, footprint []byte) {
	layout := Marks{pieces: 20_000}
	marks := make([]byte, layout.MarkBytes())
	for i, table := range layout.tables() {
		for n := range counts[i] {
			marks[table.from+3*(first+n)] = 1
		}
	}
	fuel, footprint = layout.TakeFootprint(marks, 0, nil)
	require.Equal(t, counts[0], bytes.Count(marks, []byte{1}), "only the marks of writes are left")
	return fuel, footprint
}

func TestTheRefundForWarmMarksIsHarborsRules(t *testing.T) {
	var warm Warm
	fuel, footprint := footprintOf(t, 0, [3]int{20, 80, 200})
	require.EqualValues(t, 20*500+80*1500+200*300, fuel)
	require.Zero(t, warm.Refund(footprint))
	require.EqualValues(t, (80*1500+200*300)*15/16-5000, warm.Refund(footprint))

	_, shifted := footprintOf(t, 40, [3]int{20, 80, 200})
	require.EqualValues(t, (40*1500+160*300)*15/16-5000, warm.Refund(shifted))

	require.Zero(t, warm.Refund(Stopped(footprint)))
	require.Zero(t, warm.Refund(footprint), "a stopped call may have emptied the cache")
}

func TestCallsThatTogetherOutgrowTheCacheGetNoRefund(t *testing.T) {
	for table, most := range [3]int{256, 640, 1024} {
		for _, extra := range []int{0, 1} {
			counts, others := [3]int{0, 100, 100}, [3]int{}
			others[table] = most - counts[table] + extra
			_, own := footprintOf(t, 0, counts)
			_, other := footprintOf(t, 100, others)
			var warm Warm
			var refunds int64
			for range 5 {
				refunds += warm.Refund(own) + warm.Refund(other)
			}
			require.Equal(t, extra == 0, refunds > 0, "table %d", table)
		}
	}
}
