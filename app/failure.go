package app

import (
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"strings"
)

// A Failure is a reason for which a transaction fails. Only its code goes in the receipt, so
// wording can change without changing any block.
type Failure struct {
	code, detail string
	// callers is where a panic came from. Any sender may cause one, so it is formatted only if shown.
	callers *[32]uintptr
	// stack takes the place of callers for a failure that a module reports.
	stack string
}

// A Fault is the node's own trouble, such as a failed read of its disk or a lack of memory. Other nodes will not
// meet it, so it must never become a transaction's result. A panic with one passes through this package.
type Fault interface {
	error
	NodeFault()
}

// A SandboxFault is a Fault that has harmed only one call of a module.
type SandboxFault interface {
	Fault
	OfSandbox()
}

// CatchSandboxFault is for programs that run applications. It returns the SandboxFault with which do panics, if any.
func CatchSandboxFault(do func()) (fault error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case SandboxFault:
			fault = cause
		default:
			panic(cause)
		}
	}()
	do()
	return nil
}

// passOnFault must see whatever this package recovers from.
func passOnFault(cause any) any {
	if fault, is := cause.(Fault); is {
		panic(fault)
	}
	return cause
}

// The failures that every ledger can give.
var (
	// ErrFailed stands for any error that is not a Failure.
	ErrFailed            = NewFailure("failed")
	ErrPanic             = NewFailure("application_panic")
	ErrTooMuchWork       = NewFailure("too_much_work")
	ErrInvalid           = NewFailure("invalid_argument")
	ErrNotFound          = NewFailure("not_found")
	ErrNotAllowed        = NewFailure("not_allowed")
	ErrInsufficientFunds = NewFailure("insufficient_funds")
	ErrAfterFailed       = NewFailure("earlier_transaction_failed")
	ErrAlreadyDone       = NewFailure("already_done")
	// ErrStateFull means that the ledger's state is at its limit, and ErrStateCost that the
	// transaction's MaxFee does not cover the price of what it adds.
	ErrStateFull = NewFailure("state_full")
	ErrStateCost = NewFailure("state_costs_over_max_fee")
)

var codePattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}$`)

// NewFailure declares a failure. Its code is up to 32 lower-case letters, digits and underscores.
func NewFailure(code string) *Failure {
	if !codePattern.MatchString(code) {
		panic(fmt.Sprintf("app: %q is not a failure code such as insufficient_funds", code))
	}
	return &Failure{code: code}
}

// ReportedFailure is for programs that run applications. It gives the failure that a module reports.
func ReportedFailure(code, detail, stack string) *Failure {
	if !codePattern.MatchString(code) {
		code = ErrFailed.code
	}
	return &Failure{code: code, detail: detail, stack: stack}
}

// Because returns the same failure with a detail for people.
func (f *Failure) Because(format string, arguments ...any) *Failure {
	return &Failure{code: f.code, detail: fmt.Sprintf(format, arguments...)}
}

// Error and Is allow a nil Failure, which a handler can return by an easy slip.
func (f *Failure) Error() string {
	if f == nil {
		return ErrFailed.code
	}
	if f.detail != "" {
		return f.detail
	}
	return strings.ReplaceAll(f.code, "_", " ")
}

// Is makes failures with one code equal for errors.Is.
func (f *Failure) Is(target error) bool {
	other, ok := target.(*Failure)
	return ok && f != nil && other != nil && other.code == f.code
}

// FailureCode returns the code that a receipt shows for err, which is empty for nil.
func FailureCode(err error) string {
	if err == nil {
		return ""
	}
	if failure, ok := errors.AsType[*Failure](err); ok && failure != nil && failure.code != "" {
		return failure.code
	}
	return ErrFailed.code
}

// recoverInto turns a panic into an error. A meter that runs out panics with its Failure.
func recoverInto(err *error) {
	switch cause := passOnFault(recover()).(type) {
	case nil:
	case *Failure:
		*err = cause
	default:
		failure := ErrPanic.Because("the application panicked: %v", cause)
		failure.callers = new([32]uintptr)
		runtime.Callers(2, failure.callers[:])
		*err = failure
	}
}

// PanicStack returns the calls that led to the panic that err stands for, or nothing if it was none.
// It is for logs and tests: it differs from one build to another, so no block may depend on it.
func PanicStack(err error) string {
	failure, ok := errors.AsType[*Failure](err)
	if !ok || failure == nil {
		return ""
	}
	if failure.callers == nil {
		return failure.stack
	}
	var stack strings.Builder
	for frames, more := runtime.CallersFrames(failure.callers[:]), true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); frame.Function != "" && !strings.HasPrefix(frame.Function, "runtime.") {
			fmt.Fprintf(&stack, "%s\n\t%s:%d\n", frame.Function, frame.File, frame.Line)
		}
	}
	return stack.String()
}
