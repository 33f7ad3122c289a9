package cli

import (
	"context"
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
)

// mayTakeOver reports whether a launch from an exported state is to take over its ledger's line. Otherwise
// it is a copy, with a currency of its own. It refuses a copy that would silently leave something behind.
func (f *funding) mayTakeOver(ctx context.Context, claim chain.Succession) (bool, error) {
	p := f.p
	if p.isOnFirstRules(ctx, chain.ProviderName) {
		return false, nil
	}
	line, err := askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: claim.Currency})
	hasDealt := line.Link != transfer.Link{} || claim.Sent > 0
	switch {
	case err != nil:
		return false, fmt.Errorf("the exported ledger: %w; if it is of another network, pass --copy", err)
	case line.State != provider.StateRetired && hasDealt:
		return false, fmt.Errorf("%s is %s and has dealt with other ledgers, which only a successor can take over; wait until it is retired and export it again, or pass --copy to leave all that behind",
			line.Name, line.State)
	case line.State != provider.StateRetired:
		return false, nil
	}
	if err := line.Admits(claim); err != nil {
		return false, err
	}
	file, err := readExport(f.predecessor)
	if err != nil {
		return false, err
	}
	switch last, err := p.lastExport(ctx, line.Heir); {
	case err != nil:
		p.Progress("The file cannot be compared with the last state of %s: %v.", line.Name, err)
	case last.FirstState == file.FirstState:
		file.Height = last.Height
	case !hasDealt:
		// No validator will compare a launch that takes over nothing.
		return false, fmt.Errorf("%s saved more after this file was exported; export the ledger again, or pass --copy to leave that behind", line.Name)
	default:
		p.Progress("%s saved more after this file was exported, so validators will refuse it. Export the ledger again, and launch with a higher --deposit.", line.Name)
	}
	if !hasDealt {
		return false, nil
	}
	retired, err := p.ledgerDetail(ctx, byID(line.Heir))
	if f.succession = claim; retired.ProviderRules >= chain.FairRules {
		f.handoverHeight = file.Height
	}
	p.Progress("It takes over the currency of %s, what that held of others, and its transfers in flight.", line.Name)
	return err == nil, err
}

// A scrutiny is what an operator says of a launch, with the flags of `consumer approve`.
type scrutiny struct {
	force bool
	// takesOver names the retired ledger, and ownExport a file to compare with in place of its nodes.
	takesOver, ownExport string
}

// checkTakeOver refuses to approve a first state unless it makes the launch's own claim, and is the
// last state of the ledger that the operator has named.
func (p *program) checkTakeOver(ctx context.Context, launch *provider.LedgerDetail, claim chain.Succession, s scrutiny) error {
	switch {
	case claim != launch.Succession:
		return fmt.Errorf("the first state of %s holds other ledgers' funds that its launch does not account for; do not approve it", launch.Name)
	case claim == chain.Succession{} && s.takesOver+s.ownExport != "":
		return fmt.Errorf("%s (id %d) takes over nothing, and would have a currency of its own; see `harbor consumer show %[2]d`", launch.Name, launch.ID)
	case claim == chain.Succession{}:
		return nil
	}
	lineage, err := p.lineage(ctx, byID(launch.ID))
	if err != nil {
		return err
	}
	retired := lineage.Predecessor
	if name := p.lineName(ctx, retired.ID); s.takesOver != name && s.takesOver != byID(retired.ID) && s.takesOver != byID(claim.Currency) {
		return fmt.Errorf("%s would take over the currency of %s and all that it held; to agree to that, pass --takes-over %[2]s", launch.Name, name)
	}
	if retired.Application != launch.Terms.Application && !s.force {
		return fmt.Errorf("%s would run %s on the funds and data of %s, which ran %s; pass --force only if that application is known to honour them",
			launch.Name, launch.Terms.Application, retired.Name, retired.Application)
	}
	return p.checkFirstState(ctx, launch, retired, s.ownExport)
}

// checkFirstState makes the comparison that the provider cannot, since it never sees who owns what.
func (p *program) checkFirstState(ctx context.Context, launch *provider.LedgerDetail, retired *provider.Handover, ownExport string) (err error) {
	var own export
	if ownExport != "" {
		if own, err = readExport(ownExport); err != nil {
			return fmt.Errorf("--state: %w", err)
		}
	} else if own, err = p.lastExport(ctx, retired.ID); err != nil {
		return fmt.Errorf("the first state cannot be compared with the last of %s (%w); start a node of it, or pass an export that you made yourself as --state", retired.Name, err)
	}
	switch {
	case own.FirstState != launch.FirstState:
		return fmt.Errorf("the first state of %s is not the state of %s at block %d, so it is stale or altered and would undo saved transactions; do not approve it, and ask its launcher to export the ledger again",
			launch.Name, retired.Name, own.Height)
	case retired.Height != 0 && own.Height != 0 && retired.Height != own.Height:
		return fmt.Errorf("%s claims to go on from block %d of %s, whose last is %d, so readers would miss events; do not approve it, and ask its launcher to export the ledger again",
			launch.Name, retired.Height, retired.Name, own.Height)
	}
	return nil
}
