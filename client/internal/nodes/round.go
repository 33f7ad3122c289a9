package nodes

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
)

type roundOutcome int

const (
	answered roundOutcome = iota
	worthRetrying
	hopeless
)

// errPartial comes with an answer that is true, but less than a sound node gives. Being small, it can outrun a whole one.
// So it is taken only once no other is on its way.
var errPartial = errors.New("it gave only a part of what was asked")

// A round asks each of a pool's nodes for one answer. Nodes go by their indexes.
type round[T any] struct {
	nodes   []*Node
	do      Call[T]
	replies chan reply[T]
	failure *Error
	// first is the node that is asked first, and asked counts those that have had their turn.
	first, asked int
	// wanted is how many should have been asked by now.
	wanted int
	// failed counts the nodes whose first try has failed, and verdicts those of them that refused the request itself.
	failed, verdicts int
	// silent are yet to end their first try, and unreached have failed so soon that they seem to be out of reach.
	silent, unreached []int
	// outcome is the round's, unless a node still answers.
	outcome roundOutcome
	// partial is the last reply with errPartial.
	partial *reply[T]
}

// A reply is how one try at one node ended.
type reply[T any] struct {
	index  int
	answer T
	err    error
	took   time.Duration
	// again means that the node had been asked before in this round.
	again bool
}

// askAround asks nodes until each has failed once. The next is asked at once when one fails, and also when
// one is slow, since a frozen process looks no different.
// An answer that goes on arriving may be junk, so meanwhile those that were out of reach are asked again, in turn.
// Once all have been asked, a silent one is asked again, since it may be a balancer that chose a frozen node.
func askAround[T any](ctx context.Context, p *Pool, timing Timing, flow *inflow, do Call[T], failure *Error) (T, roundOutcome) {
	nodes := p.All()
	r := &round[T]{
		nodes: nodes, do: do, replies: make(chan reply[T], len(nodes)+mostRepeats), failure: failure,
		first: int(p.preferred.Load()), wanted: 1, outcome: hopeless,
	}
	failure.pruned, failure.proxy = 0, nil
	hedge, width := time.NewTimer(0), 1
	defer hedge.Stop()
	repeats, arrived := 0, flow.arrived()
	var repeat <-chan time.Time
	secondChances := flow.secondChances()
	for r.failed < len(nodes) {
		for r.asked < min(r.wanted, len(nodes)) {
			r.askNext(ctx)
			if hedge.Reset(timing.Wait + HedgeAfter); r.asked == len(nodes) {
				repeat = time.After(timing.Wait + repeatAfter)
			}
		}
		select {
		case <-hedge.C:
			if r.verdicts > 1 {
				return r.partialOr(p, hopeless)
			}
			if delay := flow.delaysHedge(); delay > 0 {
				hedge.Reset(delay)
				continue
			}
			if timing.Widening {
				width = min(2*width, widestHedge)
			}
			r.wanted += width
		case <-repeat:
			if repeats < mostRepeats && flow.arrived() == arrived {
				go r.ask(ctx, r.silent[repeats%len(r.silent)], true)
				repeats++
				repeat = time.After(timing.Wait + repeatAfter)
			}
		case <-secondChances:
			if len(r.unreached) > 0 {
				go r.ask(ctx, r.unreached[0], true)
				r.unreached = r.unreached[1:]
			}
		case got := <-r.replies:
			if got.err == nil {
				p.preferred.Store(int64(got.index))
				return got.answer, answered
			}
			if errors.Is(got.err, errPartial) {
				r.partial = &got
			}
			if r.noteFailure(ctx, got); r.verdicts == Opinions || r.partial != nil && len(r.silent) == 0 {
				return r.partialOr(p, hopeless)
			}
		case <-ctx.Done():
			r.failed = len(nodes)
		}
	}
	// The next call starts with those that this one did not get to.
	p.preferred.CompareAndSwap(int64(r.first), int64(r.next()))
	return r.partialOr(p, r.giveUp())
}

// partialOr ends a round that has brought no whole answer.
func (r *round[T]) partialOr(p *Pool, outcome roundOutcome) (none T, _ roundOutcome) {
	if r.partial == nil {
		return none, outcome
	}
	p.Prefer(r.partial.index)
	return r.partial.answer, answered
}

func (r *round[T]) next() int { return (r.first + r.asked) % len(r.nodes) }

func (r *round[T]) askNext(ctx context.Context) {
	go r.ask(ctx, r.next(), false)
	r.silent = append(r.silent, r.next())
	r.asked++
	r.failure.Asked = max(r.failure.Asked, r.asked)
}

// ask runs on a goroutine of its own, so it uses only the fields that never change.
func (r *round[T]) ask(ctx context.Context, index int, again bool) {
	began := time.Now()
	answer, err := r.do(ctx, r.nodes[index])
	r.replies <- reply[T]{index, answer, err, time.Since(began), again}
}

// noteFailure counts each node once, however often it is asked.
func (r *round[T]) noteFailure(ctx context.Context, got reply[T]) {
	if got.took < brokenOffAfter && !isVerdict(got.err) {
		r.unreached = append(r.unreached, got.index)
	}
	if got.again {
		return
	}
	r.silent = slices.DeleteFunc(r.silent, func(index int) bool { return index == got.index })
	if r.failed++; ctx.Err() == nil {
		r.wanted++
		r.failure.note(r.nodes[got.index], got.err)
	}
	if isPassing(got.err) {
		r.outcome = worthRetrying
		errors.As(got.err, &r.failure.proxy)
	}
	// However many nodes have pruned a block, the next may keep it.
	if connect.CodeOf(got.err) == connect.CodeOutOfRange {
		r.failure.pruned++
	} else if isVerdict(got.err) {
		r.verdicts++
	}
}

// giveUp completes the failure of a round in which no node has answered.
func (r *round[T]) giveUp() roundOutcome {
	if r.failure.Err == nil {
		r.failure.note(r.nodes[r.first%len(r.nodes)], ErrSilent)
	}
	if r.failure.pruned > 0 {
		r.failure.Asked = len(r.nodes)
	}
	return r.outcome
}
