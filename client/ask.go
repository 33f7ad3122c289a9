package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"harbor/internal/sleep"
)

const (
	// hedgeAfter is how long a node may be silent before the next is asked as well.
	hedgeAfter = 600 * time.Millisecond
	// retryAfter is the pause before asking again when every node was busy or behind.
	retryAfter = 150 * time.Millisecond
	// opinions is how many nodes are asked about what none can prove, such as a bad request.
	opinions = 3
	// widestHedge is the most nodes that a caller in a hurry adds at once.
	widestHedge = 4
)

// A NodeError is why no node served a call. It holds the most telling of their errors.
type NodeError struct {
	Ledger string
	// URL is the node that gave Err, of Asked in all.
	URL   string
	Asked int
	Err   error
	// pruned counts the nodes that, when last asked, said that they no longer hold the block.
	pruned int
}

func (e *NodeError) Error() string {
	cause := e.Err.Error()
	if status, ok := errors.AsType[*connect.Error](e.Err); ok {
		cause = status.Message()
	}
	switch {
	case e.mayBeKept():
		return fmt.Sprintf("%s: %.400s (%d of %d nodes said so, and the others, which may keep it, did not serve)", e.Ledger, cause, e.pruned, e.Asked)
	case isVerdict(e.Err):
		return fmt.Sprintf("%s: %.400s", e.Ledger, cause)
	case e.Asked == 1:
		return fmt.Sprintf("the node at %s did not serve %s: %.400s; check that it runs, or ask another", e.URL, e.Ledger, cause)
	default:
		return fmt.Sprintf("none of %d nodes served %s (%s: %.400s); check that the network is up", e.Asked, e.Ledger, e.URL, cause)
	}
}

func (e *NodeError) Unwrap() error { return e.Err }

// mayBeKept reports whether some nodes have pruned a block, and others have not said.
func (e *NodeError) mayBeKept() bool {
	return connect.CodeOf(e.Err) == connect.CodeOutOfRange && e.pruned < e.Asked
}

// IsOutage reports whether a call failed only because no node served it, so that it may succeed later.
func IsOutage(err error) bool {
	_, unserved := errors.AsType[*NodeError](err)
	return unserved && !errors.Is(err, ErrCheckpointTooOld)
}

var errSilent = errors.New("it did not answer in time")

// isVerdict reports whether a node says that the request, rather than the node, is at fault.
func isVerdict(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeOutOfRange, connect.CodeFailedPrecondition:
		return connect.IsWireError(err)
	default:
		return false
	}
}

// isPassing reports whether a node is up and expects to serve the request soon.
func isPassing(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && (code == connect.CodeUnavailable || code == connect.CodeResourceExhausted)
}

// note keeps err if it says more than a failure to connect would.
func (e *NodeError) note(n *node, err error) {
	unreachable := connect.CodeOf(err) == connect.CodeUnavailable && !connect.IsWireError(err)
	if e.Err == nil || !unreachable && !isVerdict(e.Err) {
		e.URL, e.Err = n.url, err
	}
}

// A call asks one node and verifies its answer.
type call[T any] func(context.Context, *node) (T, error)

// ask returns the first good answer of any node. wait is how long the call tells a node to wait.
func ask[T any](ctx context.Context, l *Ledger, wait time.Duration, do call[T]) (T, error) {
	return askLong(ctx, l, wait, nil, do)
}

// askLong is ask for an answer that may take long to arrive, whose bytes the call counts in flow.
func askLong[T any](ctx context.Context, l *Ledger, wait time.Duration, flow *inflow, do call[T]) (answer T, err error) {
	if err := l.checkUsable(); err != nil {
		return answer, err
	}
	if err := l.liftDoubt(ctx); err != nil {
		return answer, err
	}
	widest := 1
	if deadline, set := ctx.Deadline(); set && time.Until(deadline) < l.client.options.Patience/2 {
		widest = widestHedge
	}
	patient, cancel := flow.within(ctx, l.client.options.Patience+wait)
	defer cancel()
	failure := &NodeError{Ledger: l.name}
	for {
		answer, outcome := askAround(patient, l, wait, widest, flow, do, failure)
		if outcome == answered {
			return answer, nil
		}
		if outcome == hopeless || !sleep.For(patient, retryAfter) {
			if ctx.Err() != nil {
				return answer, context.Cause(ctx)
			}
			return answer, failure
		}
	}
}

