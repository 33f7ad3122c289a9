package vm

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"harbor/app"
)

// A Trap is why a guest was stopped, through its own doing.
type Trap struct {
	IsOutOfFuel bool
	// Reason and Stack are for people. They differ between engines, so no block may depend on them.
	Reason, Stack string
}

func (t *Trap) Error() string { return t.Reason }

const outOfFuel = "it ran out of fuel"

// A misuse is what an import will not do for a guest.
type misuse string

func (m misuse) Error() string { return string(m) }

// A fault is this node's own, and so may decide nothing.
type fault struct{ cause error }

var _ app.SandboxFault = fault{}

func (f fault) Error() string { return "the sandbox has failed: " + f.cause.Error() }
func (f fault) Unwrap() error { return f.cause }
func (fault) NodeFault()      {}
func (fault) OfSandbox()      {}

// errUnwind is the only panic that an import lets wazero see, since wazero would turn any into an error.
var errUnwind = errors.New("an import has ended the call")

// end stops the guest from within an import.
func (i *instance) end(reason error) {
	i.stop = reason
	panic(errUnwind)
}

// catchFault is deferred by every import.
func (i *instance) catchFault() {
	cause := recover()
	if cause == nil {
		return
	}
	if cause != errUnwind { //nolint:errorlint // It is never wrapped.
		i.fault = asFault(cause)
	}
	panic(errUnwind)
}

// asFault takes a panic of the host, which is never the guest's doing.
func asFault(cause any) app.Fault {
	if known, is := cause.(app.Fault); is {
		return known
	}
	return fault{fmt.Errorf("%v\n%s", cause, debug.Stack())}
}

// specified are the traps that WebAssembly itself defines, in the words of wazero, which exports no values for them.
// Any other error, such as an overflow of wazero's own stack, might not happen on another node.
var specified = []string{
	"unreachable", "out of bounds memory access", "integer divide by zero", "integer overflow",
	"invalid conversion to integer", "invalid table access", "indirect call type mismatch",
}

// explain turns wazero's error into a *Trap or the host's own error. If it is neither, it sets i.fault.
func (i *instance) explain(err error) error {
	reason, isMisuse := errors.AsType[misuse](i.stop)
	switch cause := errors.Unwrap(err); {
	case i.fault != nil, i.stop != nil && !isMisuse:
		return i.stop
	case isMisuse:
	case cause == nil || !slices.Contains(specified, cause.Error()):
		i.fault, i.hasEngineFailed = fault{err}, true
		return nil
	default:
		reason = misuse(cause.Error())
	}
	// Once Go's runtime has given up it lists its goroutines. That may take the rest of the fuel, and is not why the call failed.
	hasGivenUp := bytes.Contains(i.printed, []byte("fatal error: "))
	trap := &Trap{IsOutOfFuel: i.fuelLeft() < 0 && !hasGivenUp, Reason: string(reason)}
	_, trap.Stack, _ = strings.Cut(err.Error(), "wasm stack trace:\n")
	if trap.IsOutOfFuel {
		trap.Reason = outOfFuel
	} else if int64(i.stack.Get()) < 0 {
		trap.Reason = "its calls are nested too deeply"
	}
	// Go's runtime prints why it gives up, as when it is out of memory.
	if first, _, _ := bytes.Cut(i.printed, []byte("\n\n")); len(first) > 0 {
		trap.Reason += fmt.Sprintf(", after printing %q", first)
	}
	return trap
}
