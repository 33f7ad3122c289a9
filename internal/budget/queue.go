package budget

import (
	"context"
	"sync"
)

// A Queue lets a few jobs run at once. Hosts take turns, and so do the connections of one host, so a
// caller with a thousand jobs waiting delays another by only a few.
type Queue struct {
	running chan struct{}

	mu sync.Mutex
	// lanes has a lane for each *Caller, and for each host, that has a job.
	lanes map[any]*lane
}

// A lane lets only as many jobs go on toward the workers as could run.
type lane struct {
	passing chan struct{}
	jobs    int
}

// NewQueue returns a queue with so many workers.
func NewQueue(workers int) *Queue {
	return &Queue{running: make(chan struct{}, workers), lanes: map[any]*lane{}}
}

// Do runs work in the caller's turn, unless ctx ends first.
func (q *Queue) Do(ctx context.Context, c *Caller, work func() error) error {
	own, host := q.join(c), q.join(c.host)
	defer q.leave(c)
	defer q.leave(c.host)
	// A channel serves those who wait for it in order.
	for _, stage := range [...]chan struct{}{own, host, q.running} {
		select {
		case stage <- struct{}{}:
			defer func() { <-stage }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return work()
}

// IsBusy reports whether no worker is idle.
func (q *Queue) IsBusy() bool { return len(q.running) == cap(q.running) }

// TryGo starts work in the background if a worker is idle, and reports whether one was.
func (q *Queue) TryGo(work func()) bool {
	select {
	case q.running <- struct{}{}:
		go func() {
			defer func() { <-q.running }()
			work()
		}()
		return true
	default:
		return false
	}
}

func (q *Queue) join(key any) chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lanes[key] == nil {
		q.lanes[key] = &lane{passing: make(chan struct{}, cap(q.running))}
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
