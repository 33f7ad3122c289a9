package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) historyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history ACCOUNT",
		Short: "List all that an account has done, from its opening balance",
		Long: `List an account's opening balance, and then each of its events. One that changes a balance has that change, with its sign, and the balance after it.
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
					return describeEntry(entry, book)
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

// describeEntry gives a change and a balance only to a line that moved funds, so that an offer does not read as a payment.
func describeEntry(entry client.Entry, book addressBook) string {
	change, balances := entry.Change, []string(nil)
	if change != 0 || entry.Kind == client.OpeningBalance {
		balances = append(balances, console.Amount(entry.Balance))
	}
	for _, holding := range entry.Holdings {
		change += holding.Change
		balances = append(balances, fmt.Sprintf("%s of asset %d", console.Amount(holding.Balance), holding.Asset))
	}
	line := fmt.Sprintf("%-8d %v %14s  %s", entry.Height, entry.Time, withSign(change), describeWithMemo(entry.Event, book))
	if balances != nil {
		line += "; balance " + strings.Join(balances, " and ")
	}
	return line
}

func withSign(change int64) string {
	switch {
	case change > 0:
		return "+" + console.Amount(uint64(change))
	case change < 0:
		return "-" + console.Amount(uint64(-change))
	}
	return ""
}
