package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"harbor/internal/crosschain/relay/standalone"
)

// relayLooksEvery is short, since a spare that has lost the network shows it only once it is needed.
const relayLooksEvery = 10 * time.Second

func (p *program) relayCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "relay",
		Short: "Carry updates, acknowledgements and evidence between the ledgers",
		Long: `Carry updates, acknowledgements and evidence between the provider and every consumer, until
interrupted. Every validator has a relay built in, so this one is a spare. It needs no key and no
funds, keeps no state, and any number may run.`,
		Example: "  harbor relay",
		RunE: func(command *cobra.Command, _ []string) error {
			if p.Node != "" {
				return errors.New("a relay needs a node of every ledger, so it cannot ask one alone; leave out --node")
			}
			log, err := p.logger()
			if err != nil {
				return err
			}
			// Only the first start may fail. After a move, an outage is waited out like any other.
			run := standalone.Run
			return p.KeepConnected(command.Context(), relayLooksEvery, func(ctx context.Context) error {
				c, err := p.Connect()
				if err == nil {
					err = run(ctx, c, log)
				}
				run = standalone.Resume
				return err
			})
		},
	}
}
