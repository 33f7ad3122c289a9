package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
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
	resetsKeys  bool
	terms       lending.Terms
	issue       issueFlags
	// succession is what build found that the first state takes over, and handoverHeight as of which block.
	succession     chain.Succession
	handoverHeight uint64
	// takenOver is the ledger that it succeeds, if any.
	takenOver *provider.LedgerDetail
	// mostToOpen is the highest fee with which anybody could open a shared account on the new ledger.
	mostToOpen uint64
}

func (p *program) funding(command *cobra.Command) *funding {
	f, flags, terms := &funding{p: p, command: command, issue: p.issueFlags(command)}, command.Flags(), lending.DefaultTerms()
	flags.StringArrayVar(&f.grants, "fund", nil, "an `account=amount` to start with; may be repeated")
	flags.StringArrayVar(&f.files, "fund-file", nil, "a `CSV` file of accounts and amounts to start with")
	flags.StringVar(&f.predecessor, "state", "", "start from this `file` of harbor consumer export")
	flags.StringVar(&f.settings, "init", "", "the settings for the application's Init, as `JSON` or as @FILE")
	command.MarkFlagsMutuallyExclusive("init", "state")
	flags.BoolVar(&f.isCopy, "copy", false, "with --state: start a currency of its own, and take over nothing that the exported ledger held or owed")
	flags.BoolVar(&f.resetsKeys, "reset-keys", false, "copy a state though that gives some accounts back to their first keys, or locks shared ones")
	flags.TextVar(&f.terms.Rate, "interest-rate", terms.Rate, "lending: the yearly interest, a `percentage`, which is paid to --from")
	flags.TextVar(&f.terms.Limit, "loan-limit", terms.Limit, "lending: the `percentage` of a deposit that may be owed")
	flags.TextVar(&f.terms.Bonus, "liquidation-bonus", terms.Bonus, "lending: the `percentage` that a liquidator gains")
	return f
}

// build returns the first state's file and its root.
func (f *funding) build(ctx context.Context, application *app.Application, version uint32, launcher chain.Address) (file *io.SectionReader, root chain.Hash, err error) {
	finish := []func(app.Store) error{f.issue.write}
	if flags := f.command.Flags(); flags.Changed("interest-rate") || flags.Changed("loan-limit") || flags.Changed("liquidation-bonus") {
		// New terms on inherited loans would reach back to before the launch.
		if application.Name != lending.Application.Name || f.predecessor != "" {
			return nil, root, errors.New("a loan's terms can be set only with --app lending and without --state; leave them out")
		}
		f.terms.Treasury = launcher
		finish = append(finish, func(store app.Store) error { return lending.SetTerms(store, f.terms) })
	}
	tree, err := f.fund(ctx, launcher, func(base app.Reader, granted []firststate.Grant) error {
		return checkPayees(base, application, version, granted)
	})
	if err != nil {
		return nil, root, err
	}
	defer tree.Close()
	if err := firststate.Extend(tree, nil, finish...); err != nil {
		return nil, root, unbuildable(err)
	}
	if err := f.initialize(tree, application, version, launcher); err != nil {
		return nil, root, err
	}
	f.mostToOpen = firststate.MostToOpen(tree)
	file, err = firststate.Spool(tree)
	return file, tree.Root(), err
}

func unbuildable(err error) error { return fmt.Errorf("the first state cannot be built: %w", err) }

// fund returns a state with the grants, on top of that of --state if there is one. check sees each file's grants first.
func (f *funding) fund(ctx context.Context, launcher chain.Address, check func(base app.Reader, _ []firststate.Grant) error) (*state.Tree, error) {
	if f.isEmpty() {
		f.p.Progress("Without --fund the ledger has no funds, and only the launcher has an account.")
		return firststate.Build([]firststate.Grant{{Account: launcher}})
	}
	if f.predecessor != "" {
		tree, err := f.inherit(ctx)
		if err != nil {
			return nil, fmt.Errorf("--state: %w", err)
		}
		return tree, f.eachGrants(func(granted []firststate.Grant) error {
			return firststate.Extend(tree, granted, func(store app.Store) error { return check(store, granted) })
		})
	}
	var roll firststate.Roll
	defer roll.Close()
	err := f.eachGrants(func(granted []firststate.Grant) error {
		return cmp.Or(check(state.New().Pin(), granted), roll.Add(granted))
	})
	if err != nil {
		return nil, err
	}
	return largestate.Scratch(roll.Entries)
}

// checkPayees refuses the accounts that the application calls keyless at height 0.
func checkPayees(base app.Reader, application *app.Application, version uint32, granted []firststate.Grant) error {
	view := app.NewUnmeteredView(base, app.Namespace, app.Moment{Version: version, Rules: chain.NewestRules})
	for _, grant := range granted {
		if application.IsKeyless != nil && application.IsKeyless(view, grant.Account) {
			return fmt.Errorf("no key controls %v, which is an account of %s itself, so its funds would be lost", grant.Account, application.Name)
		}
	}
	return nil
}

func (f *funding) inherit(ctx context.Context) (*state.Tree, error) {
	found, err := disk.Read(f.predecessor, firststate.Inspect)
	if err != nil {
		return nil, fmt.Errorf("%w; make the file with `harbor consumer export`", err)
	}
	exported := largestate.EntriesIn(f.predecessor)
	if !f.isCopy && found.Succession != (chain.Succession{}) {
		if takesOver, err := f.mayTakeOver(ctx, found.Succession); takesOver {
			return largestate.Scratch(exported)
		} else if err != nil {
			return nil, err
		}
	}
	if !f.resetsKeys {
		if err := f.checkOwnersKeepAccounts(ctx, exported); err != nil {
			return nil, err
		}
	}
	return firststate.Copy(exported)
}

func (f *funding) hasGrants() bool { return len(f.grants)+len(f.files) > 0 }

func (f *funding) isEmpty() bool { return !f.hasGrants() && f.predecessor == "" }

// eachGrants shows take the grants of the flags, and then those of each file. So only one file is in memory at a time.
func (f *funding) eachGrants(take func([]firststate.Grant) error) error {
	var granted []firststate.Grant
	for _, text := range f.grants {
		grant, err := grants.Parse(text, f.p.Home.Account, f.issue.decimalsShown())
		if err != nil {
			return fmt.Errorf("--fund: %w", err)
		}
		granted = append(granted, grant)
	}
	if err := take(granted); err != nil {
		return unbuildable(err)
	}
	for _, path := range f.files {
		listed, err := f.readFile(path)
		if err != nil {
			return err
		}
		if err := take(listed); err != nil {
			return unbuildable(err)
		}
	}
	return nil
}

func (f *funding) readFile(path string) ([]firststate.Grant, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--fund-file: %w", err)
	}
	listed, err := grants.Read(file, f.p.Home.Account, f.issue.decimalsShown())
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var total uint64
	for _, grant := range listed {
		total += grant.Amount
	}
	f.p.Progress("%s funds %s accounts with %s in all.", path, console.Amount(uint64(len(listed))), console.Amount(total))
	return listed, nil
}

func (f *funding) readGrants() (all []firststate.Grant, err error) {
	err = f.eachGrants(func(granted []firststate.Grant) error {
		all = append(all, granted...)
		return nil
	})
	return all, err
}
