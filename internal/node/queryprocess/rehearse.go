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

// admissionsWait is the wall time after which a rehearsal that waits, or shares a busy processor, goes into overtime.
const admissionsWait = 3 * time.Second

// Takes implements ledger.Stage.
func (*Pool) Takes(application *app.Application) bool { return IsBuilders(application) }

// Rehearse implements ledger.Stage.
func (p *Pool) Rehearse(application *app.Application, state app.Reader, setting ledger.Setting, tx *chain.Tx) error {
	if verdict := p.overtime.verdictOn(tx.ID); verdict != nil {
		return verdict
	}
	err := p.tryOut(call{Task: rehearse, Application: application.Name, Name: PreviewName, Request: tx.Raw, Setting: setting}, state, tx)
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

func (p *Pool) tryOut(c call, state app.Reader, tx *chain.Tx) error {
	child, err := take(p.stage)
	if err != nil {
		return err
	}
	c.MayOverrun = p.overtime.isAllowed(child, tx)
	if _, err = p.askChild(child, p.stage, c, state); errors.Is(err, ledger.ErrOvertime) {
		p.overtime.begin(&straggler{tx: tx.ID, sender: tx.Sender, child: child, isToBlame: hasOverrun(err)})
	} else if errors.Is(err, ErrCrashed) && c.MayOverrun {
		// On a busy machine the sender has hung up by now, and asks again. A child that may not overrun also exits for a set-up.
		p.overtime.condemn(tx.ID)
	}
	return err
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
	before, isOver := used(), false
	look := func() {
		if isOver || used()-before < rehearsalTime {
			return
		}
		if isOver = true; !c.MayOverrun {
			fmt.Fprintf(os.Stderr, "the transaction does not end\n%s", allStacks())
			os.Exit(1)
		}
		n.send(step{OverrunAt: allStacks()})
	}
	done, stopped := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(rehearsalTime, func() {
		defer close(stopped)
		for look(); !isOver; look() {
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
