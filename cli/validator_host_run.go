package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"harbor/internal/host/child"
	"harbor/internal/host/supervisor"
)

func (p *program) validatorRunCommand() *cobra.Command {
	var supervised, all, allowsFuture bool
	var placement supervisor.Placement
	command := &cobra.Command{
		Use:   "run [NAME]",
		Short: "Run this validator's ledgers",
		Long: `Run a node for the provider and for every consumer, each in its own process, until interrupted.
It starts the nodes of new ledgers, restarts those that crash, and relays between them.

A validator with a remote signer may run on several hosts. The flags say what part this one has.
They are saved in validator.toml, so they hold at later starts too.`,
		Example: "  harbor validator run\n  harbor validator run --standby\n  harbor validator run --only quill,tessel",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			var held bool
			if supervised {
				if held, err = obeyParent(cancel); err != nil {
					return err
				}
			}
			h, err := p.host(optional(args))
			if err != nil {
				return err
			}
			if placement.Signer = h.Signer; !command.Flags().Changed("standby") {
				placement.Standby = h.Standby
			}
			if !all && len(placement.Only)+len(placement.Except) == 0 {
				placement.Only, placement.Except = h.Only, h.Except
			}
			if named := slices.Concat(placement.Only, placement.Except); !allowsFuture && h.Signer != "" && !slices.Equal(named, slices.Concat(h.Only, h.Except)) {
				if err := p.checkLedgersExist(ctx, named); err != nil {
					return err
				}
			}
			if err := h.place(ctx, placement); err != nil {
				return err
			}
			return p.runValidator(ctx, h, supervised, held)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&placement.Standby, "standby", false, "follow each ledger, and sign there only while no other host can; --standby=false undoes it")
	flags.StringSliceVar(&placement.Only, "only", nil, "sign only on the ledgers with these `names` or ids")
	flags.StringSliceVar(&placement.Except, "except", nil, "leave the ledgers with these `names` or ids to other hosts")
	flags.BoolVar(&all, "all", false, "undo an earlier --only or --except")
	command.MarkFlagsMutuallyExclusive("only", "except", "all")
	futureLedgersFlag(command, &allowsFuture)
	supervisedFlag(command, &supervised)
	return command
}

// obeyParent reads a devnet's order to a process that it has started, and calls stop when the devnet hangs up.
func obeyParent(stop func()) (held bool, _ error) {
	parent, err := child.Parent()
	if err == nil {
		err = parent.Receive(&held)
	}
	if err != nil {
		return false, err
	}
	go func() {
		_ = parent.Receive(new(struct{})) // Nothing more comes but the link's end.
		stop()
	}()
	return held, nil
}

// place saves the host's part in its validator, if that has changed.
func (h *host) place(ctx context.Context, placement supervisor.Placement) error {
	if reflect.DeepEqual(placement, h.Placement) {
		return nil
	}
	if _, err := h.control().Nodes(ctx); !errors.Is(err, supervisor.ErrNotRunning) {
		return fmt.Errorf("the validator in %s is running already; stop it first, or edit %s and run `harbor validator restart`", h.Home, supervisor.ConfigPath(h.Home))
	}
	h.Placement = placement
	return h.Save(h.Home)
}

func (p *program) runValidator(ctx context.Context, h *host, supervised, held bool) error {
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
