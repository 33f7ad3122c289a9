package server

import (
	"bytes"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbor/app"
)

// queryLimit is how long a query may hold a worker. One that uses all of app.QueryWork takes about 20 ms,
// or 0.7 s in a child process.
const queryLimit = 5 * time.Second

// runaways are the calls of queries that outlasted queryLimit and still run, since nothing can end a
// goroutine from outside. A query that has one is refused, so it has at most one for each worker.
type runaways struct {
	mutex  sync.Mutex
	byName map[string]int
}

// run returns nil once answer has returned. Otherwise it leaves answer running, and cut off from the state.
func (r *runaways) run(name string, state app.Reader, answer func(app.Reader)) error {
	if r.add(name, 0) > 0 {
		return refuse(connect.CodeUnavailable, "a call of query %q has not returned, and this node refuses the query until it does; tell the application's builder", name)
	}
	lent, done := &lentState{state: state}, make(chan any, 1)
	defer lent.takeBack()
	go func() {
		defer func() { done <- recover() }()
		answer(lent)
	}()
	select {
	case fault := <-done:
		if failed, is := fault.(app.SandboxFault); is {
			return refuse(connect.CodeUnavailable, "%.200v; ask another node", failed)
		}
		if fault != nil {
			panic(fault)
		}
		return nil
	case <-time.After(queryLimit):
	}
	r.add(name, 1)
	go func() {
		<-done
		r.add(name, -1)
	}()
	// A sound query ends at its next read, so nothing yet shows whose fault this is.
	return refuse(connect.CodeUnavailable, "query %q took over %v, so either this node is too busy or the query is faulty; ask another node", name, queryLimit)
}

func (r *runaways) add(name string, calls int) (running int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byName == nil {
		r.byName = map[string]int{}
	}
	r.byName[name] += calls
	return r.byName[name]
}

// A lentState is state that its owner can take back from a reader that is still running. It hands out copies,
// since the owner's memory is used again once it is released.
type lentState struct {
	mutex sync.Mutex
	state app.Reader
}

func (l *lentState) takeBack() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state = nil
}

// hold ends a query whose state is gone, as running out of work does.
func (l *lentState) hold() (release func()) {
	if l.mutex.Lock(); l.state == nil {
		l.mutex.Unlock()
		panic(app.ErrTooMuchWork)
	}
	return l.mutex.Unlock
}

func (l *lentState) Get(key []byte) ([]byte, bool) {
	defer l.hold()()
	value, found := l.state.Get(key)
	return bytes.Clone(value), found
}

func (l *lentState) Seek(prefix, from []byte) (key, value []byte, found bool) {
	defer l.hold()()
	key, value, found = l.state.Seek(prefix, from)
	return bytes.Clone(key), bytes.Clone(value), found
}
