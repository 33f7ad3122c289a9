package node

import "sync"

// jobs runs the engine's work beside it. Most jobs are started by the end of another or by the timer,
// whose goroutine has nothing more to do. That goroutine goes on to the last job that its event started,
// which spares waking a second thread and growing a new stack.
type jobs struct {
	// hold handles an event under the hold on the engine, which also guards inheriting and inherited.
	hold       func(event func())
	inheriting bool
	inherited  *job
	running    sync.WaitGroup
}

type job struct{ work, done func() }

// start is a job.Runner of the engine's, and so is called under the hold.
func (j *jobs) start(work, done func()) {
	j.running.Add(1)
	next := &job{work, done}
	if j.inheriting {
		next, j.inherited = j.inherited, next
	}
	if next != nil {
		go j.run(next)
	}
}

// follow handles an event, and then the jobs that it leads to, for a goroutine that nobody waits for.
func (j *jobs) follow(event func()) { j.run(j.inherit(event)) }

func (j *jobs) run(next *job) {
	for next != nil {
		next.work()
		next = j.inherit(next.done)
		j.running.Done()
	}
}

func (j *jobs) inherit(event func()) (last *job) {
	j.hold(func() {
		j.inheriting = true
		event()
		last, j.inherited, j.inheriting = j.inherited, nil, false
	})
	return last
}