// briefly is for a look-up that has another way to go on. Its failure proves nothing.
func briefly[T any](ctx context.Context, lookUp func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshWithin)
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
// one is slow, since a frozen process looks no different. Each silence doubles how many are added, up to widest.
// An answer that goes on arriving may be junk, so meanwhile those that were out of reach are asked again, in turn.
func askAround[T any](ctx context.Context, l *Ledger, wait time.Duration, widest int, flow *inflow, do call[T], failure *NodeError) (none T, _ roundOutcome) {
	type reply struct {
		index  int
		answer T
		err    error
		took   time.Duration
		again  bool
	}
	nodes := l.nodes()
	replies := make(chan reply, len(nodes))
	first, asked, verdicts, outcome := int(l.preferred.Load()), 0, 0, hopeless
	wanted, width := 1, 1
	failure.pruned = 0
	hedge := time.NewTimer(0)
	defer hedge.Stop()
	askAt := func(index int, again bool) {
		began := time.Now()
		answer, err := do(ctx, nodes[index])
		replies <- reply{index, answer, err, time.Since(began), again}
	}
	var unreached []int
	secondChances := flow.secondChances()
	for failed := 0; failed < len(nodes); {
		for asked < min(wanted, len(nodes)) {
			go askAt((first+asked)%len(nodes), false)
			asked++
			failure.Asked = max(failure.Asked, asked)
			hedge.Reset(wait + hedgeAfter)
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
			width = min(2*width, widest)
			wanted += width
		case <-secondChances:
			if len(unreached) > 0 {
				go askAt(unreached[0], true)
				unreached = unreached[1:]
			}
		case r := <-replies:
			if r.err == nil {
				l.preferred.Store(int64(r.index))
				return r.answer, answered
			}
			if r.took < brokenOffAfter && !isVerdict(r.err) {
				unreached = append(unreached, r.index)
			}
			if r.again {
				continue
			}
			if failed++; ctx.Err() == nil {
				wanted++
				failure.note(nodes[r.index], r.err)
			}
			if isPassing(r.err) {
				outcome = worthRetrying
			}
			// However many nodes have pruned a block, the next may keep it.
			if connect.CodeOf(r.err) == connect.CodeOutOfRange {
				failure.pruned++
			} else if isVerdict(r.err) {
				if verdicts++; verdicts == opinions {
					return none, hopeless
				}
			}
		case <-ctx.Done():
			failed = len(nodes)
		}
	}
	// The next call starts with those that this one did not get to.
	l.preferred.CompareAndSwap(int64(first), int64((first+asked)%len(nodes)))
	if failure.Err == nil {
		failure.note(nodes[first%len(nodes)], errSilent)
	}
	if failure.pruned > 0 {
		failure.Asked = len(nodes)
	}
	return none, outcome
}

// askFresh is ask for answers that can be true and yet poor, such as an old one from a node that is
// cut off. If judge is not content it tries a few more nodes, and returns the highest ranked.
func askFresh[T any](ctx context.Context, l *Ledger, wait time.Duration, do call[T], judge func(T) (rank uint64, content bool)) (T, error) {
	best, err := ask(ctx, l, wait, do)
	if err != nil {
		return best, err
	}
	bestRank, content := judge(best)
	// Having an answer already, the caller should not wait long for a better one.
	ctx, cancel := context.WithTimeout(ctx, 3*hedgeAfter)
	defer cancel()
	for asked := 1; !content && asked < min(opinions, len(l.nodes())); asked++ {
		l.moveOn()
		if next, err := ask(ctx, l, 0, do); err == nil {
			var rank uint64
			if rank, content = judge(next); rank >= bestRank {
				best, bestRank = next, rank
			}
		}
	}
	return best, nil
}

// moveOn makes the next call start at another node.
func (l *Ledger) moveOn() { l.preferred.Store((l.preferred.Load() + 1) % int64(len(l.nodes()))) }

func (l *Ledger) checkUsable() error {
	if len(l.nodes()) == 0 {
		return fmt.Errorf("the profile has no URL for ledger %s; add one, or name a node", l.name)
	}
	l.client.lookForMoves()
	_, err := l.client.checkpoint()
	return err
}
