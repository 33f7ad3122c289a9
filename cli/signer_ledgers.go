package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"harbor/app"
)

func futureLedgersFlag(command *cobra.Command, allows *bool) {
	command.Flags().BoolVar(allows, "future-ledgers", false, "accept ledgers that nobody has launched yet")
}

// checkLedgersExist refuses a mistyped ledger, which would leave the real one without a host that signs there.
// Only the provider's proof counts, since hosts must be set up while the network is down too.
func (p *program) checkLedgersExist(ctx context.Context, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, slowAfter)
	defer cancel()
	for _, name := range names {
		if _, err := p.ledgerDetail(ctx, name); errors.Is(err, app.ErrNotFound) {
			return fmt.Errorf("%w; if it is yet to be launched, pass --future-ledgers", err)
		}
	}
	return nil
}
