// Package child starts processes that do not outlive their parent, and lets the two talk.
//
// A child's standard input is one end of a socket, which carries JSON values both ways. When either
// process ends, for whatever reason, the other reads the end of that socket. Waiting on it costs no
// thread, which matters on a machine with thousands of children.
package child

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// A Command says what to start.
type Command struct {
	Program string
	Args    []string
	// Env is the whole environment, or nil for the parent's.
	Env []string
	// Output takes the child's standard output and error.
	Output *os.File
	// Confined is for a child that is not trusted. It reaches Output only through a pipe, and all that it has started ends with it.
	Confined bool
	// Detach lets the child live on alone, in a session of its own.
	Detach bool
	// TimerSlack, if set, is how late the timers of the child and its own children may fire.
	TimerSlack time.Duration
	// Serve, if set, is given a second socket, whose other end the child gets from Service. It is called once if Start
	// succeeds, and must return when the socket ends. The process is not Done before that.
	Serve func(net.Conn)
}

// A Process is a running child.
type Process struct {
	*Link
	process *os.Process
	done    chan struct{}
	err     error
}

// Start starts a child, and calls receive with each value that it sends, one at a time.
func Start[Message any](command Command, receive func(Message)) (*Process, error) {
	near, far, err := socketPair()
	if err != nil {
		return nil, err
	}
	// The child has its own copy, and nothing is written through this one.
	defer func() { _ = far.Close() }()
	link := newLink(near)
	cmd := exec.Command(command.Program, command.Args...)
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = command.Env, far, command.Output, command.Output
	cmd.SysProcAttr = tiedToParent()
	if command.Detach {
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	}
	clearUp := func() {}
	if command.Confined {
		if clearUp, err = guard(cmd, command.Output); err != nil {
			return nil, errors.Join(err, link.conn.Close())
		}
	}
	endService, err := command.start(cmd)
	if err != nil {
		clearUp()
		return nil, errors.Join(err, link.conn.Close())
	}
	p := &Process{Link: link, process: cmd.Process, done: make(chan struct{})}
	go func() {
		for {
			var message Message
			err := link.Receive(&message)
			if errors.Is(err, errTooLong) {
				p.err = err
				p.signalGroup(syscall.SIGKILL)
			}
			if err != nil {
				break
			}
			receive(message)
		}
		// Closing first also ends a child that is alive but sent something unreadable.
		p.err = errors.Join(p.err, link.conn.Close(), cmd.Wait())
		clearUp()
		endService()
		close(p.done)
	}()
	return p, nil
}

// start starts the process and its service, if it has one.
func (c *Command) start(cmd *exec.Cmd) (endService func(), _ error) {
	if c.Serve == nil {
		return func() {}, startWithSlack(cmd, c.TimerSlack)
	}
	near, far, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer func() { _ = far.Close() }() // As in Start.
	cmd.ExtraFiles = []*os.File{far}
	if err := startWithSlack(cmd, c.TimerSlack); err != nil {
		return nil, errors.Join(err, near.Close())
	}
	var serving sync.WaitGroup
	serving.Go(func() { c.Serve(near) })
	return func() {
		_ = near.Close() // Serve may have closed it.
		serving.Wait()
	}, nil
}

// PID returns the process id.
func (p *Process) PID() int { return p.process.Pid }

// Done is closed once the process has ended and all that it sent was received.
func (p *Process) Done() <-chan struct{} { return p.done }

// Err waits for the process to end, and says how it failed.
func (p *Process) Err() error {
	<-p.done
	return p.err
}

// Kill ends the process at once, as a crash would, and waits until it is gone. The program may be a script,
// so that goes for all that it has started.
func (p *Process) Kill() {
	p.signalGroup(syscall.SIGKILL)
	// Whatever has left the group and still holds the link takes this as the order to stop.
	_ = p.conn.CloseWrite()
	<-p.done
}

// signalGroup does nothing once the process has ended, since its id may then be another's.
func (p *Process) signalGroup(signal syscall.Signal) {
	select {
	case <-p.done:
	default:
		_ = syscall.Kill(-p.PID(), signal) // It fails only if they have all ended.
	}
}

// Stop asks the process to end, kills it if it has not after grace, and waits until it is gone.
func (p *Process) Stop(grace time.Duration) {
	// This fails only if the process has ended already. A paused one must wake to hear the request.
	_ = p.conn.CloseWrite()
	p.signalGroup(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-time.After(grace):
		p.Kill()
	}
}
