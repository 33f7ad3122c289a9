package queryprocess

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"harbor/app"
	"harbor/internal/ledger"
	"harbor/internal/memlimit"
)

// argument is the whole command line of a process that answers queries.
const argument = "--answer-queries"

const (
	// maxStack ends a recursion long before Go's 1 GB. It is 3 KiB for each unit of app.QueryWork.
	maxStack = 64 << 20
	// maxMemory ends a query that allocates without end, also on a node that is not confined.
	maxMemory = 2 << 30
	// maxTraceBytes is how much of a stack reaches the node's log.
	maxTraceBytes = 8 << 10
)

// stuckAfter is when a query that has neither read nor returned shows where it is. The node names it at about the same time.
const stuckAfter = 5 * time.Second

// A call is what the node sends first.
type call struct {
	Task task
	// Name is that of a query or an operation, and Request is its input.
	Application, Name string
	Moment            app.Moment
	Request           []byte
	// Requests are transactions to rehearse together.
	Requests [][]byte
	// Setting takes the place of Moment in a preview.
	Setting ledger.Setting
	// MayOverrun has a rehearsal that takes too long say so and go on. Otherwise the child exits.
	MayOverrun bool
}

// A step is what the process sends. It has one of its fields.
type step struct {
	Read      *read
	Reads     []read
	StuckAt   string
	OverrunAt string
	Outcome   *outcome
}

// A read is a Get of Key, or a Seek from it. The node replies with an entry.
type read struct {
	IsSeek      bool
	Prefix, Key []byte
}

type entry struct {
	Key, Value []byte
	Found      bool
	// isAnswered is only for a troupe.
	isAnswered bool
}

type outcome struct {
	Answer              []byte
	Code, Detail, Stack string
}

// apart has the applications that this program can serve as a child.
var apart []*app.Application

// Enable makes the applications' own queries and marshalers run apart, and belongs at the start of main. In a process that a Pool has
// started it does not return: it answers queries, and exits with its node.
func Enable(applications ...*app.Application) {
	if apart = applications; !slices.Equal(os.Args[1:], []string{argument}) {
		return
	}
	debug.SetMaxStack(maxStack)
	_ = memlimit.Set(maxMemory) // A system without such limits must answer queries all the same.
	go func() {
		// Standard input carries nothing. Its end also stops a query that loops.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	n := &node{from: gob.NewDecoder(os.NewFile(3, "calls")), to: gob.NewEncoder(os.NewFile(4, "steps"))}
	for {
		var c call
		n.receive(&c)
		n.stuck = time.AfterFunc(stuckAfter, func() { n.send(step{StuckAt: allStacks()}) })
		result := c.run(n)
		n.stuck.Stop()
		n.send(step{Outcome: &result})
	}
}

func allStacks() string {
	stacks := make([]byte, maxTraceBytes)
	return string(stacks[:runtime.Stack(stacks, true)])
}

func (c *call) run(n *node) outcome {
	if c.Task == rehearse || c.Task == rehearseTogether {
		defer c.watch(n, processorTime)()
	}
	// The node is the same program, so both names are known.
	application := apart[slices.IndexFunc(apart, func(a *app.Application) bool { return a.Name == c.Application })]
	answer, err := c.perform(application, n)
	if err != nil {
		return outcome{Code: app.FailureCode(err), Detail: err.Error(), Stack: app.PanicStack(err)}
	}
	return outcome{Answer: answer}
}

func (o *outcome) failure() error {
	if o.Code == "" {
		return nil
	}
	return &failure{app.NewFailure(o.Code).Because("%s", o.Detail), o.Stack}
}

// A failure is one that happened in another process.
type failure struct {
	error
	stack string
}

func (f *failure) Unwrap() error { return f.error }

// Stack is app.PanicStack for an error of Pool.Answer.
func Stack(err error) string {
	if f, is := errors.AsType[*failure](err); is {
		return f.stack
	}
	return app.PanicStack(err)
}

// A node is the far end of the pipes, and the state that a query reads. A pipe fails only once the node has gone.
type node struct {
	from *gob.Decoder
	to   *gob.Encoder
	// stuck runs while the query does, and starts afresh after each read.
	stuck *time.Timer
}

func (n *node) send(s step) {
	if n.to.Encode(s) != nil {
		os.Exit(0)
	}
}

func (n *node) receive(message any) {
	if n.from.Decode(message) != nil {
		os.Exit(0)
	}
}

func (n *node) read(r read) (found entry) {
	n.stuck.Stop()
	defer n.stuck.Reset(stuckAfter)
	n.send(step{Read: &r})
	n.receive(&found)
	return found
}

func (n *node) Get(key []byte) ([]byte, bool) {
	e := n.read(read{Key: key})
	return e.Value, e.Found
}

func (n *node) Seek(prefix, from []byte) (key, value []byte, found bool) {
	e := n.read(read{true, prefix, from})
	return e.Key, e.Value, e.Found
}
