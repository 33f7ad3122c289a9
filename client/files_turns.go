package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"harbor/api"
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
)

var errSlow = errors.New("it moved the file too slowly")

// A transfer moves a file to or from one node, and calls moved with the size of each part.
type transfer func(ctx context.Context, n *node, moved func(bytes int)) error

// eachNode tries a transfer on one node after another, until it has worked on so many or none are
// left. Files are too large to ask two nodes at once, so a status call first passes over the frozen.
func (l *Ledger) eachNode(ctx context.Context, enough int, do transfer) error {
	if err := l.checkUsable(); err != nil {
		return err
	}
	first := int(l.preferred.Load()) % len(l.nodes)
	queue, silent := slices.Concat(l.nodes[first:], l.nodes[:first]), map[*node]bool{}
	failure, worked, rate := &NodeError{Ledger: l.name}, 0, int64(firstRate)
	for len(queue) > 0 && worked < enough && ctx.Err() == nil {
		n := queue[0]
		queue, failure.Asked = queue[1:], min(failure.Asked+1, len(l.nodes))
		moved, err := l.tryTransfer(ctx, n, rate, do)
		switch {
		case err == nil:
			worked++
			continue
		case errors.Is(err, errSilent) && !silent[n] && len(l.nodes) > 1:
			// Its name may have been slow to look up. The dial goes on while a few others have their turn.
			silent[n], queue = true, slices.Insert(queue, min(opinions, len(queue)), n)
		case errors.Is(err, errSlow) && moved >= api.FilePartBytes && rate > lastRate:
			rate, queue = rate/2, append(queue, n)
		}
		failure.note(n, err)
	}
	switch {
	case worked > 0:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return failure
}

// tryTransfer gives one node its turn, in which each byte earns time at rate.
func (l *Ledger) tryTransfer(ctx context.Context, n *node, rate int64, do transfer) (moved int64, _ error) {
	attempt, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(max(l.client.options.Patience/time.Duration(len(l.nodes)), 3*hedgeAfter), func() { cancel(errSilent) })
	status, err := l.askStatus(attempt, n)
	if silence.Stop(); err != nil {
		return 0, causeOf(attempt, err)
	}
	deadline := time.Now().Add(partWithin + time.Duration(min(status.StateBytes, maxFileBytes)>>20)*slowestMiB)
	watchdog := time.AfterFunc(time.Until(deadline), func() { cancel(errSlow) })
	defer watchdog.Stop()
	err = do(attempt, n, func(bytes int) {
		left := min(time.Until(deadline)+time.Duration(bytes)*time.Second/time.Duration(rate), partWithin)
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
