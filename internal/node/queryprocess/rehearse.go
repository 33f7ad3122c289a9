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
// takes this long would make every validator miss its block.
const rehearsalTime = time.Second

// Takes implements ledger.Stage.
func (*Pool) Takes(application *app.Application) bool { return IsBuilders(application) }

// Rehearse implements ledger.Stage.
func (p *Pool) Rehearse(application *app.Application, state app.Reader, setting ledger.Setting, tx *chain.Tx) error {
	_, err := p.ask(call{Task: rehearse, Application: application.Name, Name: PreviewName, Request: tx.Raw, Setting: setting}, state)
	switch {
	case errors.Is(err, ErrCrashed):
		// Any holder of an account can repeat it, so it is logged once.
		if _, logged := p.logged.LoadOrStore(fault{PreviewName, true}, true); !logged {
			p.log.Error("a transaction was refused, since it would have killed this node; tell the application's builder", "id", tx.ID, "stack", Stack(err))
		}
		return ledger.ErrRunaway
	case err != nil:
		return fmt.Errorf("%w: %v", ledger.ErrUnrehearsed, err) //nolint:errorlint // The cause is no verdict on the transaction.
	}
	return nil
}

// rehearse runs in the child, and ends it if the transaction does not end.
func (c *call) rehearse(application *app.Application, state app.Reader) error {
	tx, err := chain.ParseTx(c.Setting.Moment.Network, c.Request)
	if err != nil {
		return err
	}
	done, before := make(chan struct{}), processorTime()
	defer close(done)
	defer time.AfterFunc(rehearsalTime, func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(rehearsalTime / 20):
			}
			if processorTime()-before >= rehearsalTime {
				fmt.Fprintf(os.Stderr, "the transaction does not end\n%s", allStacks())
				os.Exit(1)
			}
		}
	}).Stop()
	ledger.Rehearse(application, state, c.Setting, tx)
	return nil
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for other arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
