package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/host/console"
)

func (p *program) payCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "pay",
		Short:   "Pay another account, on any ledger",
		Example: "  harbor pay --ledger quill --from alice --to bob --amount 25",
	}
	s, ledger := p.sending(command), ledgerFlag(command)
	to := requiredFlag(command, "to", "the `account` to pay: a key's name or an address")
	amount := amountFlag(command, "amount", "how much to pay")
	command.RunE = func(command *cobra.Command, _ []string) error {
		recipient, err := p.Home.Account(*to)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("Paid %s from %s to %s", console.Amount(*amount), s.from, *to)
		return s.send(command.Context(), *ledger, summary, payments.Pay.With(payments.Payment{To: recipient, Amount: *amount}))
	}
	return command
}

func (p *program) balanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "balance ACCOUNT",
		Short:   "Show what an account holds on a ledger",
		Example: "  harbor balance bob --ledger quill",
		Args:    console.Arguments("ACCOUNT"),
	}
	ledger := ledgerFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		account, err := p.Home.Account(args[0])
		if err != nil {
			return err
		}
		answer, err := ask(command.Context(), p, *ledger, app.Balance, app.BalanceRequest{Account: account})
		if err != nil {
			return err
		}
		return p.Printf(struct {
			Account chain.Address `json:"account"`
			Balance uint64        `json:"balance"`
			reading
		}{account, answer.Value, reading{*ledger, answer.Height, answer.Time}},
			"%s holds %s on %s, at height %d.", args[0], console.Amount(answer.Value), *ledger, answer.Height)
	}
	return command
}
