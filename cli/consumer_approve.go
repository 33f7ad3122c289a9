package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/console"
	"harbor/internal/host/supervisor"
	"harbor/internal/storage/disk"
)

const forceUsage = "go on though the application is missing here, as when the validator runs on another host"

func (p *program) approveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve NAME",
		Short: "Approve a launch, as a validator",
		Long: `Approve a launch, as a validator. This fetches and checks the ledger's first state, and its module.
A native application must be installed first. Once over two thirds of the power approve, every validator must run it.

Another launch can outbid a waiting one and take its name, but never its id. If that name has
ever passed from one launch to another, the approval needs the --id of the one that you inspected, or that id
in place of the name.

For a takeover, this exports the retired ledger and refuses any first state but that of the block which
the provider has recorded as its last. Run it on the validator's host, where what its own node holds counts too.`,
		Example: "  harbor consumer approve mint --from v0\n  harbor consumer approve mint --id 7 --from v0",
		Args:    console.Arguments("NAME"),
	}
	o := p.operating(command)
	id := numberFlag(command, "id", "the id of the launch that you inspected, from harbor consumer show or validator status")
	var s scrutiny
	command.Flags().BoolVar(&s.force, "force", false, forceUsage+", or though a takeover, with --state, gives up blocks")
	command.Flags().BoolVar(&s.allowsAppChange, "allow-app-change", false, "go on though a takeover changes the application or lowers its version")
	command.Flags().StringVar(&s.ownExport, "state", "", "the `file` of a first state over 256 MiB; or, for a takeover with --force, your own export to compare with in place of the retired ledger's nodes")
	command.Flags().StringVar(&s.takesOver, "takes-over", "", "the `name` or id of the retired ledger whose holdings the launch takes over, if it is a successor")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		launch, err := p.ledgerDetail(ctx, args[0])
		if err != nil {
			return err
		}
		if *id == 0 && args[0] != launch.Name {
			*id = uint64(launch.ID)
		}
		if err := checkInspected(&launch, *id); err != nil {
			return err
		}
		v, err := o.identify(ctx)
		if err != nil {
			return err
		}
		var oversized *io.SectionReader
		if s.validator = v.Name; launch.State == provider.StateLaunching {
			if oversized, err = p.checkLaunch(ctx, &launch, s); err != nil {
				return err
			}
		}
		summary := fmt.Sprintf("%s approved %s (id %d), which runs version %d of %s", v.Name, launch.Name, launch.ID, launch.Terms.Version, launch.Terms.Application)
		err = o.send(ctx, chain.ProviderName, summary, provider.Approve.With(provider.Approval{Validator: v.Name, Ledger: launch.ID}))
		if err != nil || oversized == nil || o.dryRun {
			return err
		}
		return p.handOverApproved(ctx, &launch, oversized)
	}
	return command
}

// checkInspected refuses a launch that may not be the one that the operator saw under its name.
func checkInspected(launch *provider.LedgerDetail, id uint64) error {
	switch {
	case launch.State == provider.StateRetiring || launch.State == provider.StateRetired:
		return fmt.Errorf("%s (id %d) is %s; a successor must be launched first, and can then be approved", launch.Name, launch.ID, launch.State)
	case id != 0 && id != uint64(launch.ID):
		return fmt.Errorf("%s is now launch %d, by %v, and no longer %d; inspect it afresh with `harbor consumer show %[1]s`", launch.Name, launch.ID, launch.Launcher, id)
	case id == 0 && launch.Contested:
		return fmt.Errorf("this %s may have replaced another launch of that name; inspect it with `harbor consumer show %[1]s`, and pass the id that you see there as --id", launch.Name)
	}
	return nil
}

// checkLaunch returns the file of a first state that is oversized, which the approver is to hand over.
func (p *program) checkLaunch(ctx context.Context, launch *provider.LedgerDetail, s scrutiny) (oversized *io.SectionReader, _ error) {
	if module, isModule := launch.Module(); isModule {
		if err := p.tryModule(ctx, launch.Terms.Application, module); err != nil {
			return nil, fmt.Errorf("%s cannot be approved: %w", launch.Name, err)
		}
	} else if !s.force {
		if err := p.checkInstalled(ctx, s.validator, supervisor.NeedOf(launch)); err != nil {
			return nil, fmt.Errorf("%s could not run %s: %w", s.validator, launch.Name, err)
		}
	}
	takesOver := launch.Succession != chain.Succession{}
	if !takesOver && s.takesOver == "" && isOversized(launch.FirstStateBytes) {
		return openOversized(launch, s.ownExport)
	}
	if !takesOver && s.takesOver == "" && s.ownExport != "" {
		return nil, fmt.Errorf("the first state of %s is small enough to be fetched, and it is no takeover; leave out --state", launch.Name)
	}
	if !takesOver && s.takesOver != "" {
		return nil, fmt.Errorf("%s (id %d) takes over nothing, and would have a currency of its own; see `harbor consumer show %[2]d`", launch.Name, launch.ID)
	}
	if !isOversized(launch.FirstStateBytes) {
		if err := p.checkHandedOver(ctx, launch); err != nil || !takesOver {
			return nil, err
		}
	}
	own, err := p.checkTakeOver(ctx, launch, s)
	if err != nil || !isOversized(launch.FirstStateBytes) {
		return nil, err
	}
	return own.encode(launch)
}

// checkHandedOver fetches the first state that the launcher has handed over, and checks it against the launch.
func (p *program) checkHandedOver(ctx context.Context, launch *provider.LedgerDetail) error {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return err
	}
	var found firststate.Summary
	err = withScratchFile(func(path string) (err error) {
		if err := ledger.GetFirstStateWithin(ctx, launch.FirstState, path, int64(min(launch.FirstStateBytes, firststate.MaxBytes))); err != nil {
			return err
		}
		found, err = disk.Read(path, firststate.Inspect)
		return err
	})
	if _, isLocal := errors.AsType[*fs.PathError](err); isLocal {
		return fmt.Errorf("the first state of %s cannot be checked here (%w); set TMPDIR to a folder with room for it", launch.Name, err)
	}
	if err != nil {
		return fmt.Errorf("%s cannot be approved without a valid first state (%w); ask its launcher to run the launch again", launch.Name, err)
	}
	return checkFirstState(launch, found)
}

func checkFirstState(launch *provider.LedgerDetail, found firststate.Summary) error {
	if err := found.CheckLaunch(launch.Succession); err != nil {
		return fmt.Errorf("%s is unsafe, since %w; do not approve it", launch.Name, err)
	}
	return nil
}

// checkInstalled asks the validator's host, if this is it. Elsewhere, all that shows what the operator
// has installed is this program.
func (p *program) checkInstalled(ctx context.Context, validator string, need supervisor.Need) error {
	own := p.build().Build
	if need.Application == provider.Application.Name {
		own.Applications[need.Application] = provider.Application.Version
	} else if h, config := p.hostOf(validator); config != nil {
		return supervisor.CheckInstalled(ctx, h, config, own, need)
	}
	if err := own.Check("this program", need); err != nil {
		return fmt.Errorf("%w; use the program that has it, or pass --force if the validator's host does", err)
	}
	return nil
}
