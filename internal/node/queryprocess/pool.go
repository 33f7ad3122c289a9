// Package queryprocess runs a builder's queries and marshalers in a child of the node. Anyone may have them run on any input, and
// Go cannot recover from some faults, such as a recursion without end. Here those end only the child.
//
// The child is the node's own program. It holds no state, and asks the node for each entry that the query reads.
package queryprocess

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"harbor/app"
)

// Besides the query's own failures, Answer has these.
var (
	// ErrCrashed comes with app.ErrPanic. The same request would crash any other process that ran the query.
	ErrCrashed = errors.New("the query crashed")
	// ErrUnavailable means that no process could be started, or that something else ended it.
	ErrUnavailable = errors.New("the process for queries failed")
)

// maxIdle is as many as a node has workers for queries.
const maxIdle = 4

// A Pool starts processes as calls need them.
type Pool struct {
	log  *slog.Logger
	idle chan *process
	// logged holds faults, at most two for each operation.
	logged sync.Map
}

// NewPool starts no process yet.
func NewPool(log *slog.Logger) *Pool { return &Pool{log: log, idle: make(chan *process, maxIdle)} }

// IsBuilders reports whether Enable has named an application.
func IsBuilders(application *app.Application) bool { return slices.Contains(apart, application) }

// Answer is AnswerJSON of one of an application's queries. It runs in this process unless Enable has named the application.
func (p *Pool) Answer(application *app.Application, query app.AnyQuery, state app.Reader, moment app.Moment, request []byte) ([]byte, error) {
	if app.IsCommon(query) || !IsBuilders(application) {
		return query.AnswerJSON(app.NewView(state, app.Namespace, moment), request)
	}
	return p.ask(call{Task: answerQuery, Application: application.Name, Name: query.Name(), Moment: moment, Request: request}, state)
}

func (p *Pool) ask(c call, state app.Reader) ([]byte, error) {
	child, err := p.take()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	// The state may panic, which leaves the child in the middle of a call.
	var result *outcome
	isInTime := func() bool { return true }
	if c.Task == preview || c.Task == rehearse {
		isInTime = time.AfterFunc(previewLimit, func() { _ = child.command.Process.Kill() }).Stop
	}
	defer func() { p.release(child, isInTime() && result != nil) }()
	result, err = child.run(c, state, func(stack string) {
		p.log.Error("a query has not returned; tell the application's builder", "query", c.Name, "stack", stack)
	})
	if err != nil {
		return nil, child.explain(err)
	}
	return result.Answer, result.failure()
}

func (p *Pool) take() (*process, error) {
	select {
	case child := <-p.idle:
		return child, nil
	default:
		return start()
	}
}

func (p *Pool) release(child *process, isSound bool) {
	if isSound {
		select {
		case p.idle <- child:
			return
		default:
		}
	}
	child.stop()
}
