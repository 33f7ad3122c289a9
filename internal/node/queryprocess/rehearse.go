package queryprocess

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// rehearsalTime is processor time, so that a busy or a paused machine blames no transaction. One that
// takes this long every time would make every validator miss its block.
const rehearsalTime = time.Second

// Takes implements ledger.Stage.
func (*Pool) Takes(application *app.Application) bool { return IsBuilders(application) }

// Rehearse implements ledger.Stage.
func (p *Pool) Rehearse(application *app.Application, state app.Reader, setting ledger.Setting, tx *chain.Tx) error {
	if verdict := p.overtime.verdictOn(tx.ID); verdict != nil {
		return verdict
	}
	err := p.tryOut(call{Task: rehearse, Application: application.Name, Name: PreviewName, Request: tx.Raw, Setting: setting}, state, tx.ID)
	switch {
	case errors.Is(err, ErrCrashed):
		// Any holder of an account can repeat it, so it is logged once.
		if _, logged := p.logged.LoadOrStore(fault{PreviewName, true}, true); !logged {
			p.log.Error("a transaction was refused, since it would have killed this node; tell the application's builder", "id", tx.ID, "stack", Stack(err))
		}
		return ledger.ErrRunaway
	case errors.Is(err, ledger.ErrOvertime):
		if _, logged := p.logged.LoadOrStore(fault{PreviewName, false}, true); !logged {
			p.log.Warn("a transaction takes too long in its trial; unless that is a one-time set-up, tell the application's builder", "id", tx.ID, "stack", Stack(err))
		}
		return ledger.ErrOvertime
	case err != nil:
		return fmt.Errorf("%w: %v", ledger.ErrUnrehearsed, err) //nolint:errorlint // The cause is no verdict on the transaction.
	}
	return nil
}

func (p *Pool) tryOut(c call, state app.Reader, tx chain.TxID) error {
	child, err := take(p.stage)
	if err != nil {
		return err
	}
	c.MayOverrun = p.overtime.isAllowed(child, tx)
	if _, err = p.askChild(child, p.stage, c, state); errors.Is(err, ledger.ErrOvertime) {
		p.overtime.begin(child, tx, p.restage)
	}
	return err
}

// restage puts a child that has set itself up in the place of the one that stood in for it.
func (p *Pool) restage(child *process) {
	for {
		select {
		case p.stage <- child:
			return
		case other := <-p.stage:
			other.stop()
		}
	}
}

// rehearse runs in the child.
func (c *call) rehearse(application *app.Application, state app.Reader) error {
	tx, err := chain.ParseTx(c.Setting.Moment.Network, c.Request)
	if err != nil {
		return err
	}
	ledger.Rehearse(application, state, c.Setting, tx)
	return nil
}

// watch runs in the child. Once a rehearsal has taken too long, it tells the node or ends the child.
func (c *call) watch(n *node, used func() time.Duration) (stop func()) {
	began, before, hasOverrun := time.Now(), used(), false
	look := func() {
		switch isSlow := used()-before >= rehearsalTime; {
		case hasOverrun:
		// A set-up that waits, or shares a busy processor, must overrun before the node would kill it.
		case c.MayOverrun && (isSlow || time.Since(began) >= previewLimit-rehearsalTime):
			hasOverrun = true
			n.send(step{OverrunAt: allStacks()})
		case isSlow:
			fmt.Fprintf(os.Stderr, "the transaction does not end\n%s", allStacks())
			os.Exit(1)
		}
	}
	done, stopped := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(rehearsalTime, func() {
		defer close(stopped)
		for look(); !hasOverrun; look() {
			select {
			case <-done:
				return
			case <-time.After(rehearsalTime / 20):
			}
		}
	})
	return func() {
		// No step may follow the outcome.
		if close(done); !timer.Stop() {
			<-stopped
		}
		// Several threads use up the time before the timer fires, and a timer may be late.
		look()
	}
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for other arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
