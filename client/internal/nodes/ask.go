package nodes

import (
	"context"
	"sync"
	"time"

	"harbor/internal/sleep"
	"harbor/internal/sockopt"
)

const (
	// HedgeAfter is how long a node may be silent before the next is asked as well.
	HedgeAfter = 600 * time.Millisecond
	// RetryAfter is the pause before asking again when every node was busy or behind.
	RetryAfter = 150 * time.Millisecond
	// Opinions is how many nodes are asked about what none can prove, such as a bad request.
	Opinions = 3
	// widestHedge is the most nodes that a caller in a hurry adds at once.
	widestHedge = 4
	// mostRepeats bounds how often a call goes again to URLs that have not answered it.
	mostRepeats = 3
	repeatAfter = 4 * HedgeAfter
	// Brief is how long a look-up gets when there is another way to go on.
	Brief = 2 * HedgeAfter
)

// A Call asks one node and verifies its answer.
type Call[T any] func(context.Context, *Node) (T, error)

// Ask returns the first good answer of any node. wait is how long the call tells a node to wait.
func Ask[T any](ctx context.Context, p *Pool, wait time.Duration, do Call[T]) (T, error) {
	return AskTimed(ctx, p, Timing{Wait: wait}, do)
}

// Timing says how long a call may take.
type Timing struct {
	// Wait is how long a sound node may take before it answers. The next node is asked that much later.
	Wait time.Duration
	// Extra is added to the patience, and delays no further node.
	Extra time.Duration
	// Widening doubles, at each silence, how many more nodes are asked.
	Widening bool
}

// AskTimed is Ask with all of a Timing.
func AskTimed[T any](ctx context.Context, p *Pool, timing Timing, do Call[T]) (T, error) {
	began := time.Now()
	answer, err := askLong(ctx, p, timing, nil, do)
	// Two silent name servers use up the patience before any node is reached. The dials have gone on meanwhile.
	if IsUnserved(err) && time.Since(began) >= p.Patience && areLookupsSlow() {
		return askLong(ctx, p, timing, nil, do)
	}
	return answer, err
}

// areLookupsSlow is a variable for tests.
var areLookupsSlow = sockopt.AreLookupsSlow

// askLong is Ask for an answer that may take long to arrive, whose bytes the call counts in flow.
func askLong[T any](ctx context.Context, p *Pool, timing Timing, flow *inflow, do Call[T]) (answer T, err error) {
	if err := p.Check(); err != nil {
		return answer, err
	}
	if deadline, set := ctx.Deadline(); set && time.Until(deadline) < p.Patience/2 {
		timing.Widening = true
	}
	patient, cancel := flow.within(ctx, p.Patience+timing.Wait+timing.Extra)
	defer cancel()
	failure := &Error{Ledger: p.Ledger}
	for grown := RetryAfter; ; grown = min(2*grown, Brief) {
		answer, outcome := askAround(patient, p, timing, flow, do, failure)
		if outcome == answered {
			return answer, nil
		}
		pause := RetryAfter
		if proxy := failure.proxy; proxy != nil {
			// A proxy may count the calls that it refuses.
			pause = max(grown, min(proxy.RetryAfter, p.Patience/2))
		}
		if outcome == hopeless || !sleep.For(patient, pause) {
			if ctx.Err() != nil {
				return answer, context.Cause(ctx)
			}
			return answer, failure
		}
	}
}

// Briefly is for a look-up that has another way to go on. Its failure proves nothing.
func Briefly[T any](ctx context.Context, lookUp func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, Brief)
	defer cancel()
	return lookUp(ctx)
}

// surveyWithin is how long a call to all waits for nodes that are frozen or cut off.
const surveyWithin = 3 * time.Second

// AskAll runs a call on every node at once, and waits briefly for those that are frozen or cut off.
func (p *Pool) AskAll(ctx context.Context, do func(context.Context, *Node)) {
	ctx, cancel := context.WithTimeout(ctx, surveyWithin)
	defer cancel()
	var asking sync.WaitGroup
	for _, n := range p.All() {
		asking.Go(func() { do(ctx, n) })
	}
	asking.Wait()
}

// Either returns the answer of whichever of two look-ups first gives one, or else the first one's error. The second
// begins when the first fails or is slow.
func Either[T any](ctx context.Context, first, second func(context.Context) (T, error)) (T, error) {
	ctx, isAnswered := context.WithCancel(ctx)
	defer isAnswered()
	askSecond := sync.OnceValues(func() (T, error) {
		answer, err := second(ctx)
		if err == nil {
			isAnswered()
		}
		return answer, err
	})
	defer time.AfterFunc(HedgeAfter, func() { _, _ = askSecond() }).Stop()
	answer, err := first(ctx)
	if err != nil {
		if other, otherErr := askSecond(); otherErr == nil {
			return other, nil
		}
	}
	return answer, err
}
