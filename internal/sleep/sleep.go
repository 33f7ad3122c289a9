// Package sleep has the two ways in which a goroutine rests: for a time, or until it is rung.
package sleep

import (
	"context"
	"time"
)

// For waits for a span, and reports whether ctx is still alive after it. It returns early if not.
func For(ctx context.Context, span time.Duration) bool {
	select {
	case <-time.After(span):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// A Bell wakes the one goroutine that receives from it. Rings that come while it is busy merge into one.
type Bell chan struct{}

// NewBell returns a bell that has not been rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}
