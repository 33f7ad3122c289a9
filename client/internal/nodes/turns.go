package nodes

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/sleep"
	"harbor/internal/storage/snapshot"
)

const (
	// partWithin is how far a transfer may fall behind its rate, which covers a node's check of a whole file.
	partWithin = time.Minute
	// slowestMiB is how much longer the first part may take for each MiB of state, which a node may first write out.
	slowestMiB = 50 * time.Millisecond
	// A transfer must at first move firstRate bytes a second, so that a node cannot hold it by trickling. The
	// slow link may be the client's own, so each node that falls short halves the rate, down to lastRate.
	firstRate = 1 << 20
	lastRate  = firstRate >> 8
	mostLanes = 4
	// Once all lanes are taken, the newest goes from node to node, each of which gets this part of the time so far.
	slicesOfLastLane = 8
	// queueWithin is how long an export waits behind others, each of which may be of many gigabytes.
	queueWithin = time.Hour
)

var (
	errSlow    = errors.New("it moved the file too slowly")
	errGaveWay = errors.New("it had not finished when another node's turn came")
)

// A Transfer moves a file to or from one node, and calls moved with the size of each part. Several may run at once.
type Transfer func(ctx context.Context, n *Node, moved func(bytes int)) error

// A turn is how a transfer went on one node.
type turn struct {
	node  *Node
	moved int64
	err   error
}

// lanesAfter is how many nodes may send a file at once. A file is verified only at its end, so one that comes steadily
// may still be false. Each further lane comes four times as late, since it takes link and disk from a true one.
func lanesAfter(spent time.Duration) int {
	lanes := 1
	for opens := partWithin; spent >= opens && lanes < mostLanes; opens *= 4 {
		lanes++
	}
	return lanes
}

// InTurn tries a transfer on one node after another, until it has worked on so many or none are left. If one is
// enough and it takes long, others run beside it. Files are too large to do that from the start, so a status call
// first passes over the frozen.
func (p *Pool) InTurn(ctx context.Context, enough int, do Transfer) error {
	if err := p.Check(); err != nil {
		return err
	}
	racing, stop := context.WithCancel(ctx)
	var running atomic.Int64
	ended := make(chan turn)
	defer func() {
		for stop(); running.Load() > 0; running.Add(-1) {
			<-ended
		}
	}()
	began, ticker := time.Now(), time.NewTicker(partWithin)
	defer ticker.Stop()
	nodes := p.All()
	first := int(p.preferred.Load()) % len(nodes)
	queue, silent := slices.Concat(nodes[first:], nodes[:first]), map[*Node]bool{}
	// lacking are those that moved nothing. They may get the file while another holds up the end.
	var lacking []*Node
	// A node sends only a few files at once. If one was busy, those are asked again for as long as any call would.
	var busy, queued bool
	var lastTry, newestBegan time.Time
	var stopNewest context.CancelCauseFunc
	failure, worked, lanes, rate := &Error{Ledger: p.Ledger}, 0, 1, int64(firstRate)
	for worked < enough && ctx.Err() == nil && (len(queue) > 0 || running.Load() > 0) {
		if len(queue) > 0 && running.Load() < int64(lanes) {
			n, whole := queue[0], rate
			queue, failure.Asked = queue[1:], min(failure.Asked+1, len(nodes))
			running.Add(1)
			lane, stopLane := context.WithCancelCause(racing)
			stopNewest, newestBegan = stopLane, time.Now()
			go func() {
				defer stopLane(nil)
				moved, err := p.tryTransfer(lane, n, func() int64 { return whole / running.Load() }, do)
				ended <- turn{n, moved, err}
			}()
			continue
		}
		select {
		case <-ticker.C:
			if enough == 1 {
				if lanes = lanesAfter(time.Since(began)); len(queue) == 0 {
					queue, lacking = lacking, nil
				}
				// The older lanes stay, so a true file over a thin link loses nothing by this.
				if len(queue) > 0 && running.Load() == mostLanes && time.Since(newestBegan) >= time.Since(began)/slicesOfLastLane {
					stopNewest(errGaveWay)
				}
			}
		case t := <-ended:
			switch running.Add(-1); {
			case t.err == nil:
				worked++
				continue
			case errors.Is(t.err, errGaveWay):
				queue = append(queue, t.node)
			case errors.Is(t.err, ErrSilent) && !silent[t.node] && len(nodes) > 1:
				// Its name may have been slow to look up. The dial goes on while a few others have their turn.
				silent[t.node], queue = true, slices.Insert(queue, min(Opinions, len(queue)), t.node)
			case errors.Is(t.err, errSlow) && t.moved >= api.FilePartBytes && rate > lastRate:
				rate, queue = rate/2, append(queue, t.node)
			case t.moved == 0 && !errors.Is(t.err, errSlow) && !errors.Is(t.err, ErrSilent):
				lacking, busy = append(lacking, t.node), busy || isPassing(t.err)
				// The provider's nodes send many files at once, and one who asks them has other ways to go on.
				queued = queued || p.Domain.Ledger != chain.ProviderID && isPassing(t.err) && strings.Contains(t.err.Error(), api.CallsAtOnce)
			}
			failure.note(t.node, t.err)
			if worked == 0 && busy && len(queue) == 0 && running.Load() == 0 {
				if lastTry.IsZero() {
					lastTry = time.Now().Add(p.Patience)
				}
				isPatient, pause := time.Now().Before(lastTry), RetryAfter
				if !isPatient && queued {
					isPatient, pause = time.Since(lastTry) < queueWithin, Brief
				}
				if isPatient && sleep.For(ctx, pause) {
					queue, lacking, busy, queued = lacking, nil, false, false
				}
			}
		}
	}
	switch {
	case worked > 0:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return failure
}

// tryTransfer gives one node its turn, in which each byte earns time at its share of the rate.
func (p *Pool) tryTransfer(ctx context.Context, n *Node, rate func() int64, do Transfer) (moved int64, _ error) {
	attempt, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(max(p.Patience/time.Duration(len(p.All())), 3*HedgeAfter), func() { cancel(ErrSilent) })
	status, err := p.Status(attempt, n)
	if silence.Stop(); err != nil {
		return 0, causeOf(attempt, err)
	}
	deadline := time.Now().Add(partWithin + time.Duration(min(status.StateBytes, snapshot.MaxFileBytes)>>20)*slowestMiB)
	watchdog := time.AfterFunc(time.Until(deadline), func() { cancel(errSlow) })
	defer watchdog.Stop()
	err = do(attempt, n, func(bytes int) {
		left := min(time.Until(deadline)+time.Duration(bytes)*time.Second/time.Duration(rate()), partWithin)
		moved, deadline = moved+int64(bytes), time.Now().Add(left)
		watchdog.Reset(left)
	})
	return moved, causeOf(attempt, err)
}

// causeOf blames a failure on the end of ctx, if that has come.
func causeOf(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
