package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"harbor/internal/host/signed"
)

func (p *program) abandonCommand(group string, find recordFinder) *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "abandon LEDGER HEIGHT [NAME]",
		Short: "Stop waiting for a block that every node has lost",
		Long: `Validators that have voted for a block accept no other at its height. If every node that held it has
lost its data, the ledger waits. Once validators with over two thirds of the power have run this
command, they make another block there. They may run it at any time, and cannot be slashed for it.

The lost block may have been final, so a client may hold a receipt that this undoes. First bring
back every node that is down, and any backup that may hold the block.

It refuses if another ledger has read the block, and says what --force would then cost.`,
		Example: "  harbor " + group + " abandon payments 81207",
		Args:    cobra.RangeArgs(2, 3),
		RunE: func(command *cobra.Command, args []string) error {
			height, err := strconv.ParseUint(args[1], 10, 64)
			if err != nil || height == 0 {
				return fmt.Errorf("%.40q is no block's height; `harbor validator status` names the block that is missing", args[1])
			}
			h, err := find(optional(args[2:]))
			if err != nil {
				return err
			}
			ledgers, err := h.namedLedgers(args[:1])
			if err != nil {
				return err
			}
			// A refusal should cost the node no restart.
			record := signed.Inspect(h.Home, ledgers[0].Ledger)
			if err := record.MayAbandon(height); err != nil {
				return err
			}
			if !force {
				if err := p.checkAbandon(command.Context(), h, ledgers[0], height); err != nil {
					return err
				}
			}
			abandon := func(l signed.Ledger) error { return l.Abandon(height) }
			if err := h.change(command.Context(), ledgers[0], abandon); err != nil {
				return err
			}
			return p.Printf(map[string]any{"ledger": ledgers[0].Name, "height": height}, "This validator no longer waits for a lost block %d of %s.", height, ledgers[0].Name)
		},
	}
	command.Flags().BoolVar(&force, "force", false, "give up a block that another ledger has acted on")
	return command
}
