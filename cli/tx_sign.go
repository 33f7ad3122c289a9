package cli

import (
	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) txSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign FILE",
		Short: "Add signatures to a transaction that was signed with --sign-only",
		Long: `Add signatures to a transaction that was signed with --sign-only, and print the new file. This needs no node.
Read the transaction first, with "harbor tx inspect".`,
		Example: "  harbor tx sign payment.json --sign-with bob > approved.json",
		Args:    console.Arguments("FILE"),
	}
	var names [2][]string
	command.Flags().StringSliceVar(&names[chain.AsSender], "sign-with", nil, "a `key` that signs for the sender")
	command.Flags().StringSliceVar(&names[chain.AsPayer], "payer-signs-with", nil, "a `key` that signs for the payer")
	command.MarkFlagsOneRequired("sign-with", "payer-signs-with")
	command.RunE = func(command *cobra.Command, args []string) error {
		file, err := p.openSigned(command.Context(), args[0], "")
		if err != nil {
			return err
		}
		for party := range names {
			keys, err := p.signers(names[party], false)
			if err == nil {
				file.tx, err = client.Cosign(command.Context(), file.tx, chain.Party(party), keys...)
			}
			if err != nil {
				return err
			}
		}
		return p.printSigned(file.Ledger, file.tx, !file.Unchecked)
	}
	return command
}
