package budget

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Queue lets a few jobs run at once. Hosts take turns, and so do the connections of one host, so a
// caller with a thousand jobs waiting delays another by only a few.
type Queue struct {
	workers int
	running *semaphore.Weighted

	mu sync.Mutex
	// lanes has a lane for each *Caller, and for each host, that has a job.
	lanes map[any]*lane
}

// A lane lets only as many jobs go on toward the workers as could run.
type lane struct {
	passing *semaphore.Weighted
	jobs    int
}

// NewQueue returns a queue with so many workers.
func NewQueue(workers int) *Queue {
	return &Queue{workers: workers, running: semaphore.NewWeighted(int64(workers)), lanes: map[any]*lane{}}
}

// Do runs work in the caller's turn, unless ctx ends first.
func (q *Queue) Do(ctx context.Context, c *Caller, work func() error) error {
	return q.DoSized(ctx, c, 1, work)
}

// DoSized is Do for a job that takes several of the workers.
func (q *Queue) DoSized(ctx context.Context, c *Caller, workers int, work func() error) error {
	own, host, size := q.join(c), q.join(c.host), int64(min(workers, q.workers))
	defer q.leave(c)
	defer q.leave(c.host)
	// A semaphore serves those who wait for it in order.
	for _, stage := range [...]*semaphore.Weighted{own, host, q.running} {
		if err := stage.Acquire(ctx, size); err != nil {
			return err
		}
		defer stage.Release(size)
	}
	return work()
}

// IsBusy reports whether no worker is idle.
func (q *Queue) IsBusy() bool {
	if !q.running.TryAcquire(1) {
		return true
	}
	q.running.Release(1)
	return false
}

// TryGo starts work in the background if a worker is idle, and reports whether one was.
func (q *Queue) TryGo(work func()) bool {
	if !q.running.TryAcquire(1) {
		return false
	}
	go func() {
		defer q.running.Release(1)
		work()
	}()
	return true
}

func (q *Queue) join(key any) *semaphore.Weighted {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lanes[key] == nil {
		q.lanes[key] = &lane{passing: semaphore.NewWeighted(int64(q.workers))}
	}
	q.lanes[key].jobs++
	return q.lanes[key].passing
}

func (q *Queue) leave(key any) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lanes[key].jobs--; q.lanes[key].jobs == 0 {
		delete(q.lanes, key)
	}
}
