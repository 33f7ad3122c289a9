package cli

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
)

// mayTakeOver reports whether a launch from an exported state is to take over its ledger's line, as it does
// once that is retired. Otherwise it is a copy, with a currency of its own, which no validator compares with anything.
// It refuses a copy that would silently leave something behind.
func (f *funding) mayTakeOver(ctx context.Context, claim chain.Succession) (bool, error) {
	p := f.p
	if p.isOnFirstRules(ctx, chain.ProviderName) {
		return false, nil
	}
	file, err := readExport(f.predecessor)
	if err != nil {
		return false, err
	}
	line, err := askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: claim.Currency})
	hasDealt := line.Link != transfer.Link{} || claim.Sent > 0
	switch {
	case err != nil:
		return false, fmt.Errorf("the exported ledger: %w; if it is of another network, pass --copy", err)
	case line.State != provider.StateRetired && file.LedgerID != line.Heir && p.isOfThisNetwork(file):
		return f.resumeTakeOver(ctx, claim, file, line.Heir)
	case line.State != provider.StateRetired && hasDealt:
		return false, fmt.Errorf("%s is %s and has dealt with other ledgers, which only a successor can take over; wait until it is retired and export it again, or pass --copy to leave all that behind",
			line.Name, line.State)
	case line.State == provider.StateRetiring:
		return false, fmt.Errorf("%s is retiring, and may still save transactions; wait until it is retired and export it again, or pass --copy to leave them behind", line.Name)
	case line.State != provider.StateRetired:
		return false, nil
	case f.hasGrants():
		return false, fmt.Errorf("%s is retired, and a successor starts with the funds that it had and no others; leave out --fund and --fund-file, or pass --copy for a ledger with a currency of its own", line.Name)
	}
	err = f.prepareTakeOver(ctx, claim, file, line)
	return err == nil, err
}

// prepareTakeOver checks that a file is the last state of a retired line, and makes the launch that line's successor.
func (f *funding) prepareTakeOver(ctx context.Context, claim chain.Succession, file export, line transfer.Line) error {
	p := f.p
	if err := line.Admits(claim); err != nil {
		return err
	}
	retired, err := p.ledgerDetail(ctx, byID(line.Heir))
	if err != nil {
		return err
	}
	ledger, err := p.ledger(ctx, byID(line.Heir))
	if err != nil {
		return err
	}
	if file.network != (chain.Hash{}) && file.network != ledger.Domain().Network {
		return errors.New("the exported ledger is of another network; pass --copy")
	}
	end, err := p.awaitEnd(ctx, line.Heir, p.closedBy(ctx, &retired.Ledger))
	if err != nil && !errors.Is(err, errNoEndsYet) {
		return err
	}
	forgetPast(end, &retired.Ledger)
	if err := file.tieTo(ledger.Domain(), &retired.Ledger); err != nil {
		return fmt.Errorf("%w, or pass --copy for a ledger with a currency of its own", err)
	}
	isStale := false
	switch last, err := p.findLastState(ctx, ledger, &retired.Ledger, end, nil); {
	case err != nil:
		p.Progress("The file cannot be compared with the last state of %s: %v.", line.Name, err)
	case last.Height < file.Height:
	case last.FirstState == file.FirstState:
		file.Height = last.Height
	default:
		isStale = true
	}
	if end != nil && file.Height != end.Height {
		return fmt.Errorf("%s ended at block %d, and this file is from block %d, so a successor would undo saved transactions or bring back undone ones; "+
			"export it again, or pass --copy for a ledger with a currency of its own", line.Name, end.Height, file.Height)
	}
	if isStale || file.Height < retired.ReportedHeight {
		p.Progress("%s went on after this file was exported, so validators will refuse it. Export the ledger again, and launch with a higher --deposit.", line.Name)
	}
	if f.succession, f.takenOver = claim, &retired; retired.ProviderRules >= chain.FairRules {
		f.handoverHeight = file.Height
	}
	p.Progress("It takes over the currency of %s, what that held of others, and its transfers in flight.", line.Name)
	return nil
}

// forgetPast leaves out the blocks after a ledger's end, which a provider before version 6 of the rules may have read.
func forgetPast(end *provider.End, retired *provider.Ledger) {
	if end != nil {
		retired.ReportedHeight = min(retired.ReportedHeight, end.Height)
	}
}

// tieTo makes the file's height one of the retired ledger, by which readers will judge that ledger's blocks. Another
// ledger's export has no such height, unless it is the retired one's first state and no block of that is known.
func (e *export) tieTo(domain chain.Domain, retired *provider.Ledger) error {
	switch isOwn := e.network == domain.Network && e.LedgerID == domain.Ledger; {
	case isOwn && e.isFirstState && retired.ReportedHeight > 0:
		// The provider would record no handover, and readers would count every block as kept.
		return fmt.Errorf("%s is the state of %s before its first block, but that reached block %d, so payers could not tell what a successor lacks; export it again",
			e.File, retired.Name, retired.ReportedHeight)
	case isOwn:
	case e.FirstState == retired.FirstState && retired.ReportedHeight == 0:
		e.Height, e.isFirstState = 0, true
	default:
		return fmt.Errorf("%s is not an export of %s (id %d), which would be taken over, so payers could not tell what a successor lacks; export that ledger",
			e.File, retired.Name, retired.ID)
	}
	return nil
}

// resumeTakeOver is for the export of a ledger that has a successor already. Only that successor's own launch may
// be run again, since its nodes may still lack their first state.
func (f *funding) resumeTakeOver(ctx context.Context, claim chain.Succession, file export, heir chain.LedgerID) (bool, error) {
	successor, err := f.p.ledgerRecord(ctx, byID(heir))
	if err != nil {
		return false, err
	}
	if successor.FirstState != file.FirstState || successor.Name != f.command.Flags().Arg(0) {
		return false, fmt.Errorf("the exported ledger has been taken over by %s; pass --copy for a ledger with a currency of its own", successor.Name)
	}
	f.succession = claim
	return true, nil
}

func (p *program) isOfThisNetwork(file export) bool {
	c, err := p.Connect()
	return err == nil && file.network == c.Profile().Network
}

// inheritedVersion returns the version of an application that wrote the exported state, or 0 if that is not
// known. An older one would not see all of its data, and a newer one needs the validators' vote.
func (f *funding) inheritedVersion(ctx context.Context, application string) (uint32, error) {
	if f.predecessor == "" {
		return 0, nil
	}
	file, err := readExport(f.predecessor)
	if err != nil {
		return 0, nil //nolint:nilerr // Building the first state says what is wrong with the file.
	}
	if !f.p.isOfThisNetwork(file) {
		return 0, nil
	}
	exported, err := f.p.ledgerRecord(ctx, byID(file.LedgerID))
	if err != nil || exported.Terms.Application != application {
		return 0, err
	}
	return exported.Terms.Version, nil
}
