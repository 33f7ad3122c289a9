package server

import (
	"context"
	"sync"
	"time"

	"harbor/internal/budget"
)

// workers run calls' jobs, in turns that are fair among callers.
type workers struct {
	*budget.Queue
	// share is nil if all jobs are of one kind.
	share *share
	// spare takes the jobs of quick kinds while the workers are busy. So no number of slow kinds holds those up, or takes more cores.
	spare *budget.Queue
}

func newWorkers(count int) workers { return workers{Queue: budget.NewQueue(count)} }

// newSharedWorkers returns workers to be divided by atMost.
func newSharedWorkers(count int) workers {
	return workers{Queue: budget.NewQueue(count), spare: budget.NewQueue(1)}
}

// atMost returns the same workers, for jobs that may have only so many of them.
func (w workers) atMost(count int) workers {
	return workers{w.Queue, &share{Queue: budget.NewQueue(count)}, w.spare}
}

// doTimed is do for work that has no price, and is paid for by the clock.
func (w workers) doTimed(ctx context.Context, work func() error) error {
	return w.do(ctx, func() error {
		defer func(began time.Time) { callOf(ctx).charge(time.Since(began)) }(time.Now())
		return work()
	})
}

// read is doTimed once the processor has time for the caller, since one call may read without end.
func (w workers) read(ctx context.Context, work func() error) error {
	if !callOf(ctx).awaitTurn(ctx) {
		return context.Canceled
	}
	return w.doTimed(ctx, work)
}

// do runs work in the call's turn, unless the caller has gone by then.
func (w workers) do(ctx context.Context, work func() error) error {
	caller := callOf(ctx).caller
	if w.share == nil {
		return w.Do(ctx, caller, work)
	}
	return w.share.Do(ctx, caller, func() error {
		queue := w.Queue
		if w.IsBusy() && w.share.isQuick() {
			queue = w.spare
		}
		return queue.Do(ctx, caller, func() error {
			defer w.share.noteJob(time.Now())
			return work()
		})
	})
}

const (
	// A job is quick within quickJob. One that is not keeps its kind from the spare worker for barredFor times its excess.
	quickJob  = 20 * time.Millisecond
	barredFor = 10
)

// A share is what one kind of job has of some workers.
type share struct {
	// Queue is passed first, and bounds how many of the workers these jobs may hold or wait for.
	*budget.Queue

	mutex sync.Mutex
	// quickFrom is when these jobs next count as quick. It is zero until one has ended.
	quickFrom time.Time
}

func (s *share) isQuick() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.quickFrom.IsZero() && !time.Now().Before(s.quickFrom)
}

func (s *share) noteJob(began time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if from := time.Now().Add(barredFor * (time.Since(began) - quickJob)); from.After(s.quickFrom) {
		s.quickFrom = from
	}
}
