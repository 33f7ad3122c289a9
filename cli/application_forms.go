package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor/app/schema"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// errOtherForm is why a built-in command cannot be used on a ledger.
var errOtherForm = errors.New("`harbor app show` lists its operations, and `harbor tx call` sends them")

// checkBuiltIn refuses built-in operations that a ledger would read differently. A transaction names only an
// operation's kind, and a builder may have given that kind other arguments.
func (p *program) checkBuiltIn(ctx context.Context, ledger *client.Ledger, operations ...chain.Operation) error {
	if i := slices.IndexFunc(operations, needsProvenRules); i >= 0 {
		if err := checkRulesOf(ctx, ledger, fmt.Sprintf("operations such as %q", operations[i].Kind)); err != nil {
			return err
		}
	}
	if isProvider(ledger) {
		return compareForms(ledger, provider.Application.Describe(), operations)
	}
	name, err := ledger.Application(ctx)
	if err != nil {
		return err
	}
	code, _ := p.application(name) // A program that lacks it asks the nodes.
	if code != nil && !slices.Contains(builtInApplications(), code) {
		return compareForms(ledger, code.Describe(), operations)
	}
	description, err := ledger.DescribeUnverified(ctx)
	// One node is enough to confirm a built-in application that the genesis names.
	if err != nil || code != nil && compareForms(ledger, description, operations) == nil {
		return err
	}
	// A profile that reaches only a follower or a proxy gets no signed description. No argument is written
	// by the node's word, so a false one can do no more than let a user's mistake through.
	if signed, err := ledger.Describe(ctx); err == nil {
		description = signed
	}
	return compareForms(ledger, description, operations)
}

func compareForms(ledger *client.Ledger, description *schema.Application, operations []chain.Operation) error {
	for _, operation := range operations {
		theirs, err := description.Operation(operation.Kind)
		if err != nil {
			return fmt.Errorf("%s has no operation %q; %w", ledger.Name(), operation.Kind, errOtherForm)
		}
		if ours, isKnown := builtInForm(operation.Kind); isKnown && !ours.ReadsLike(theirs.Arguments) {
			return fmt.Errorf("on %s, %q takes %v, but this command writes %v; %w", ledger.Name(), operation.Kind, theirs.Arguments, ours, errOtherForm)
		}
	}
	return nil
}

func builtInForm(kind string) (schema.Type, bool) {
	for _, application := range builtInApplications() {
		if operation := application.Operation(kind); operation != nil {
			return operation.Describe().Arguments, true
		}
	}
	return schema.Type{}, false
}

// signChecked signs the draft while it checks its operations. With --sign-only there may be no node in reach.
// Then the transaction is unchecked, and `harbor tx send` checks it.
func (s *sending) signChecked(ctx context.Context, ledger *client.Ledger, key client.Signer) (_ *chain.Tx, isChecked bool, _ error) {
	if s.isDescribed {
		tx, err := s.sign(ctx, ledger, key)
		return tx, true, err
	}
	checking, stop := context.WithCancel(ctx)
	defer stop()
	if s.signOnly {
		checking, stop = context.WithTimeout(checking, offlineAfter)
		defer stop()
	}
	verdict := make(chan error, 1)
	operations := s.draft.Operations
	go func() { verdict <- s.p.checkBuiltIn(checking, ledger, operations...) }()
	tx, err := s.sign(ctx, ledger, key)
	if errors.Is(err, client.ErrOtherForm) {
		// The command's own check gives the advice that fits.
		err = cmp.Or(<-verdict, err)
	}
	if err != nil {
		return nil, false, err
	}
	switch err := <-verdict; {
	case err == nil:
		return tx, true, nil
	case s.signOnly && !errors.Is(err, errOtherForm):
		return tx, false, nil
	default:
		return nil, false, err
	}
}
