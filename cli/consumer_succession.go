package cli

import (
	"context"
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
)

// mayTakeOver reports whether a launch from an exported state is to take over its ledger's line. Otherwise
// it is a copy, with a currency of its own. It refuses a copy that would silently leave holdings behind.
func (p *program) mayTakeOver(ctx context.Context, claim chain.Succession) (bool, error) {
	if p.isOnFirstRules(ctx, chain.ProviderName) {
		return false, nil
	}
	line, err := askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: claim.Currency})
	switch {
	case err != nil:
		return false, fmt.Errorf("the exported ledger: %w; if it is of another network, pass --copy", err)
	case line.Link == transfer.Link{} && claim.Sent == 0:
		return false, nil
	case line.State == provider.StateRetired:
		if err := line.Admits(claim); err != nil {
			return false, err
		}
		p.Progress("It takes over the currency of %s, what that held of others, and its transfers in flight.", line.Name)
		return true, nil
	}
	return false, fmt.Errorf("%s is %s and has dealt with other ledgers, which only a successor can take over; wait until it is retired and export it again, or pass --copy to leave all that behind",
		line.Name, line.State)
}

// checkTakeOver refuses to approve a first state unless it makes the launch's own claim, and the operator
// has named the ledger that it takes over.
func (p *program) checkTakeOver(ctx context.Context, launch *provider.LedgerDetail, claim chain.Succession, named string) error {
	if claim != launch.Succession {
		return fmt.Errorf("the first state of %s holds other ledgers' funds that its launch does not account for; do not approve it", launch.Name)
	}
	if claim == (chain.Succession{}) {
		return nil
	}
	if name := p.lineName(ctx, claim.Currency); named != name {
		return fmt.Errorf("%s would take over all that %s held, as its first state %v divides it; check that root against your own `harbor consumer export %[2]s`, and pass --takes-over %[2]s",
			launch.Name, name, launch.FirstState)
	}
	return nil
}
