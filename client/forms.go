package client

import (
	"context"
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
)

// ErrOtherForm means that a ledger's builder has given a built-in operation's name to one with other arguments.
var ErrOtherForm = errors.New("build the operation from the builder's own package")

// A kindOn is an operation of one ledger. Its form never changes, so it is compared once.
type kindOn struct {
	ledger chain.LedgerID
	kind   string
}

// checkForms refuses built-in operations that the ledger would read differently. It goes by one node's word, so it stops a mistake and not a liar.
func (l *Ledger) checkForms(ctx context.Context, application string, operations []chain.Operation) error {
	for _, operation := range operations {
		home, describe := app.BuiltInForm(operation)
		key := kindOn{l.domain.Ledger, operation.Kind}
		if _, fits := l.client.fitting.Load(key); fits || describe == nil || home == application {
			continue
		}
		description, err := l.DescribeUnverified(ctx)
		if err != nil {
			return err
		}
		theirs, unknown := description.Operation(operation.Kind)
		if unknown != nil {
			// Nodes refuse that themselves.
			continue
		}
		if ours := describe().Arguments; !ours.ReadsLike(theirs.Arguments) {
			return fmt.Errorf("on %s, %q takes %v, but package %s writes %v; %w", l.name, operation.Kind, theirs.Arguments, home, ours, ErrOtherForm)
		}
		l.client.fitting.Store(key, struct{}{})
	}
	return nil
}
