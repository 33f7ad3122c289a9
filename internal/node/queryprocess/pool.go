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
	"sync/atomic"
	"time"

	"harbor/app"
	"harbor/internal/ledger"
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
	// stage has the child for rehearsals, which keeps what handlers have set up.
	stage chan *process
	// togetherFrom, if set, is when transactions are next rehearsed together.
	togetherFrom atomic.Pointer[time.Time]
	// Anyone may ask for a preview, so those take no overtime from rehearsals.
	overtime, previewsOvertime overtime
	// logged holds faults, at most two for each operation.
	logged sync.Map
}

// NewPool starts no process yet.
func NewPool(log *slog.Logger) *Pool {
	idle, stage := make(chan *process, maxIdle), make(chan *process, 1)
	return &Pool{
		log: log, idle: idle, stage: stage,
		overtime: overtime{sendersWait: sendersWait, home: stage}, previewsOvertime: overtime{sendersWait: sendersWait, home: idle},
	}
}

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
	child, err := take(p.idle)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	answer, err := p.askChild(child, p.idle, c, state)
	if errors.Is(err, ledger.ErrOvertime) {
		p.previewsOvertime.begin(previewOverrunIn(child, c))
	}
	return answer, err
}

// askChild returns the child to idle or stops it. Only after ledger.ErrOvertime is it still the caller's.
func (p *Pool) askChild(child *process, idle chan *process, c call, state app.Reader) (_ []byte, err error) {
	// The state may panic, which leaves the child in the middle of a call.
	var result *outcome
	defer func() {
		if !errors.Is(err, ledger.ErrOvertime) {
			release(idle, child, result != nil)
		}
	}()
	result, err = child.run(c, state, func(stack string) {
		p.log.Error("a query has not returned; tell the application's builder", "query", c.Name, "stack", stack)
	})
	if errors.Is(err, ledger.ErrOvertime) {
		return nil, err
	} else if err != nil {
		return nil, child.explain(err)
	}
	return result.Answer, result.failure()
}

func take(idle chan *process) (*process, error) {
	select {
	case child := <-idle:
		return child, nil
	default:
		return start()
	}
}

func release(idle chan *process, child *process, isSound bool) {
	if isSound {
		select {
		case idle <- child:
			return
		default:
		}
	}
	child.stop()
}
