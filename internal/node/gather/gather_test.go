package gather

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A recorder's groups each take a millisecond.
type recorder struct {
	mutex  sync.Mutex
	groups [][]int
}

func (r *recorder) run(items []int, _ func()) {
	time.Sleep(time.Millisecond)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groups = append(r.groups, items)
}

func (r *recorder) hasRun(item int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.groups, func(group []int) bool { return slices.Contains(group, item) })
}

func TestALoneCallerAndFullGroupsNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := New(100, new(recorder).run), time.Now()
		for item := range 10 {
			g.Do(item, 1)
		}
		require.Equal(t, 10*time.Millisecond, time.Since(began))
		var callers sync.WaitGroup
		for item := range 10 {
			callers.Go(func() { g.Do(item, 100) })
		}
		callers.Wait()
		require.Equal(t, 11*time.Millisecond, time.Since(began))
	})
}

func TestACrowdRunsInFewGroupsAndEachItemOnceBeforeItsCallReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(recorder)
		g := New(1000, r.run)
		var callers sync.WaitGroup
		for item := range 2000 {
			callers.Go(func() {
				began := time.Now()
				g.Do(item, 1)
				if !r.hasRun(item) || time.Since(began) > longestLinger+2*time.Millisecond {
					t.Errorf("call %d returned early or late", item)
				}
			})
			time.Sleep(50 * time.Microsecond)
		}
		callers.Wait()
		require.Len(t, slices.Concat(r.groups...), 2000)
		require.Less(t, len(r.groups), 30)
	})
}

func TestAGroupThatHasYieldedHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung, began := make(chan struct{}), time.Now()
		g := New(100, func(items []bool, yield func()) {
			yield()
			if items[0] {
				<-hung
			}
		})
		go g.Do(true, 1)
		synctest.Wait()
		g.Do(false, 1)
		close(hung)
		require.Zero(t, time.Since(began))
	})
}

func TestNoCallerTakesAGroupThatPanickedForDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, outcomes := New(100, func([]int, func()) { time.Sleep(time.Millisecond); panic("broken") }), make(chan any)
		for item := range 5 {
			go func() {
				defer func() { outcomes <- recover() }()
				g.Do(item, 1)
			}()
		}
		for range 5 {
			require.NotNil(t, <-outcomes)
		}
	})
}
