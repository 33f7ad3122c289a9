package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor/app"
	"harbor/internal/ledger"
	"harbor/internal/node/queryprocess"
)

const (
	// stuckLooks is how many looks, a second apart, may find the same call under way. They are counted
	// and not timed, so that a process which was paused blames nobody.
	stuckLooks = 5
	// logEvery spaces the lines about one handler, which any sender may be able to make panic.
	logEvery = time.Minute
)

// A handlerWatch tells the operator when the application's code fails, or never returns.
type handlerWatch struct {
	log     *slog.Logger
	metrics *metrics

	// seen counts the looks that have found each call. Only look uses it.
	seen map[uint64]int
	// problem is about a handler that blocks wait for, and queryProblem about a query.
	problem, queryProblem atomic.Pointer[error]

	mutex sync.Mutex
	// logged has at most an entry for each of the application's handlers.
	logged map[string]faultLog
}

type faultLog struct {
	at       time.Time
	unlogged int
}

func (w *handlerWatch) onFault(handler ledger.Handler, err error) {
	if handler.IsEveryBlock() {
		w.metrics.everyBlockFailures.Inc()
	} else {
		w.metrics.panics.Inc()
	}
	if unlogged, due := w.mayLog(handler.String()); due {
		w.log.Error("the application failed, and what it did was undone; tell its builder", "in", handler.String(),
			"code", app.FailureCode(err), "cause", fmt.Sprintf("%.1000s", err), "unlogged_before", unlogged, "stack", queryprocess.Stack(err))
	}
}

func (w *handlerWatch) mayLog(handler string) (unlogged int, due bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.logged == nil {
		w.logged = map[string]faultLog{}
	}
	last := w.logged[handler]
	if due = time.Since(last.at) >= logEvery; due {
		w.logged[handler] = faultLog{at: time.Now()}
	} else {
		w.logged[handler] = faultLog{last.at, last.unlogged + 1}
	}
	return last.unlogged, due
}

func (w *handlerWatch) look(running map[uint64]ledger.Handler) {
	seen := make(map[uint64]int, len(running))
	var problem, queryProblem error
	for call, handler := range running {
		if seen[call] = w.seen[call] + 1; seen[call] < stuckLooks {
			continue
		}
		found, harm := &problem, "this node can run no block"
		if handler.IsQuery() {
			found, harm = &queryProblem, queryRefused
		}
		*found = fmt.Errorf("the application is stuck: %v has not returned, so %s; tell its builder", handler, harm)
		if (seen[call]-stuckLooks)%int(logEvery/time.Second) == 0 {
			w.log.Error((*found).Error(), "seconds", seen[call], "stack", ledgerStacks())
		}
	}
	w.seen = seen
	w.problem.Store(&problem)
	w.queryProblem.Store(&queryProblem)
}

// queryRefused is the harm of a stuck query.
const queryRefused = "this node refuses that query until it is restarted"

// stuck names a handler that has not returned for seconds.
func (w *handlerWatch) stuck() error {
	if w == nil || w.problem.Load() == nil {
		return nil
	}
	return *w.problem.Load()
}

// stuckQuery is stuck for a query.
func (w *handlerWatch) stuckQuery() error {
	if w == nil || w.queryProblem.Load() == nil {
		return nil
	}
	return *w.queryProblem.Load()
}

// ledgerStacks returns the stacks of the goroutines that are running a block, a check or a query.
func ledgerStacks() (stacks string) {
	var all bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&all, 1) // A buffer takes everything.
	for stack := range strings.SplitSeq(all.String(), "\n\n") {
		if _, frames, _ := strings.Cut(stack, "#"); strings.Contains(frames, "harbor/internal/ledger.") {
			stacks += "#" + frames + "\n"
		}
	}
	return stacks
}
