package relay

import (
	"context"
	"time"

	"harbor/internal/sleep"
)

const (
	// longWait is how long an idle relay sleeps in one call to a node.
	longWait = 25 * time.Second
	// haltedWait is short because a halted node has no news to give, while the provider may have some.
	haltedWait = 400 * time.Millisecond
	// shortestPause keeps a node that always answers at once from making the relay spin.
	shortestPause = 5 * time.Millisecond
	// A node that fails is asked again after firstRetry, doubling up to longestRetry.
	firstRetry   = 50 * time.Millisecond
	longestRetry = time.Second
)

// watchTurns calls act with each of a node's answers, until ctx ends.
func watchTurns(ctx context.Context, node Node, act func(turn Turn, newEvidence bool)) {
	var last Turn
	poll(ctx, func(ctx context.Context) error {
		wait := longWait
		if last.Halted {
			wait = haltedWait
		}
		turn, err := node.AwaitTurn(ctx, last, wait)
		if err != nil {
			// The node may come back with an older disk, and want a height that was served before.
			last.Height = 0
			return err
		}
		act(turn, turn.Digest != last.Digest)
		if !turn.Wanted {
			turn.Height = last.Height
		}
		last = turn
		return nil
	})
}

// watchBlocks calls act for each new block of a node, until ctx ends.
func watchBlocks(ctx context.Context, node Node, act func()) {
	var last uint64
	poll(ctx, func(ctx context.Context) (err error) {
		if last, err = node.AwaitHeight(ctx, last, longWait); err == nil {
			act()
		}
		return err
	})
}

// watchNextBlock calls act for a node's first new block after each ring, until ctx ends. Among many validators
// a turn is rare, and a call for every block would be a tenth of an idle node's work.
func watchNextBlock(ctx context.Context, node Node, bell sleep.Bell, act func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-bell:
		}
		callCtx, cancel := context.WithTimeout(ctx, longWait+tripTimeout)
		if present, err := node.AwaitHeight(callCtx, 0, longWait); err == nil {
			if next, err := node.AwaitHeight(callCtx, present, longWait); err == nil && next > 0 {
				act()
			}
		}
		cancel()
	}
}

func poll(ctx context.Context, call func(context.Context) error) {
	for pause := shortestPause; ; {
		callCtx, cancel := context.WithTimeout(ctx, longWait+tripTimeout)
		if err := call(callCtx); err != nil {
			pause = min(max(2*pause, firstRetry), longestRetry)
		} else {
			pause = shortestPause
		}
		cancel()
		if !sleep.For(ctx, pause) {
			return
		}
	}
}
