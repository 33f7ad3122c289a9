package supervisor

import (
	"context"
	"sync"

	"harbor/chain"
	"harbor/internal/child"
)

// A process is the supervisor's view of one run of a node.
type process struct {
	*child.Process
	// unsent wakes the sender. Only it ever blocks on a node that is paused.
	unsent chan struct{}

	mu      sync.Mutex
	want    order
	heard   notice
	failure string
	// answered is closed and replaced with each report.
	answered chan struct{}
}

func startProcess(command child.Command, first order, changed func()) (*process, error) {
	p := &process{unsent: make(chan struct{}, 1), answered: make(chan struct{}), want: order{Blocked: first.Blocked}}
	var err error
	p.Process, err = child.Start(command, func(n notice) {
		if n.Changed {
			changed()
		}
		p.receive(n)
	})
	if err != nil {
		return nil, err
	}
	go p.send(first)
	return p, nil
}

func (p *process) send(next order) {
	for p.Send(next) == nil {
		select {
		case <-p.unsent:
		case <-p.Done():
			return
		}
		p.mu.Lock()
		next = p.want
		p.mu.Unlock()
	}
}

func (p *process) receive(n notice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n.Failure != "" {
		p.failure = n.Failure
	}
	if n.Report != nil {
		p.heard = n
		close(p.answered)
		p.answered = make(chan struct{})
	}
}

// block changes the next order. A call of ask sends it.
func (p *process) block(keys []chain.PublicKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.want.Blocked = keys
}

// ask returns a report made after the call began, or nil if there is no process or ctx ends first.
func (p *process) ask(ctx context.Context) *Report {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	p.want.Serial++
	serial := p.want.Serial
	p.mu.Unlock()
	nudge(p.unsent)
	for {
		p.mu.Lock()
		heard, answered := p.heard, p.answered
		p.mu.Unlock()
		if heard.Serial >= serial {
			return heard.Report
		}
		select {
		case <-answered:
		case <-p.Done():
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *process) ended() bool {
	select {
	case <-p.Done():
		return true
	default:
		return false
	}
}

// cause waits for the process to end, and says why it did.
func (p *process) cause() string {
	err := p.Err()
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.failure != "":
		return p.failure
	case err != nil:
		return err.Error()
	default:
		return "it was told to stop, but not by its supervisor"
	}
}

// nudge wakes whoever waits on a channel of capacity one, without ever blocking.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
