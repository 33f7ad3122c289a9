package vm

import (
	"errors"
	"fmt"

	"harbor/internal/sandbox/abi"
)

// Machine code can fail where the interpreter does not, as when its frames outgrow wazero's stack. The call is then
// made again in the interpreter. The host has already acted on part of it, so that part is answered from a transcript.

// A transcript is what the host has answered in one call. The call's fuel bounds it.
type transcript struct {
	answers []answer
	replies []byte
}

type answer struct {
	call                  abi.Call
	fuelBefore, fuelAfter int64
	replyBytes            int
	hasReply              bool
	err                   error
}

func (t *transcript) clear() { t.answers, t.replies = t.answers[:0], t.replies[:0] }

func (t *transcript) note(call abi.Call, fuelBefore, fuelAfter int64, reply []byte, err error) {
	t.answers = append(t.answers, answer{call, fuelBefore, fuelAfter, len(reply), reply != nil, err})
	t.replies = append(t.replies, reply...)
}

// A replay is a host that uses up a transcript before it asks the real one.
type replay struct {
	transcript
	host Host
}

var errRunsDiffer = errors.New("a second run made other calls than the first")

func (r *replay) Serve(call abi.Call, a, b, c []byte, fuel *int64) (reply []byte, _ error) {
	if len(r.answers) == 0 {
		return r.host.Serve(call, a, b, c, fuel)
	}
	next := r.answers[0]
	if next.call != call || next.fuelBefore != *fuel {
		panic(fault{errRunsDiffer})
	}
	if next.hasReply {
		reply = append([]byte{}, r.replies[:next.replyBytes]...)
	}
	r.answers, r.replies, *fuel = r.answers[1:], r.replies[next.replyBytes:], next.fuelAfter
	return reply, next.err
}

// runAgain finishes a call that the machine code has failed in.
func (p *Program) runAgain(r *Request, done transcript) (fuel int64, err error) {
	interpreted, err := p.interpreter()
	if err != nil {
		panic(fault{fmt.Errorf("its interpreter did not start: %w", err)})
	}
	return interpreted.resume(r, done)
}

// resume is Run for a call of which the host has already answered a part.
func (p *Program) resume(r *Request, done transcript) (fuel int64, err error) {
	host := &replay{done, r.Host}
	r.Host = host
	fuel, err = p.Run(r)
	if r.Host = host.host; len(host.answers) > 0 {
		panic(fault{errRunsDiffer})
	}
	return fuel, err
}
