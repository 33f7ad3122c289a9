package queryprocess

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/sandbox/shelf"
)

// A process is the node's end of one child. It serves one call at a time.
type process struct {
	command      *exec.Cmd
	calls, steps *os.File
	to           *gob.Encoder
	from         *gob.Decoder
	// unread is what from reads, so that a wait can end between two steps.
	unread *bufio.Reader
	trace  trace
	// overruns are the latest transactions for which the child had overtime.
	overruns []chain.TxID
	// isQuick means that its last rehearsals were.
	isQuick bool
}

func start() (*process, error) {
	program, err := shelf.RunningProgram()
	if err != nil {
		return nil, err
	}
	theirCalls, calls, callsErr := os.Pipe()
	steps, theirSteps, stepsErr := os.Pipe()
	faults, theirFaults, faultsErr := os.Pipe()
	defer closeAll(theirCalls, theirSteps, theirFaults)
	p := &process{command: exec.Command(program, argument), calls: calls, steps: steps, to: gob.NewEncoder(calls), unread: bufio.NewReader(steps)}
	p.from = gob.NewDecoder(p.unread)
	p.command.Args[0], p.command.ExtraFiles = os.Args[0], []*os.File{theirCalls, theirSteps}
	p.command.Stderr = theirFaults
	if err = errors.Join(callsErr, stepsErr, faultsErr); err == nil {
		_, err = p.command.StdinPipe()
	}
	if err == nil {
		err = p.command.Start()
	}
	if err != nil {
		closeAll(calls, steps, faults)
		return nil, err
	}
	p.trace.follow(faults)
	return p, nil
}

func closeAll(pipes ...*os.File) {
	for _, pipe := range pipes {
		_ = pipe.Close() // Nothing in a pipe is worth keeping.
	}
}

func (p *process) run(c call, state app.Reader, onStuck func(stack string)) (*outcome, error) {
	p.trace.take()
	p.setDeadline(c.Task.deadline())
	if err := p.to.Encode(c); err != nil {
		return nil, err
	}
	began := time.Now()
	result, err := p.await(state, onStuck)
	p.isQuick = time.Since(began) < quickRehearsal*time.Duration(max(len(c.Requests), 1))
	return result, err
}

// await serves a call's reads until its outcome. After ledger.ErrOvertime the call goes on, and may be awaited again.
func (p *process) await(state app.Reader, onStuck func(stack string)) (_ *outcome, err error) {
	for err == nil {
		if _, err = p.unread.Peek(1); errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, ledger.ErrOvertime
		}
		var s step
		switch err = p.from.Decode(&s); {
		case err != nil:
		case s.Outcome != nil:
			return s.Outcome, nil
		case s.OverrunAt != "":
			err = &failure{ledger.ErrOvertime, s.OverrunAt}
		case s.Read != nil:
			err = p.to.Encode(s.Read.from(state))
		case s.Reads != nil:
			err = p.to.Encode(readAll(s.Reads, state))
		default:
			onStuck(s.StuckAt)
		}
	}
	return nil, err
}

// hasOverrun tells a child's report that its processor time is used up from a deadline that has passed.
func hasOverrun(err error) bool { return errors.Is(err, ledger.ErrOvertime) && Stack(err) != "" }

func (r *read) from(state app.Reader) (e entry) {
	if r.IsSeek {
		e.Key, e.Value, e.Found = state.Seek(r.Prefix, r.Key)
	} else {
		e.Value, e.Found = state.Get(r.Key)
	}
	return e
}

// setDeadline ends a wait for the next step with ledger.ErrOvertime, and breaks off any other.
func (p *process) setDeadline(deadline time.Time) {
	// These fail only for a closed pipe, as its next use will.
	_, _ = p.calls.SetDeadline(deadline), p.steps.SetDeadline(deadline)
}

// stop may be called twice. A child that is already exiting keeps its status.
func (p *process) stop() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
	p.trace.finish()
	closeAll(p.calls, p.steps)
}

// explain says why a call broke off. A child that ended by a signal is no sign of a faulty query.
func (p *process) explain(broken error) error {
	if p.stop(); p.command.ProcessState.ExitCode() <= 0 {
		return fmt.Errorf("%w: %w (%v)", ErrUnavailable, broken, p.command.ProcessState)
	}
	return &failure{fmt.Errorf("%w: %w", ErrCrashed, app.ErrPanic.Because("%v", p.command.ProcessState)), p.trace.take()}
}
