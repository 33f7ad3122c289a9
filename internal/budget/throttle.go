package budget

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// releaseEvery is how often those who wait for a Throttle are let go.
	releaseEvery = 10 * time.Millisecond
	// burstFor is how much unused time a Throttle saves up, and longestDebt how long it holds everyone
	// back for work that turned out dear.
	burstFor, longestDebt = 100 * time.Millisecond, 20 * time.Millisecond
	// halfLife is how soon it forgets who used what.
	halfLife = time.Second
	// Callers who have used up to lightUse go in the order in which they came. Otherwise a crowd that
	// keeps connecting afresh would pass everyone who is on a second step.
	lightUse = 2 * time.Millisecond
	// mostCredit bounds what one caller can earn ahead.
	mostCredit = 200 * time.Millisecond
)

// A Throttle shares out processor time. Goroutines have no priorities, so the only way to put the
// process's own work first is to keep callers' work from starting. When they want more than there is,
// the host that has lately used least goes first, and within it the connection that has.
type Throttle struct {
	cores float64
	// turnstile lets one caller at a time wait behind the process's other goroutines.
	turnstile *Queue

	mu sync.Mutex
	// left is the time that may be used now, as of filledAt. It is negative after work that was dear.
	left              time.Duration
	filledAt, fadedAt time.Time
	callers           map[*Caller]time.Duration
	hosts             map[netip.Addr]time.Duration
	// While any wait, a timer is set for release.
	waiting []*waiter
}

type waiter struct {
	caller *Caller
	cost   time.Duration
	gone   <-chan struct{}
	turn   chan struct{}
	// These are looked up once for each release.
	hostUsed, used time.Duration
}

// NewThrottle returns a throttle to so many cores.
func NewThrottle(cores float64) *Throttle {
	return &Throttle{cores: cores, turnstile: NewQueue(1), callers: map[*Caller]time.Duration{}, hosts: map[netip.Addr]time.Duration{}}
}

// Await pays for work that is about to start, and returns in the caller's turn. It is false if the
// caller was cut off first, or gone closed.
func (t *Throttle) Await(c *Caller, cost time.Duration, gone <-chan struct{}) bool {
	if c.useCredit(cost) {
		return true
	}
	t.mu.Lock()
	if t.refill(); t.left > 0 && len(t.waiting) == 0 {
		t.spend(c, cost)
		t.mu.Unlock()
		return true
	}
	w := &waiter{caller: c, cost: cost, gone: gone, turn: make(chan struct{})}
	if t.waiting = append(t.waiting, w); len(t.waiting) == 1 {
		time.AfterFunc(releaseEvery, t.release)
	}
	t.mu.Unlock()
	select {
	case <-w.turn:
		return true
	case <-c.gone:
	case <-gone:
	}
	return false
}

// Yield returns once all goroutines that were ready to run have had a thread, or false if ctx ends first.
//
// A throttle's share is of the threads, and a process may get far less processor than it has threads. Callers would then
// fill the scheduler's queue, and each vote would wait behind them all. Yielding one at a time puts their work last
// instead. It costs next to nothing while a thread is idle.
func (t *Throttle) Yield(ctx context.Context, c *Caller) bool {
	return t.turnstile.Do(ctx, c, func() error { runtime.Gosched(); return nil }) == nil
}

// Charge pays for work that has been done, or must not wait. It delays the caller's next turn.
func (t *Throttle) Charge(c *Caller, cost time.Duration) {
	if c.useCredit(cost) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refill()
	t.spend(c, cost)
}

// Earn lets a caller use some time without a turn, in return for work that the process wants.
func (c *Caller) Earn(credit time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.credit = min(c.credit+credit, mostCredit)
}

func (c *Caller) useCredit(cost time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.credit < cost {
		return false
	}
	c.credit -= cost
	return true
}

func (t *Throttle) share(span time.Duration) time.Duration {
	return time.Duration(float64(span) * t.cores)
}

func (t *Throttle) refill() {
	now := time.Now()
	t.left, t.filledAt = min(t.left+t.share(min(now.Sub(t.filledAt), time.Second)), t.share(burstFor)), now
	if halvings := now.Sub(t.fadedAt) / halfLife; halvings > 0 {
		t.fadedAt = now
		fade(t.callers, int(halvings))
		fade(t.hosts, int(halvings))
	}
}

func fade[Key comparable](used map[Key]time.Duration, halvings int) {
	for key := range used {
		used[key] >>= halvings
	}
	maps.DeleteFunc(used, func(_ Key, left time.Duration) bool { return left < 100*time.Microsecond })
}

func (t *Throttle) spend(c *Caller, cost time.Duration) {
	t.left = max(t.left-cost, -t.share(longestDebt))
	t.callers[c] += cost
	t.hosts[c.host] += cost
}

func (t *Throttle) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refill()
	t.waiting = slices.DeleteFunc(t.waiting, func(w *waiter) bool { return w.caller.IsCut() || isClosed(w.gone) })
	for _, w := range t.waiting {
		w.hostUsed, w.used = t.hosts[w.caller.host], max(t.callers[w.caller], lightUse)
		// As in a Budget, a quarter is not held against the process's own machine.
		if w.caller.host.IsLoopback() {
			w.hostUsed -= t.share(halfLife / 4)
		}
	}
	slices.SortStableFunc(t.waiting, func(a, b *waiter) int {
		return cmp.Or(cmp.Compare(a.hostUsed, b.hostUsed), cmp.Compare(a.used, b.used))
	})
	var served int
	for ; served < len(t.waiting) && t.left > 0; served++ {
		w := t.waiting[served]
		t.spend(w.caller, w.cost)
		close(w.turn)
	}
	if t.waiting = slices.Delete(t.waiting, 0, served); len(t.waiting) > 0 {
		time.AfterFunc(releaseEvery, t.release)
	}
}
