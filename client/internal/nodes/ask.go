package nodes

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbor/internal/sleep"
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
	return askLong(ctx, p, Timing{Wait: wait}, nil, do)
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
	return askLong(ctx, p, timing, nil, do)
}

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

type roundOutcome int

const (
	answered roundOutcome = iota
	worthRetrying
	hopeless
)

// askAround asks nodes until each has failed once. The next is asked at once when one fails, and also when
// one is slow, since a frozen process looks no different.
// An answer that goes on arriving may be junk, so meanwhile those that were out of reach are asked again, in turn.
// Once all have been asked, a silent one is asked again, since it may be a balancer that chose a frozen node.
func askAround[T any](ctx context.Context, p *Pool, timing Timing, flow *inflow, do Call[T], failure *Error) (none T, _ roundOutcome) {
	type reply struct {
		index  int
		answer T
		err    error
		took   time.Duration
		again  bool
	}
	nodes := p.All()
	replies := make(chan reply, len(nodes)+mostRepeats)
	first, asked, verdicts, outcome := int(p.preferred.Load()), 0, 0, hopeless
	wanted, width := 1, 1
	failure.pruned, failure.proxy = 0, nil
	hedge := time.NewTimer(0)
	defer hedge.Stop()
	askAt := func(index int, again bool) {
		began := time.Now()
		answer, err := do(ctx, nodes[index])
		replies <- reply{index, answer, err, time.Since(began), again}
	}
	var unreached, silent []int
	repeats, arrived := 0, flow.arrived()
	var repeat <-chan time.Time
	secondChances := flow.secondChances()
	for failed := 0; failed < len(nodes); {
		for asked < min(wanted, len(nodes)) {
			go askAt((first+asked)%len(nodes), false)
			silent = append(silent, (first+asked)%len(nodes))
			asked++
			failure.Asked = max(failure.Asked, asked)
			if hedge.Reset(timing.Wait + HedgeAfter); asked == len(nodes) {
				repeat = time.After(timing.Wait + repeatAfter)
			}
		}
		select {
		case <-hedge.C:
			if verdicts > 1 {
				return none, hopeless
			}
			if delay := flow.delaysHedge(); delay > 0 {
				hedge.Reset(delay)
				continue
			}
			if timing.Widening {
				width = min(2*width, widestHedge)
			}
			wanted += width
		case <-repeat:
			if repeats < mostRepeats && flow.arrived() == arrived {
				go askAt(silent[repeats%len(silent)], true)
				repeats++
				repeat = time.After(timing.Wait + repeatAfter)
			}
		case <-secondChances:
			if len(unreached) > 0 {
				go askAt(unreached[0], true)
				unreached = unreached[1:]
			}
		case r := <-replies:
			if r.err == nil {
				p.preferred.Store(int64(r.index))
				return r.answer, answered
			}
			if r.took < brokenOffAfter && !isVerdict(r.err) {
				unreached = append(unreached, r.index)
			}
			if r.again {
				continue
			}
			silent = slices.DeleteFunc(silent, func(index int) bool { return index == r.index })
			if failed++; ctx.Err() == nil {
				wanted++
				failure.note(nodes[r.index], r.err)
			}
			if isPassing(r.err) {
				outcome = worthRetrying
				errors.As(r.err, &failure.proxy)
			}
			// However many nodes have pruned a block, the next may keep it.
			if connect.CodeOf(r.err) == connect.CodeOutOfRange {
				failure.pruned++
			} else if isVerdict(r.err) {
				if verdicts++; verdicts == Opinions {
					return none, hopeless
				}
			}
		case <-ctx.Done():
			failed = len(nodes)
		}
	}
	// The next call starts with those that this one did not get to.
	p.preferred.CompareAndSwap(int64(first), int64((first+asked)%len(nodes)))
	if failure.Err == nil {
		failure.note(nodes[first%len(nodes)], ErrSilent)
	}
	if failure.pruned > 0 {
		failure.Asked = len(nodes)
	}
	return none, outcome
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
