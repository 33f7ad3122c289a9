package apptest

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"testing/synctest"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// rehearsals is how often a block is run and thrown away before it counts. A Go map of two entries
// is walked in its less common order about one time in eight, so a few runs would often miss it.
const rehearsals = 40

const advice = "the application is not deterministic; look for a walk over a Go map, a global variable, a clock or randomness"

// An outcome is all that nodes must agree on after a block.
type outcome struct {
	root    chain.Hash
	results []Result
}

func (l *Ledger) advance(span chain.Duration, txs []Tx) []Result {
	l.t.Helper()
	l.moment.Height++
	l.moment.Time = l.moment.Time.Add(span)
	senders := make([]chain.Address, len(txs))
	for i, tx := range txs {
		senders[i] = Address(tx.From)
	}

	var others []outcome
	rehearse := func() {
		draft := l.tree.Draft()
		defer draft.Discard()
		others = append(others, l.run(draft, senders, txs))
	}
	// A module has no way to differ from one run to the next.
	if l.fuel == nil {
		for range rehearsals {
			rehearse()
		}
		underAnotherClock(l.t, rehearse)
	}

	l.tree = l.reloaded()
	draft := l.tree.Draft()
	final := l.run(draft, senders, txs)
	draft.Commit()
	for _, other := range others {
		if difference := final.differenceFrom(other); difference != "" {
			l.t.Fatalf("two runs of block %d gave %s: %s", l.moment.Height, difference, advice)
		}
	}
	if l.uses.Clash != nil {
		l.t.Fatalf("%v", l.uses.Clash)
	}
	l.checkKeyless(final.results)
	// Few tests look at this result, and they would only see that something did not happen.
	if test, logs := l.t.(interface{ Log(...any) }); logs && final.results[len(final.results)-1].Err != nil {
		test.Log(l.everyBlockFailed(final.results[len(final.results)-1].Err))
	}
	return final.results
}

// underAnotherClock calls do while time.Now is in the year 2000, which only a real test can arrange.
func underAnotherClock(t T, do func()) {
	if test, ok := t.(*testing.T); ok {
		synctest.Test(test, func(*testing.T) { do() })
	}
}

func (l *Ledger) run(draft *state.Draft, senders []chain.Address, txs []Tx) outcome {
	run := app.NewRun(draft).Serve(l.application)
	l.uses.Watch(run)
	var results []Result
	try := func(budget uint64, sender chain.Address, do func(*app.Context) error) {
		c := run.Context(app.Namespace, l.moment)
		c.Sender = sender
		work, err := run.Try(budget, func() error { return do(c) })
		results = append(results, Result{append([]chain.Event(nil), run.TakeEvents()...), err, work})
	}
	if l.arriving != nil {
		results = append(results, l.runArrival(run))
	}
	for i, tx := range txs {
		try(app.TxWork, senders[i], func(c *app.Context) error { return l.apply(c, tx.Operations) })
	}
	try(app.QueryWork, chain.Address{}, func(c *app.Context) error {
		if l.application.EveryBlock == nil {
			return nil
		}
		return l.application.EveryBlock(c)
	})
	return outcome{draft.Root(), results}
}

func (l *Ledger) apply(c *app.Context, operations []chain.Operation) error {
	if len(operations) == 0 || len(operations) > chain.MaxOperations {
		return app.ErrInvalid.Because("a transaction has 1 to %d operations, not %d", chain.MaxOperations, len(operations))
	}
	if !c.HasAccount(c.Sender) {
		return app.ErrInvalid.Because("a node would refuse a sender who has no account; list it in Funds, even with 0")
	}
	var steps []app.Step
	for _, operation := range operations {
		declared := l.application.Operation(operation.Kind)
		if declared == nil {
			return app.ErrInvalid.Because("%q is not among the application's Operations", operation.Kind)
		}
		if declared.FirstVersion() > c.Version {
			return app.ErrInvalid.Because("version %d has no operation %q", c.Version, operation.Kind)
		}
		if len(operation.Body) > chain.MaxTxBytes {
			return app.ErrInvalid.Because("%q is over a transaction's limit of %d bytes", operation.Kind, chain.MaxTxBytes)
		}
		step, err := declared.Decode(operation.Body)
		if err == nil {
			err = cmp.Or(step.CheckUnder(c.Rules), app.CheckDecoding(append(steps, step)))
		}
		if err != nil {
			return app.ErrInvalid.Because("a node would refuse %q: %v", operation.Kind, err)
		}
		steps = append(steps, step)
	}
	app.ChargeDecoding(c, steps)
	for _, step := range steps {
		if err := step.Apply(c); err != nil {
			return err
		}
	}
	return nil
}

// differenceFrom ignores the wording of errors, which no block holds.
func (o outcome) differenceFrom(other outcome) string {
	for i, result := range o.results {
		if mine, theirs := result.agreedPart(), other.results[i].agreedPart(); mine != theirs {
			return fmt.Sprintf("different results at index %d, %s and %s", i, mine, theirs)
		}
	}
	if o.root != other.root {
		return "different states"
	}
	return ""
}

func (r Result) agreedPart() string {
	if r.Err != nil {
		return app.FailureCode(r.Err)
	}
	var text []byte
	for _, event := range r.Events {
		text = fmt.Appendf(text, "{%q from %x to %x amount %d %q}", event.Kind, event.From[:], event.To[:], event.Amount, event.Subject)
	}
	return "events [" + string(text) + "]"
}

// reloaded returns the state as a node would have it after a restart.
func (l *Ledger) reloaded() *state.Tree {
	l.t.Helper()
	version := l.tree.Pin()
	defer version.Release()
	var file bytes.Buffer
	if err := snapshot.Write(&file, version, nil); err != nil {
		l.t.Fatalf("the state cannot be written as a snapshot: %v", err)
	}
	tree, err := snapshot.Load(bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil {
		l.t.Fatalf("the state's snapshot cannot be loaded: %v", err)
	}
	return tree
}
