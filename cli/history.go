package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) historyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history ACCOUNT",
		Short: "List all that an account has done, from its opening balance",
		Long: `List an account's opening balance, and then each of its events with the balance after it.
This needs a node that keeps an index: start one with ` + "`harbor node run --index`" + `, and pass its URL to --node.
Each line is verified, and the command fails if any is missing. To prove that, it reads the results of every block, from --since on.`,
		Example: "  harbor history bob --ledger quill --node http://127.0.0.1:8080",
		Args:    console.Arguments("ACCOUNT"),
	}
	name, readPeriod := ledgerFlag(command), periodFlags(command)
	trustsIndex := command.Flags().Bool("trust-index", false, "read only the blocks that the index names; a lying node can then leave out lines that cancel")
	command.RunE = func(command *cobra.Command, args []string) error {
		account, err := p.Home.Account(args[0])
		if err != nil {
			return err
		}
		period, err := readPeriod()
		if err != nil {
			return err
		}
		ledger, err := p.ledger(command.Context(), *name)
		if err != nil {
			return err
		}
		book, request := p.addressBook(), client.StatementRequest{Account: account, Period: period, TrustIndex: *trustsIndex}
		for entries, err := range client.Statement(command.Context(), ledger, request) {
			if err == nil {
				err = console.PrintLines(p.Console, entries, func(entry client.Entry) string {
					return fmt.Sprintf("%-8d %v  %s; balance %s", entry.Height, entry.Time, describeWithMemo(entry.Event, book), console.Amount(entry.Balance))
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
