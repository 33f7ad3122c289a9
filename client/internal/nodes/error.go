package nodes

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"harbor/api"
)

// An Error is why no node served a call. It holds the most telling of their errors.
type Error struct {
	Ledger string
	// URL is the node that gave Err, of Asked in all. Any password in it is hidden.
	URL   string
	Asked int
	Err   error
	// pruned counts the nodes that, when last asked, said that they no longer hold the block.
	pruned int
	// proxy is set if one refused a call when the nodes were last asked.
	proxy *api.ProxyError
}

func (e *Error) Error() string {
	cause := e.Err.Error()
	if status, ok := errors.AsType[*connect.Error](e.Err); ok {
		cause = status.Message()
	}
	switch {
	case e.mayBeKept():
		return fmt.Sprintf("%s: %.400s (%d of %d nodes said so, and the others, which may keep it, did not serve)", e.Ledger, cause, e.pruned, e.Asked)
	case isVerdict(e.Err):
		return fmt.Sprintf("%s: %.400s", e.Ledger, cause)
	case e.Asked == 1:
		return fmt.Sprintf("the node at %s did not serve %s: %.400s; check that it runs, or ask another", e.URL, e.Ledger, cause)
	default:
		return fmt.Sprintf("none of %d nodes served %s (%s: %.400s); check that the network is up", e.Asked, e.Ledger, e.URL, cause)
	}
}

func (e *Error) Unwrap() error { return e.Err }

// mayBeKept reports whether some nodes have pruned a block, and others have not said.
func (e *Error) mayBeKept() bool {
	return connect.CodeOf(e.Err) == connect.CodeOutOfRange && e.pruned < e.Asked
}

// ErrSilent is the failure of a node that gave no answer.
var ErrSilent = errors.New("it did not answer in time")

// isVerdict reports whether a node says that the request, rather than the node, is at fault.
func isVerdict(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeOutOfRange, connect.CodeFailedPrecondition:
		return connect.IsWireError(err)
	default:
		return false
	}
}

// note keeps err if it says more than a failure to connect would.
func (e *Error) note(n *Node, err error) {
	unreachable := connect.CodeOf(err) == connect.CodeUnavailable && !connect.IsWireError(err)
	if e.Err == nil || !unreachable && !isVerdict(e.Err) {
		e.URL, e.Err = api.ShowURL(n.URL), err
	}
}

// Unserved returns the error of a call that so many nodes failed, one of them with cause.
func (p *Pool) Unserved(asked int, n *Node, cause error) *Error {
	failure := &Error{Ledger: p.Ledger, Asked: asked}
	failure.note(n, cause)
	return failure
}

// IsUnserved reports whether err holds an *Error.
func IsUnserved(err error) bool { return errors.As(err, new(*Error)) }

// MayBeKept reports whether a call failed on a pruned block that a silent node may still have.
func MayBeKept(err error) bool {
	failure, unserved := errors.AsType[*Error](err)
	return unserved && failure.mayBeKept()
}

// IsFromProxy reports whether a proxy in front of a node has told the client to come again.
func IsFromProxy(err error) bool { return errors.As(err, new(*api.ProxyError)) }

// isPassing reports whether a node, or its proxy, is up and expects to serve the request soon, or may have a standby.
func isPassing(err error) bool {
	code := connect.CodeOf(err)
	return IsFromProxy(err) || errors.Is(err, api.ErrTryNext) || connect.IsWireError(err) && (code == connect.CodeUnavailable || code == connect.CodeResourceExhausted)
}

// NotYet marks a node's failure as one that is worth waiting out.
func NotYet(cause error) error { return connect.NewWireError(connect.CodeUnavailable, cause) }
