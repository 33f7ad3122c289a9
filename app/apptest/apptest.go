// Package apptest runs an application in memory, with named accounts and a clock that the test moves.
//
//	ledger := apptest.New(t, payments.Application, apptest.Funds{"alice": 100})
//	ledger.Must("alice", payments.Pay.With(payments.Payment{To: apptest.Address("bob"), Amount: 25}))
//	if ledger.Balance("bob") != 25 { ... }
//
// Nodes must agree, so the kit runs each block many times, also on a state reloaded from a snapshot
// and under another wall clock, and fails the test if two runs differ. It answers each query as a
// client does, from a proof. There are no signatures and no fees.
//
// [NewModule] runs the same tests on the application's WebAssembly module, where computing is metered too.
package apptest

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// Start is the time of every test ledger's first state, 2030-01-01T00:00:00Z.
const Start chain.Time = 1_893_456_000_000

// T is the part of *testing.T that the kit needs, which property-testing libraries have too.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// Funds are the first balances of named accounts. As on a real ledger, a sender needs an account,
// though it may hold 0.
type Funds map[string]uint64

// Address returns the account that the kit gives a name.
func Address(name string) chain.Address {
	account := chain.KeyFromSeed(sha256.Sum256([]byte(name))).Address()
	named.Store(account, true)
	return account
}

// A Ledger is an application with its state.
type Ledger struct {
	t           T
	application *app.Application
	tree        *state.Tree
	moment      app.Moment
	// arriving is the transfer that the block under way takes, if any.
	arriving *chain.Transfer
	// fuel is nil unless the application runs as a module.
	fuel fuelLog
	uses app.CollectionUses
}

// New starts a ledger on the application's newest version. Each prepare adds to its first state.
func New(t T, application *app.Application, funds Funds, prepare ...func(app.Store) error) *Ledger {
	t.Helper()
	l := &Ledger{t: t, application: application, tree: state.New()}
	l.moment = app.Moment{Domain: chain.Domain{Ledger: Own}, Time: Start, Version: application.Version, Rules: chain.NewestRules}
	first := l.tree.Draft()
	problems := []error{application.Check()}
	for name, amount := range funds {
		problems = append(problems, app.Fund(first, Address(name), amount))
	}
	for _, add := range prepare {
		problems = append(problems, add(first))
	}
	if err := errors.Join(problems...); err != nil {
		t.Fatalf("the ledger cannot start: %v", err)
	}
	first.Commit()
	return l
}

// Init runs the application's Init, as a launch by a named account does, with the JSON of --init. Call it before the first block.
func (l *Ledger) Init(launcher, settings string) error {
	first := l.tree.Draft()
	defer first.Discard()
	err := l.application.Initialize(first, l.moment.Version, Address(launcher), []byte(settings))
	if err == nil {
		first.Commit()
	}
	return err
}

// A Tx is operations that succeed or fail together.
type Tx struct {
	From       string
	Operations []chain.Operation
}

// A Result is what a transaction did. If Err is set, it changed nothing.
type Result struct {
	Events []chain.Event
	Err    error
	// Work is how much of its budget it used, which for a transaction is app.TxWork.
	Work uint64
}

// Block runs transactions in one block, a second after the last. It returns their results and then,
// as a real block does, one more: that of the application's EveryBlock.
func (l *Ledger) Block(txs ...Tx) []Result {
	l.t.Helper()
	return l.advance(chain.Second, txs)
}

// Wait runs an empty block after a span, and returns the result of the application's EveryBlock.
func (l *Ledger) Wait(span chain.Duration) Result {
	l.t.Helper()
	return l.advance(max(span, chain.Millisecond), nil)[0]
}

func (l *Ledger) everyBlockFailed(err error) string {
	return fmt.Sprintf("EveryBlock failed in block %d with %s, and changed nothing: %v\n%s",
		l.moment.Height, app.FailureCode(err), err, app.PanicStack(err))
}

// Send runs one transaction in a block of its own. It fails the test if EveryBlock panics or runs out
// of work there; a test that expects that uses Block.
func (l *Ledger) Send(from string, operations ...chain.Operation) Result {
	l.t.Helper()
	results := l.Block(Tx{from, operations})
	if err := results[1].Err; errors.Is(err, app.ErrPanic) || errors.Is(err, app.ErrTooMuchWork) {
		l.t.Fatalf("%s", l.everyBlockFailed(err))
	}
	return results[0]
}

// Must is Send for a transaction that has to succeed. It returns the events.
func (l *Ledger) Must(from string, operations ...chain.Operation) []chain.Event {
	l.t.Helper()
	result := l.Send(from, operations...)
	if result.Err != nil {
		l.t.Fatalf("the transaction of %s failed with %s: %v\n%s", from, app.FailureCode(result.Err), result.Err, app.PanicStack(result.Err))
	}
	return result.Events
}

// MustFail is Send for a transaction that has to fail with want. One that a node would refuse
// unsaved, because an operation's Check fails, counts as app.ErrInvalid.
func (l *Ledger) MustFail(want *app.Failure, from string, operations ...chain.Operation) {
	l.t.Helper()
	switch err := l.Send(from, operations...).Err; {
	case err == nil:
		l.t.Fatalf("the transaction of %s succeeded, but should fail with %s", from, app.FailureCode(want))
	case app.FailureCode(err) != app.FailureCode(want):
		l.t.Fatalf("the transaction of %s should fail with %s, not with %s: %v",
			from, app.FailureCode(want), app.FailureCode(err), err)
	}
}

// SetVersion puts a version of the rules in force from the next block, as a vote would.
func (l *Ledger) SetVersion(version uint32) {
	l.t.Helper()
	if version == 0 || version > l.application.Version {
		l.t.Fatalf("application %s has versions 1 to %d, not %d", l.application.Name, l.application.Version, version)
	}
	l.moment.Version = version
}

// Now returns the time of the last block.
func (l *Ledger) Now() chain.Time { return l.moment.Time }

// Balance returns what a named account holds.
func (l *Ledger) Balance(name string) uint64 {
	l.t.Helper()
	return Ask(l, app.Balance, app.BalanceRequest{Account: Address(name)})
}
