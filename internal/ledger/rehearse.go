package ledger

import (
	"errors"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
)

// A rehearsal has these failures.
var (
	// ErrRunaway means that the transaction would have killed the node.
	ErrRunaway = fmt.Errorf("%w: in a trial it overflowed the stack, ran out of memory or did not end; tell the application's builder", ErrOperation)
	// ErrUnrehearsed says nothing about the transaction. Another node, or a later try, may take it.
	ErrUnrehearsed = errors.New("this node could not try the transaction out; try again")
	// ErrOvertime means that the trial goes on without its caller. Only a later try can tell a set-up from a runaway.
	ErrOvertime = errors.New("its trial takes long, perhaps because the application is setting itself up; send it again")
	// ErrStillInOvertime answers a try that comes too soon, at once.
	ErrStillInOvertime = fmt.Errorf("%w in a moment", ErrOvertime)
)

// A Stage calls Rehearse in a process whose death harms nobody.
type Stage interface {
	// Takes reports whether an application's code could kill the node that runs it.
	Takes(*app.Application) bool
	Rehearse(*app.Application, app.Reader, Setting, *chain.Tx) error
	// RehearseTogether is far quicker, and true only if all would pass. Its false is no verdict.
	RehearseTogether(*app.Application, app.Reader, Setting, []*chain.Tx) bool
}

// Rehearse runs all of an application's code that a gate and the next block would run for a transaction. All that
// matters is whether it returns.
func Rehearse(application *app.Application, state app.Reader, s Setting, tx *chain.Tx) {
	steps := new(decoder).decode(application, s.head(), tx, new(watched)).steps
	app.NewHints(state, s.Moment).Collect(tx.Sender, steps)
	for _, step := range steps {
		step.Spends(app.NewUnmeteredView(state, app.Namespace, s.Moment))
	}
	_, _ = preview(Rules{Application: application}, state, s, tx, nil)
}

func (g *Gate) application() *app.Application { return g.machine.rules.After(g.Head).Application }

// NeedsRehearsal reports whether a transaction that no validator has seen must pass Rehearse before Admit.
func (g *Gate) NeedsRehearsal() bool {
	watch := g.machine.rules.Watch
	return watch != nil && watch.Stage != nil && watch.Stage.Takes(g.application())
}

// CheckSender makes those checks of Admit that run none of the application's code.
func (g *Gate) CheckSender(tx *chain.Tx) error {
	defer g.version.Check()
	if err := g.checkEntry(tx); err != nil {
		return err
	}
	if _, err := g.authority.judge(tx); err != nil {
		return err
	}
	return g.Head.check(g.view, decodedTx{Tx: tx})
}

// RehearseTogether reports whether some transactions all pass, so that they need no Rehearse. Its false is no verdict.
func (g *Gate) RehearseTogether(txs []*chain.Tx) bool {
	at := min(g.clock, g.Head.LeaseEnd)
	if g.hasFailedRehearsal || len(txs) < 2 || slices.ContainsFunc(txs, func(tx *chain.Tx) bool { return tx.Guard.Expiry < at }) {
		return false
	}
	defer g.version.Check()
	return g.machine.rules.Watch.Stage.RehearseTogether(g.application(), g.version, g.Head.Setting(at), txs)
}

// Rehearse tries a transaction on the stage. A failure takes long, so after one the gate tries no other.
func (g *Gate) Rehearse(tx *chain.Tx) error {
	if g.hasFailedRehearsal {
		return ErrUnrehearsed
	}
	// The clock may be past the lease or the expiry, and Admit may pass the transaction all the same.
	setting := g.Head.Setting(min(g.clock, g.Head.LeaseEnd, tx.Guard.Expiry))
	err := g.machine.rules.Watch.Stage.Rehearse(g.application(), g.version, setting, tx)
	g.version.Check()
	g.hasFailedRehearsal = err != nil && !errors.Is(err, ErrStillInOvertime)
	return err
}
