package peer

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestASlowAnswerNeitherMakesAGapNorBlursOne(t *testing.T) {
	const ours = chain.Time(1 << 40)
	const trip = 100 * time.Millisecond
	var none *reading
	sharp := none.next(ours, ours+650, 100*time.Millisecond, trip)
	require.Equal(t, ClockGap{700 * time.Millisecond, 51 * time.Millisecond, 0}, sharp.ClockGap)
	held := none.next(ours, ours-50, 3*time.Second, trip)
	require.Equal(t, held.Ahead, held.Queued, "a ping that waited out a cut shows no gap beyond its wait")
	synctest.Test(t, func(t *testing.T) {
		sharp.at = time.Now()
		require.Equal(t, sharp.ClockGap, sharp.next(ours, ours-1200, 2*time.Second, trip).ClockGap)
		require.Equal(t, time.Minute+time.Second, sharp.next(ours, ours+60_000, 2*time.Second, trip).Ahead)
		require.Equal(t, -300*time.Millisecond, sharp.current(ours+1000).Ahead, "a step of our own shows at once")
	})
	require.Positive(t, none.next(ours, math.MaxUint64, time.Second, trip).Ahead)
	require.Negative(t, none.next(ours, 0, time.Second, trip).Ahead)
}

func TestBothEndsSeeAClockGoWrongAndBePutRight(t *testing.T) {
	var offset atomic.Int64
	settable := func(c *Config, _ *timing) {
		c.Clock = func() chain.Time { return chain.TimeOf(time.Now().Add(time.Duration(offset.Load()))) }
	}
	quick := sweepingEvery(50 * time.Millisecond)
	wrong, right := newNode(t, settable, quick), newNode(t, quick)
	linkUp(wrong, right)
	wrong.Know([]chain.PublicKey{right.key})
	right.Know([]chain.PublicKey{wrong.key})
	sees := func(n, other *node, want time.Duration) bool {
		gap, known := n.ClockGap(other.ID())
		return known && (gap.Ahead+want).Abs()+gap.Error < time.Second
	}
	for _, lead := range []time.Duration{0, -time.Minute, 0} {
		offset.Store(int64(lead))
		await(t, "both have the lead", func() bool { return sees(wrong, right, lead) && sees(right, wrong, -lead) })
	}
}
