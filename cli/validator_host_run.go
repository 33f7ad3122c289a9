package cli

import (
	"context"
	"errors"
	"os"
	"syscall"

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
			return p.runValidator(ctx, optional(args), supervised, held)
		},
	}
	supervisedFlag(command, &supervised)
	return command
}

func (p *program) runValidator(ctx context.Context, name string, supervised, held bool) error {
	h, err := p.host(name)
	if err != nil {
		return err
	}
	log, err := p.logger()
	if err != nil {
		return err
	}
	self, err := child.OwnProgram()
	if err != nil {
		return err
	}
	options := supervisor.Options{
		Home: h.Home, Program: self, Build: p.build().Build, Held: held,
		Log: log.With("validator", h.Name), Output: os.Stderr, JSON: p.JSON,
	}
	for {
		if err := supervisor.Run(ctx, options); !errors.Is(err, supervisor.ErrRestart) {
			return err
		}
		if supervised {
			return nil // A devnet starts its supervisors again by itself.
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The operator has stopped the validator meanwhile, which is no failure.
		}
		// The new program takes over this process, so that a terminal or systemd goes on owning it.
		err := syscall.Exec(self, append([]string{self}, os.Args[1:]...), os.Environ())
		log.Error("the installed program did not start, so this one goes on", "program", self, "cause", err)
	}
}
