package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"harbor/internal/crosschain/relay/standalone"
)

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
			c, err := p.Connect()
			if err != nil {
				return err
			}
			return standalone.Run(command.Context(), c, log)
		},
	}
}
