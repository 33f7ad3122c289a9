package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/apps/lending"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) loanCommand() *cobra.Command {
	return console.Group("loan", "Deposit funds and borrow against them",
		p.loanChange(lending.Deposit, lending.EventDeposited, "Deposited", "Move funds into the pool"),
		p.loanChange(lending.Withdraw, lending.EventWithdrawn, "Withdrew", "Take back a part of the deposit that the debt does not need"),
		p.loanChange(lending.Borrow, lending.EventBorrowed, "Borrowed", "Borrow against the deposit, up to its limit"),
		p.loanChange(lending.Repay, lending.EventRepaid, "Repaid", "Pay off debt; no more is taken than is owed"),
		p.liquidateCommand(), p.loanShowCommand(),
	)
}

func (p *program) loanChange(operation *app.Operation[lending.Sum], event, did, short string) *cobra.Command {
	command := &cobra.Command{
		Use:     operation.Kind(),
		Short:   short,
		Example: fmt.Sprintf("  harbor loan %s --ledger brightwater --from alice --amount 100", operation.Kind()),
	}
	s, ledger, amount := p.sending(command), ledgerFlag(command), amountFlag(command, "amount", "how much to "+operation.Kind())
	command.RunE = func(command *cobra.Command, _ []string) error {
		receipt, err := s.submit(command.Context(), *ledger, operation.With(lending.Sum{Amount: *amount}))
		if receipt == nil {
			return err
		}
		return p.printReceipt(receipt, did+" "+amountIn(receipt, event))
	}
	return command
}

// amountIn returns the amount of a receipt's event, which may be less than was offered.
func amountIn(receipt *client.Receipt, kind string) string {
	var total uint64
	for _, event := range receipt.Events {
		if event.Kind == kind {
			total += event.Amount
		}
	}
	return console.Amount(total)
}

func (p *program) liquidateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "liquidate",
		Short:   "Repay a debt that is past its limit, and take as much and a bonus from its deposit",
		Example: "  harbor loan liquidate --ledger brightwater --from bob --borrower alice --amount 100",
	}
	s, ledger, amount := p.sending(command), ledgerFlag(command), amountFlag(command, "amount", "the most to repay")
	whose := command.Flags().String("borrower", "", "the `account` whose loan is past its limit (default the sender)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := s.key()
		if err != nil {
			return err
		}
		borrower, err := p.Home.Account(cmp.Or(*whose, key.Address().String()))
		if err != nil {
			return err
		}
		receipt, err := s.submit(command.Context(), *ledger, lending.Liquidate.With(lending.Liquidation{Borrower: borrower, Amount: *amount}))
		if receipt == nil {
			return err
		}
		return p.printReceipt(receipt, fmt.Sprintf("Repaid %s of the debt and took %s of the deposit",
			amountIn(receipt, lending.EventLiquidated), amountIn(receipt, lending.EventSeized)))
	}
	return command
}

func (p *program) loanShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show [ACCOUNT]",
		Short:   "Show an account's deposit and debt",
		Example: "  harbor loan show alice --ledger brightwater",
	}
	ledger, whose := ledgerFlag(command), p.accountFlags(command)
	unusedFlags(command, "amount")
	command.RunE = func(command *cobra.Command, args []string) error {
		account, err := whose(args)
		if err != nil {
			return err
		}
		answer, err := askBuiltIn(command.Context(), p, *ledger, lending.Show, lending.Request{Account: account})
		if err != nil {
			return err
		}
		loan := answer.Value
		return p.Print(struct {
			Account chain.Address `json:"account"`
			lending.Loan
			reading
		}{account, loan, answer.reading}, func(w io.Writer) {
			console.Row(w, "Deposit", console.Amount(loan.Deposit))
			console.Row(w, "Debt", console.Amount(loan.Debt))
			console.Row(w, "Interest in the debt", console.Amount(loan.Interest))
			console.Row(w, "Limit", console.Amount(loan.Limit))
			if loan.Debt > loan.Limit {
				fmt.Fprintln(w, "The debt is past its limit, so anyone may liquidate it. Repay some, or deposit more.")
			}
		})
	}
	return command
}
