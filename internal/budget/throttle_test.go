package budget

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// crowd has 100 connections of one host want time without end, and returns how much they have got.
func crowd(t *testing.T, throttle *Throttle) *atomic.Int64 {
	var got atomic.Int64
	for port := range 100 {
		go func() {
			for c := NewCaller(fmt.Sprintf("192.0.2.1:%d", port), nil); throttle.Await(c, time.Millisecond, t.Context().Done()); {
				got.Add(int64(time.Millisecond))
			}
		}()
	}
	return &got
}

func timeTurns(t *testing.T, throttle *Throttle, c *Caller, turns int) time.Duration {
	began := time.Now()
	for range turns {
		require.True(t, throttle.Await(c, time.Millisecond, nil))
	}
	return time.Since(began)
}

func TestCrowdGetsTheThrottlesShareAndDelaysNobodyElseForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := NewThrottle(0.5)
		got := crowd(t, throttle)
		time.Sleep(10 * time.Second)
		require.InDelta(t, 5, time.Duration(got.Load()).Seconds(), 0.1)

		require.LessOrEqual(t, timeTurns(t, throttle, NewCaller("192.0.2.2:1", nil), 50), 50*releaseEvery, "another host")
		require.LessOrEqual(t, timeTurns(t, throttle, NewCaller("192.0.2.1:1000", nil), 1), releaseEvery, "a newcomer on the crowd's host")
		useful := NewCaller("192.0.2.1:1001", nil)
		useful.Earn(time.Hour)
		require.Zero(t, timeTurns(t, throttle, useful, int(mostCredit/time.Millisecond)))
		require.Positive(t, timeTurns(t, throttle, useful, 1))
	})
}

func TestCrowdThatKeepsConnectingAfreshDoesNotPassALightCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := NewThrottle(1)
		for range 100 {
			go func() {
				for more := true; more; {
					more = throttle.Await(NewCaller("192.0.2.1:1", nil), time.Millisecond, t.Context().Done())
				}
			}()
		}
		time.Sleep(time.Second)
		require.Less(t, timeTurns(t, throttle, NewCaller("192.0.2.1:2", nil), 3), 400*time.Millisecond)
	})
}

func TestACrowdStartsFewCallsBetweenTwoStepsOfTheProcessesOwnWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callers, steps = 1000, 1000
	var calls atomic.Int64
	throttle := NewThrottle(1)
	for port := range callers {
		go func() {
			for c := NewCaller(fmt.Sprintf("192.0.2.1:%d", port), nil); throttle.Yield(t.Context(), c); {
				calls.Add(1)
			}
		}()
	}
	for range steps {
		runtime.Gosched()
	}
	require.Positive(t, calls.Load())
	require.Less(t, calls.Load(), int64(steps*callers/50))
}

func TestDearWorkHoldsOthersBackBrieflyAndIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, dear, other := NewThrottle(1), NewCaller("192.0.2.1:1", func() {}), NewCaller("192.0.2.2:1", nil)
		throttle.Charge(dear, time.Minute)
		time.AfterFunc(time.Millisecond, dear.Cut)
		require.False(t, throttle.Await(dear, time.Millisecond, nil))
		require.LessOrEqual(t, timeTurns(t, throttle, other, 1), longestDebt+releaseEvery)
		time.Sleep(time.Minute)
		require.Zero(t, timeTurns(t, throttle, other, 1))
		require.Len(t, throttle.callers, 1)
	})
}
