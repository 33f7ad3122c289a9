package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/storage/disk"
)

// A scrutiny is what an operator says of a launch, with the flags of `consumer approve`.
type scrutiny struct {
	validator string
	force     bool
	// allowsAppChange is apart from force, which operators who approve from another host pass every time.
	allowsAppChange bool
	// takesOver names the retired ledger, and ownExport a file to compare with in place of its nodes.
	takesOver, ownExport string
}

// checkTakeOver refuses a successor unless it goes on from the last state, and the application, of the ledger
// that the operator has named. It returns the first state, which the operator has then made too.
func (p *program) checkTakeOver(ctx context.Context, launch *provider.LedgerDetail, s scrutiny) (*lastState, error) {
	lineage, err := p.lineage(ctx, byID(launch.ID))
	if err != nil {
		return nil, err
	}
	handover := lineage.Predecessor
	if name := p.lineName(ctx, handover.ID); s.takesOver != name && s.takesOver != byID(handover.ID) && s.takesOver != byID(launch.Succession.Currency) {
		return nil, fmt.Errorf("%s would take over the currency of %s and all that it held; to agree to that, pass --takes-over %[2]s", launch.Name, name)
	}
	retired, err := p.ledgerDetail(ctx, byID(handover.ID))
	if err != nil {
		return nil, err
	}
	nextModule, _ := launch.Module()
	lastModule, _ := retired.Module()
	switch next, last := launch.Terms, retired.Terms; {
	case s.allowsAppChange:
	case next.Application != last.Application:
		return nil, fmt.Errorf("%s would run %s on the funds and data of %s, which ran %s; pass --allow-app-change only if that application is known to honour them",
			launch.Name, next.Application, retired.Name, last.Application)
	case nextModule != lastModule:
		return nil, fmt.Errorf("%s would run other code than %s did, under the same name; pass --allow-app-change only if that code is known to honour its funds and data",
			launch.Name, retired.Name)
	case next.Version < last.Version:
		return nil, fmt.Errorf("%s would go back to version %d of %s, which cannot see what version %d recorded on %s; pass --allow-app-change only if that version never ran",
			launch.Name, next.Version, next.Application, last.Version, retired.Name)
	}
	if launch.Terms.Fee != retired.Terms.Fee || launch.StateTerms != retired.StateTerms {
		p.Progress("%s has other terms than %s had: a fee of %d for %d, a state price of %d for %d, and a state limit of %d MiB for %d, where 0 is the default.",
			launch.Name, retired.Name, launch.Terms.Fee, retired.Terms.Fee, launch.StateTerms.Price, retired.StateTerms.Price, launch.StateTerms.LimitMiB, retired.StateTerms.LimitMiB)
	}
	if launch.BlockGap != retired.BlockGap {
		p.Progress("%s has other terms than %s had: a block gap of %v for %v, where 0 means no quick blocks.", launch.Name, retired.Name, launch.BlockGap, retired.BlockGap)
	}
	own, err := p.stateToCompare(ctx, &retired.Ledger, s)
	if err != nil {
		return nil, err
	}
	// A launch under version 2 of the rules gives no height, and neither does a file of that time.
	bothGiven := launch.ProviderRules >= chain.FairRules && (own.Height != 0 || own.isFirstState || own.File == "")
	switch {
	case own.FirstState != launch.FirstState:
		return nil, fmt.Errorf("the first state of %s is not the state of %s at block %d, so it is stale or altered and would undo saved transactions; do not approve it, and ask its launcher to export the ledger again",
			launch.Name, retired.Name, own.Height)
	case bothGiven && handover.Height != own.Height:
		return nil, fmt.Errorf("%s claims to go on from block %d of %s, whose last is %d, so readers would miss events; do not approve it, and ask its launcher to export the ledger again",
			launch.Name, handover.Height, retired.Name, own.Height)
	}
	return own, checkFirstState(launch, firststate.Summary{Succession: own.succession()})
}

// stateToCompare returns what a successor must start from, which the provider cannot check, since it never sees
// who owns what. That is the state at the ledger's recorded end, unless the operator both names a file and forces it.
func (p *program) stateToCompare(ctx context.Context, retired *provider.Ledger, s scrutiny) (*lastState, error) {
	ledger, err := p.ledger(ctx, byID(retired.ID))
	if err != nil {
		return nil, err
	}
	if s.ownExport != "" && s.force {
		end, err := p.awaitEnd(ctx, retired.ID, time.Time{})
		if err != nil && !errors.Is(err, errNoEndsYet) {
			return nil, err
		}
		forgetPast(end, retired)
		return loadExport(s.ownExport, ledger.Domain(), retired)
	}
	// Validators close a ledger within seconds of its retirement, and a successor may be launched sooner.
	end, err := p.awaitEnd(ctx, retired.ID, time.Now().Add(client.DefaultPatience))
	if err != nil {
		return nil, fmt.Errorf("the last block of %s is not known, so a successor could undo saved transactions: %w", retired.Name, err)
	}
	h, config := p.hostOf(s.validator)
	if end == nil {
		return nil, fmt.Errorf("%s is reported to have reached block %d, and too few of its validators have signed which was its last, so a successor could undo saved transactions; "+
			"have all of them start their nodes of it, or give up any later block with `harbor consumer end %d`",
			retired.Name, leastEnd(ctx, ledger, retired, h, config), retired.ID)
	}
	// Others may have what the validator's own node cannot give. Nothing ties a file to the block that it names, so none counts here.
	own, _ := ownLastState(ctx, h, config, retired.ID)
	last, err := p.findLastState(ctx, ledger, retired, end, own)
	if err == nil && !last.isAt(end) {
		err = fmt.Errorf("only that of block %d is at hand", last.Height)
	}
	if err != nil {
		return nil, fmt.Errorf("the first state cannot be compared with that of %s at its last block, %d (%w), so a successor could undo saved transactions; "+
			"start a node that has that block, or pass --force and an export that you made yourself as --state", retired.Name, end.Height, err)
	}
	return last, nil
}

func loadExport(path string, domain chain.Domain, retired *provider.Ledger) (*lastState, error) {
	file, err := readExport(path)
	if err == nil {
		err = file.tieTo(domain, retired)
	}
	if err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	tree, err := disk.Read(path, firststate.Load)
	if err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	return &lastState{export: file, tree: tree}, nil
}
