package nodes

import (
	"context"
	"errors"
	"sync"
	"time"

	"harbor/api"
	"harbor/internal/sleep"
)

const (
	// leastRate, in bytes a second, is the slowest at which an answer counts as arriving.
	leastRate = 16 << 10
	// mostCounted keeps a node that never finishes from holding a call for ever. The rest of a longer answer must come within the patience.
	mostCounted = api.MaxResponseBytes / 2
	// brokenOffAfter is a little under the time after which a node breaks off an answer. One that fails sooner did not lack the link.
	brokenOffAfter = 45 * time.Second
	// longestTry bounds what junk can cost. It has room for a page that is broken off, and then a smaller one.
	longestTry = 2 * time.Minute
)

// An inflow tells a long answer on a thin link from silence, by the bytes that arrive for one call from all
// nodes. Each byte earns the time that it would take at leastRate. A nil inflow earns nothing.
type inflow struct {
	mu      sync.Mutex
	counted int
	// silentAt is when the answers count as stopped, and giveUpAt when the call ends.
	silentAt, giveUpAt time.Time
	giveUp             *time.Timer
	patience           time.Duration
	// rivalAt is when another node is asked though bytes arrive, since the sender may be what is slow. Each
	// rival takes a share of the link, so rivalEvery doubles.
	rivalAt    time.Time
	rivalEvery time.Duration
	hadRival   bool
	// alone means that a node which is sending gets no rival.
	alone bool
}

// askFlowing is Ask for an answer that may take long to arrive, whose bytes the call counts in flow. If several nodes
// sent and none finished, they may have starved each other. Then it asks once more, and leaves the link to one at a time.
func askFlowing[T any](ctx context.Context, p *Pool, wait time.Duration, do func(context.Context, *Node, *inflow) (T, error)) (T, error) {
	try := func(flow *inflow) (T, error) {
		return askLong(ctx, p, Timing{Wait: wait}, flow, func(ctx context.Context, n *Node) (T, error) {
			ctx, cancel := context.WithTimeoutCause(ctx, longestTry, ErrSilent)
			defer cancel()
			answer, err := do(ctx, n, flow)
			if err != nil && errors.Is(context.Cause(ctx), ErrSilent) {
				err = ErrSilent
			}
			return answer, err
		})
	}
	flow := new(inflow)
	answer, err := try(flow)
	// The pause lets the calls that were given up drop their connections.
	if !IsUnserved(err) || !flow.wasShared() || !sleep.For(ctx, RetryAfter) {
		return answer, err
	}
	// The first may be what is slow, so the turn goes round from one such failure to the next.
	p.MoveOn()
	return try(&inflow{alone: true})
}

func (f *inflow) wasShared() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hadRival
}

// secondChances ticks when a node that has failed may be asked again. A call with no inflow is too short to need that.
func (f *inflow) secondChances() <-chan time.Time {
	if f == nil {
		return nil
	}
	return time.Tick(max(f.patience/2, HedgeAfter))
}

// within is context.WithTimeout, with the time that bytes earn. It comes before the first request.
func (f *inflow) within(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	if f == nil {
		return context.WithTimeout(ctx, patience)
	}
	ctx, cancel := context.WithCancel(ctx)
	f.patience, f.giveUpAt, f.giveUp = patience, time.Now().Add(patience), time.AfterFunc(patience, cancel)
	f.rivalEvery, f.rivalAt = patience/2, time.Now().Add(patience/2)
	return ctx, func() {
		f.giveUp.Stop()
		cancel()
	}
}

func (f *inflow) count(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.counted += bytes; f.counted > mostCounted {
		return
	}
	now, earned := time.Now(), time.Duration(bytes)*time.Second/leastRate
	// No burst earns more than a fresh start would have.
	f.silentAt = now.Add(min(max(f.silentAt.Sub(now), 0)+earned, HedgeAfter))
	left := min(f.giveUpAt.Sub(now)+earned, f.patience)
	f.giveUpAt = now.Add(left)
	f.giveUp.Reset(left)
}

// hasBegun reports whether more has arrived than refusals would account for.
func (f *inflow) hasBegun() bool { return f.arrived() > leastRate }

func (f *inflow) arrived() (bytes int) {
	if f == nil {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counted
}

// delaysHedge returns how much longer to wait before another node is asked. At zero, the caller asks one.
func (f *inflow) delaysHedge() time.Duration {
	if f == nil {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if f.silentAt.After(now) && !f.rivalAt.After(now) && !f.alone {
		f.rivalEvery, f.hadRival = 2*f.rivalEvery, true
		f.rivalAt = now.Add(f.rivalEvery)
		return 0
	}
	return max(f.silentAt.Sub(now), 0)
}
