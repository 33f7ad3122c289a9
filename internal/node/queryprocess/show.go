package queryprocess

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// Arguments returns an operation's arguments in JSON, or nothing if the application cannot show them by a deadline.
// Any sender chooses the values that its marshalers are given.
func (p *Pool) Arguments(application *app.Application, operation chain.Operation, deadline time.Time) []byte {
	if application.Operation(operation.Kind) == nil {
		return nil
	}
	text, _ := p.show(application, call{Task: showArguments, Name: operation.Kind, Request: operation.Body}, deadline)
	return text
}

// Description returns an application's Describe in JSON, which tries some of its marshalers.
func (p *Pool) Description(application *app.Application, deadline time.Time) ([]byte, error) {
	return p.show(application, call{Task: describe}, deadline)
}

// show makes a call that reads no state. A child is ended at the deadline, so a loop does not outlive it.
func (p *Pool) show(application *app.Application, c call, deadline time.Time) (text []byte, err error) {
	if c.Application = application.Name; !IsBuilders(application) {
		fault := app.CatchSandboxFault(func() { text, err = c.perform(application, nil) })
		return text, cmp.Or(fault, err)
	}
	late := fmt.Errorf("%w: either this node is too busy or a marshaler of the application never returns", ErrUnavailable)
	if time.Until(deadline) <= 0 {
		return nil, late
	}
	child, err := take(p.idle)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	ending := time.AfterFunc(time.Until(deadline), func() { _ = child.command.Process.Kill() })
	result, err := child.run(c, nil, func(string) {})
	if inTime := ending.Stop(); err == nil {
		release(p.idle, child, inTime)
		return result.Answer, result.failure()
	} else if err = child.explain(err); !inTime {
		err = late
	}
	// Anyone can repeat the read, so each fault is logged once.
	stack := Stack(err)
	if _, logged := p.logged.LoadOrStore(fault{c.Name, stack != ""}, true); !logged {
		p.log.Error("the application's JSON could not be made; tell its builder", "operation", c.Name, "cause", err, "stack", stack)
	}
	return nil, err
}

// A fault is one way in which showing an operation has failed.
type fault struct {
	operation string
	isCrash   bool
}

// A task is what a call asks of an application.
type task uint8

const (
	answerQuery task = iota
	showArguments
	describe
	preview
	rehearse
	rehearseTogether
)

// deadline is when the node stops waiting for a task that starts now. It is zero for those that get no overtime.
func (t task) deadline() time.Time {
	switch t {
	case preview:
		return time.Now().Add(previewLimit)
	case rehearse, rehearseTogether:
		return time.Now().Add(admissionsWait)
	default:
		return time.Time{}
	}
}

func (c *call) perform(application *app.Application, state *node) ([]byte, error) {
	switch c.Task {
	case showArguments:
		return application.Operation(c.Name).ToJSON(c.Request)
	case describe:
		return json.Marshal(application.Describe())
	case preview:
		return proto.Marshal(forecast(ledger.Rules{Application: application}, state, c.Setting, c.Request))
	case rehearse:
		return nil, c.rehearse(application, state)
	case rehearseTogether:
		return nil, c.rehearseTogether(application, state)
	default:
		return application.Query(c.Name).AnswerJSON(app.NewView(state, app.Namespace, c.Moment), c.Request)
	}
}
