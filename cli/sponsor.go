package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) sponsorCommand() *cobra.Command {
	return console.Group("sponsor", "Pay the fees of an account that has no funds", p.sponsorAddCommand(), p.sponsorShowCommand())
}

func (p *program) sponsorAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add",
		Short: "Open an account, and pay for its coming transactions",
		Long: `Open an account, and pay for its coming transactions.
The amount becomes the account's fee credit, which pays its fees and nothing else. Nobody can take it back.`,
		Example: "  harbor sponsor add --ledger tessel --from alice --to erin --amount 100",
	}
	s, ledger := p.sending(command), ledgerFlag(command)
	to := requiredFlag(command, "to", "the `account` to sponsor: a key's name or an address")
	amount := numberFlag(command, "amount", "how much fee credit to add; 0 only opens the account")
	console.Require(command, "amount")
	command.RunE = func(command *cobra.Command, _ []string) error {
		account, err := p.Home.Account(*to)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("%s has an account, with %d more of fee credit from %s", *to, *amount, s.from)
		return s.send(command.Context(), *ledger, summary, app.Sponsor.With(app.Sponsorship{Account: account, Amount: *amount}))
	}
	return command
}

func (p *program) sponsorShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show ACCOUNT",
		Short:   "Show how much fee credit an account has left",
		Example: "  harbor sponsor show erin --ledger tessel",
		Args:    console.Arguments("ACCOUNT"),
	}
	name := ledgerFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		account, err := p.Home.Account(args[0])
		if err != nil {
			return err
		}
		ledger, err := p.ledger(command.Context(), *name)
		if err != nil {
			return err
		}
		credit, err := client.Query(command.Context(), ledger, app.FeeCredit, app.BalanceRequest{Account: account})
		if err != nil {
			return err
		}
		return p.Printf(struct {
			Account chain.Address `json:"account"`
			Credit  uint64        `json:"fee_credit"`
			reading
		}{account, credit.Value, readingOf(ledger, credit)}, "%s has %d of fee credit on %s, at height %d.", args[0], credit.Value, ledger.Name(), credit.Height)
	}
	return command
}
