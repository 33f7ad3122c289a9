package cli

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"harbor/internal/host/child"
	"harbor/internal/host/supervisor"
)

func (p *program) validatorRunCommand() *cobra.Command {
	var supervised bool
	command := &cobra.Command{
		Use:   "run [NAME]",
		Short: "Run all of this validator's ledgers",
		Long: `Run a node for the provider and for every consumer, each in its own process, until interrupted.
It starts the nodes of new ledgers, restarts those that crash, and relays between them.`,
		Example: "  harbor validator run",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			var held bool
			if supervised {
				parent, err := child.Parent()
				if err == nil {
					err = parent.Receive(&held)
				}
				if err != nil {
					return err
				}
				go func() {
					_ = parent.Receive(new(struct{})) // Nothing more comes but the link's end.
					cancel()
				}()
			}
			return p.runValidator(ctx, optional(args), held)
		},
	}
	supervisedFlag(command, &supervised)
	return command
}

func (p *program) runValidator(ctx context.Context, name string, held bool) error {
	h, err := p.host(name)
	if err != nil {
		return err
	}
	log, err := p.logger()
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return supervisor.Run(ctx, supervisor.Options{
		Home: h.Home, Program: self, Applications: p.build().Applications, Held: held,
		Log: log.With("validator", h.Name), Output: os.Stderr, JSON: p.JSON,
	})
}
