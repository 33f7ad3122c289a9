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

// Outlast returns a context that ends a span after ctx has, for a last step that must follow an interruption.
func Outlast(ctx context.Context, span time.Duration) (context.Context, context.CancelFunc) {
	later, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		For(later, span)
		cancel(context.Cause(ctx))
	})
	return later, func() {
		stop()
		cancel(nil)
	}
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
