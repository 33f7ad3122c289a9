package standing

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"harbor/client/internal/verify"
	"harbor/light"
)

// An Inquiry asks a ledger and the provider at once, with nonces that are drawn after it began. It does not end
// with any caller's context, so that a caller who always gives up early is served by what the last one started.
type Inquiry struct {
	tracker *Tracker
	began   time.Time
	newest  result[*verify.Newest]
	fate    result[Fate]
}

// A result is set once.
type result[T any] struct {
	done  chan struct{}
	once  sync.Once
	value T
	err   error
}

func (r *result[T]) set(value T, err error) {
	r.once.Do(func() {
		r.value, r.err = value, err
		close(r.done)
	})
}

func (r *result[T]) await(ctx context.Context) (none T, _ error) {
	select {
	case <-r.done:
		return r.value, r.err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func (r *result[T]) isOpen() bool {
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}

// Fate waits for the first witness that proves the ledger's fate.
func (i *Inquiry) Fate(ctx context.Context) (Fate, error) { return i.fate.await(ctx) }

// IsOver reports whether every method would answer at once.
func (i *Inquiry) IsOver() bool { return !i.newest.isOpen() && !i.fate.isOpen() }

// Standing waits for the ledger's standing. Without the provider, a ledger that has ended may show as stopped.
func (i *Inquiry) Standing(ctx context.Context) (Standing, error) {
	fate, _ := i.Fate(ctx)
	if last, hasEnded := fate.Last(); hasEnded {
		end := &light.End{Height: last}
		if fate.End != nil {
			end.Hash = fate.End.Hash
		}
		if fate.Successor != nil {
			end.Successor = fate.Successor.ID
		}
		ended, err := light.Decide(light.Question{End: end}, nil, nil, nil)
		return Standing{Standing: ended}, err
	}
	return i.ownStanding(ctx)
}

// Reach is Standing for a caller to whom takeovers do not matter. It waits for the provider only if the ledger proves nothing.
func (i *Inquiry) Reach(ctx context.Context) (Standing, error) {
	if own, err := i.ownStanding(ctx); err == nil {
		return own, nil
	}
	return i.Standing(ctx)
}

func (i *Inquiry) ownStanding(ctx context.Context) (Standing, error) {
	newest, err := i.newest.await(ctx)
	if err != nil {
		return Standing{}, err
	}
	header := &newest.Header.Header
	return Standing{Standing: light.Standing{State: newest.State, Height: header.Height, Hash: header.Hash()}}, nil
}

// run lets each witness end the other's turn, once that could add nothing.
func (i *Inquiry) run(ctx context.Context) {
	ctx, isSettled := context.WithCancel(ctx)
	defer isSettled()
	var silence error
	var asking sync.WaitGroup
	if !i.tracker.ledger.IsProvider() {
		asking.Go(func() { silence = i.askProvider(ctx, isSettled) })
	}
	own := cmp.Or(i.askLedger(ctx, isSettled), errStopped)
	asking.Wait()
	if i.fate.isOpen() {
		i.fate.set(Fate{}, needsProvider(i.tracker.ledger, "it has been taken over", own, silence))
	}
}

func (i *Inquiry) askLedger(ctx context.Context, isSettled func()) error {
	l := i.tracker.ledger
	newest, err := l.ProveNewest(ctx)
	if err != nil {
		i.newest.set(nil, &unknown{cause: fmt.Errorf("nothing proves which block of %v is the newest: %w", l, err)})
		return err
	}
	if i.newest.set(newest, nil); l.IsProvider() || newest.State != light.Running {
		return nil
	}
	if l.HoldsLease(ctx, newest) {
		i.fate.set(i.tracker.known.learn(Fate{}, newest.At), nil)
		isSettled()
	}
	return nil
}

func (i *Inquiry) askProvider(ctx context.Context, isSettled func()) error {
	t, at := i.tracker, i.began
	// A successor is for ever, so only its absence needs a date.
	fate, err := t.Glimpse(ctx)
	if err == nil && fate.Value.Successor == nil {
		var newest *verify.Newest
		if newest, err = t.registry.network.Provider.ProveNewest(ctx); err == nil {
			at = newest.At
			fate, err = t.Glimpse(ctx)
		}
	}
	if err != nil {
		return err
	}
	i.fate.set(t.known.learn(fate.Value, at), nil)
	if _, hasEnded := fate.Value.Last(); hasEnded {
		isSettled()
	}
	return nil
}
