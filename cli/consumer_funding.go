package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/apps/lending"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/genesis/grants"
	"harbor/internal/host/console"
	"harbor/internal/storage/disk"
)

// A funding is the flags that say what a new ledger starts with.
type funding struct {
	p           *program
	command     *cobra.Command
	grants      []string
	files       []string
	predecessor string
	settings    string
	isCopy      bool
	terms       lending.Terms
	issue       issueFlags
	// succession is what build found that the first state takes over, and handoverHeight as of which block.
	succession     chain.Succession
	handoverHeight uint64
	// takenOver is the ledger that it succeeds, if any.
	takenOver *provider.LedgerDetail
}

func (p *program) funding(command *cobra.Command) *funding {
	f, flags, terms := &funding{p: p, command: command, issue: p.issueFlags(command)}, command.Flags(), lending.DefaultTerms()
	flags.StringArrayVar(&f.grants, "fund", nil, "an `account=amount` to start with; may be repeated")
	flags.StringArrayVar(&f.files, "fund-file", nil, "a `CSV` file of accounts and amounts to start with")
	flags.StringVar(&f.predecessor, "state", "", "start from this `file` of harbor consumer export")
	flags.StringVar(&f.settings, "init", "", "the settings for the application's Init, as `JSON` or as @FILE")
	command.MarkFlagsMutuallyExclusive("init", "state")
	flags.BoolVar(&f.isCopy, "copy", false, "with --state: start a currency of its own, and take over nothing that the exported ledger held or owed")
	flags.TextVar(&f.terms.Rate, "interest-rate", terms.Rate, "lending: the yearly interest, a `percentage`, which is paid to --from")
	flags.TextVar(&f.terms.Limit, "loan-limit", terms.Limit, "lending: the `percentage` of a deposit that may be owed")
	flags.TextVar(&f.terms.Bonus, "liquidation-bonus", terms.Bonus, "lending: the `percentage` that a liquidator gains")
	return f
}

// build returns the first state's file and its root.
func (f *funding) build(ctx context.Context, application *app.Application, version uint32, launcher chain.Address) (file []byte, root chain.Hash, err error) {
	granted, err := f.readGrants()
	if err != nil {
		return nil, root, err
	}
	var prepare []func(app.Store) error
	switch flags := f.command.Flags(); {
	case flags.Changed("interest-rate") || flags.Changed("loan-limit") || flags.Changed("liquidation-bonus"):
		// New terms on inherited loans would reach back to before the launch.
		if application.Name != lending.Application.Name || f.predecessor != "" {
			return nil, root, errors.New("a loan's terms can be set only with --app lending and without --state; leave them out")
		}
		f.terms.Treasury = launcher
		prepare = append(prepare, func(store app.Store) error { return lending.SetTerms(store, f.terms) })
	case f.predecessor != "":
		inherit, err := f.inherit(ctx)
		if err != nil {
			return nil, root, fmt.Errorf("--state: %w", err)
		}
		prepare = append(prepare, inherit)
	}
	if len(granted) == 0 && f.predecessor == "" {
		f.p.Progress("Without --fund the ledger has no funds, and only the launcher has an account.")
		granted = []firststate.Grant{{Account: launcher}}
	}
	prepare = append(prepare, func(store app.Store) error { return checkPayees(store, application, version, granted) })
	prepare = append(prepare, func(store app.Store) error { return f.issue.write(store, granted) })
	tree, err := firststate.Build(granted, prepare...)
	if err != nil {
		return nil, root, fmt.Errorf("the first state cannot be built: %w", err)
	}
	if err := f.initialize(tree, application, version, launcher); err != nil {
		return nil, root, err
	}
	var written bytes.Buffer
	if root, err = firststate.Write(&written, tree); err == nil && isOversized(uint64(written.Len())) && f.succession == (chain.Succession{}) {
		err = fmt.Errorf("the first state is over the limit of %d MiB; fund fewer accounts, and pay the rest later", firststate.MaxBytes>>20)
	}
	return written.Bytes(), root, err
}

// checkPayees refuses the accounts that the application calls keyless at height 0.
func checkPayees(store app.Store, application *app.Application, version uint32, granted []firststate.Grant) error {
	view := app.NewUnmeteredView(store, app.Namespace, app.Moment{Version: version, Rules: chain.NewestRules})
	for _, grant := range granted {
		if application.IsKeyless != nil && application.IsKeyless(view, grant.Account) {
			return fmt.Errorf("no key controls %v, which is an account of %s itself, so its funds would be lost", grant.Account, application.Name)
		}
	}
	return nil
}

func (f *funding) inherit(ctx context.Context) (func(app.Store) error, error) {
	tree, err := disk.Read(f.predecessor, firststate.Load)
	if err != nil {
		return nil, fmt.Errorf("%w; make the file with `harbor consumer export`", err)
	}
	exported := tree.Pin()
	claim := app.SuccessionOf(exported)
	if f.isCopy || claim == (chain.Succession{}) {
		return firststate.Copy(exported), nil
	}
	if takesOver, err := f.mayTakeOver(ctx, claim); !takesOver {
		return firststate.Copy(exported), err
	}
	return firststate.Inherit(exported), nil
}

func (f *funding) hasGrants() bool { return len(f.grants)+len(f.files) > 0 }

func (f *funding) isEmpty() bool { return !f.hasGrants() && f.predecessor == "" }

func (f *funding) readGrants() (all []firststate.Grant, _ error) {
	for _, text := range f.grants {
		grant, err := grants.Parse(text, f.p.Home.Account)
		if err != nil {
			return nil, fmt.Errorf("--fund: %w", err)
		}
		all = append(all, grant)
	}
	for _, path := range f.files {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("--fund-file: %w", err)
		}
		listed, err := grants.Read(file, f.p.Home.Account)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		var total uint64
		for _, grant := range listed {
			total += grant.Amount
		}
		f.p.Progress("%s funds %s accounts with %s in all.", path, console.Amount(uint64(len(listed))), console.Amount(total))
		all = append(all, listed...)
	}
	return all, nil
}
