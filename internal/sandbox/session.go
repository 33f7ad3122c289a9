package sandbox

import (
	"encoding/json"
	"errors"
	"sync"
	"unicode/utf8"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/rewrite"
	"harbor/internal/sandbox/vm"
)

// FuelPerWork is how much fuel makes a unit of work.
const FuelPerWork = rewrite.FuelPerWork

// queryFuelPerWork is that for a query, which no block waits for. Writing a page of JSON takes far more fuel than reading its entries.
const queryFuelPerWork = 4 * FuelPerWork

// A runner is what all parts of one application share. Its observe may be nil.
type runner struct {
	program *vm.Program
	observe func(Usage)
	recent  recentChecks
}

// A part is one piece of a module's code, such as the handler of an operation.
type part struct {
	*runner
	entry abi.Entry
	index uint32
	name  string
	// work is the most that a call may do. The caller's own budget may be smaller.
	work uint64
}

// change runs the part within a block.
func (p *part) change(c *app.Context, input []byte) error {
	call := newSession(&c.View, c)
	defer call.end()
	_, err := call.run(p, input)
	return err
}

// read runs the part for its answer. Without a view it sees an empty state.
func (p *part) read(v *app.View, input []byte) ([]byte, error) {
	call := newSession(v, nil)
	defer call.end()
	if _, err := call.run(p, input); err != nil {
		return nil, err
	}
	return call.output, nil
}

// json is read for an answer that callers will take for JSON.
func (p *part) json(v *app.View, input []byte) ([]byte, error) {
	text, err := p.read(v, input)
	if err == nil && (!json.Valid(text) || !utf8.Valid(text)) {
		return nil, app.ErrFailed.Because("the module's answer is not JSON")
	}
	return text, err
}

// A session is the node's side of one call of a module.
type session struct {
	view *app.View
	// context is nil unless the call may change the state, and checked unless it is a check.
	context *app.Context
	checked *checked
	request vm.Request
	// spare is the part of the view's work that the call may not use.
	spare, fuelPerWork uint64

	output  []byte
	failure error
	// refusal is the bank's last, and sent the number of the last transfer.
	refusal error
	sent    uint64

	// These last from one session to the next.
	reply   []byte
	nothing *app.View
}

var sessions = sync.Pool{New: func() any {
	return &session{reply: make([]byte, 0, 512), nothing: app.NewUnmeteredView(emptyState{}, app.Namespace, app.Moment{Rules: chain.ProvenRules})}
}}

type emptyState struct{}

func (emptyState) Get([]byte) (value []byte, found bool)            { return nil, false }
func (emptyState) Seek(_, _ []byte) (key, value []byte, found bool) { return nil, nil, false }

func newSession(v *app.View, c *app.Context) *session {
	s := sessions.Get().(*session)
	if v == nil {
		v = s.nothing
	}
	s.view, s.context = v, c
	s.request.Header = abi.Header{Network: v.Network, Height: v.Height, Time: v.Time, Ledger: v.Ledger, Version: v.Version, Rules: v.Rules}
	if c != nil {
		s.request.Header.Sender = c.Sender
	}
	return s
}

func (s *session) end() {
	*s = session{reply: s.reply, nothing: s.nothing, request: vm.Request{Footprint: s.request.Footprint[:0], Instance: s.request.Instance}}
	sessions.Put(s)
}

// run calls the module, and charges the view for it. Its error is an *app.Failure.
func (s *session) run(p *part, input []byte) (work uint64, _ error) {
	if len(input) > vm.MaxInputBytes {
		return 0, app.ErrInvalid.Because("a module takes at most %d bytes", vm.MaxInputBytes)
	}
	budget, r := min(app.WorkLeft(s.view), p.work), &s.request
	if s.fuelPerWork = FuelPerWork; p.entry == abi.Query {
		s.fuelPerWork = queryFuelPerWork
	}
	s.spare = app.WorkLeft(s.view) - budget
	r.Entry, r.Index, r.Input, r.Fuel, r.Host = p.entry, p.index, input, int64(budget*s.fuelPerWork), s
	fuel, err := tapeOf(s.view).Run(p.program, r)
	if isRepeated(p.entry) && s.view.Rules >= chain.GuardedRules {
		fuel = max(fuel-overheadFuel(err), 0)
	}
	if s.settle(fuel); p.observe != nil {
		p.observe(Usage{Part: p.name, Fuel: r.Fuel - fuel, Limit: int64(p.work * s.fuelPerWork)})
	}
	if s.failure != nil {
		err = s.failure
	} else if trap, is := errors.AsType[*vm.Trap](err); is {
		err = failureOf(trap)
	}
	return budget - uint64(fuel)/s.fuelPerWork, err
}

// tapeOf is nil but in a block's transaction.
func tapeOf(v *app.View) *vm.Tape {
	tape, _ := app.TapeOf(v).(*vm.Tape)
	return tape
}

// isRepeated reports whether a block can call an entry thousands of times, however few bytes it has.
func isRepeated(entry abi.Entry) bool { return entry >= abi.OnArrival && entry <= abi.CheckMove }

// overheadFuel pays for the node's own part in a call: its start and reset, and the stack trace of one that was stopped.
func overheadFuel(stop error) int64 {
	if stop != nil {
		return 60 * FuelPerWork
	}
	return FuelPerWork
}

func failureOf(trap *vm.Trap) error {
	kind := app.ErrPanic
	if trap.IsOutOfFuel {
		kind = app.ErrTooMuchWork
	}
	return app.ReportedFailure(app.FailureCode(kind), "the module was stopped: "+trap.Reason, trap.Stack)
}

// settle charges the view for the fuel used so far. Computing and the state draw on one budget, which the guest
// counts in fuel and the view in work, so each is brought up to date when the other has had its turn.
func (s *session) settle(fuel int64) {
	if left, due := app.WorkLeft(s.view), s.spare+uint64(fuel)/s.fuelPerWork; left > due {
		s.view.Spend(left - due)
	}
}

// Serve implements vm.Host.
func (s *session) Serve(call abi.Call, a, b, c []byte, fuel *int64) (_ []byte, err error) {
	s.settle(*fuel)
	before := app.WorkLeft(s.view)
	defer func() {
		*fuel -= int64((before - app.WorkLeft(s.view)) * s.fuelPerWork)
		// Package app panics with a Failure at what an application does wrong. Any other panic is the node's.
		switch cause := recover().(type) {
		case nil:
		case *app.Failure:
			err = cause
		default:
			panic(cause)
		}
	}()
	return s.serve(call, a, b, c), nil
}
