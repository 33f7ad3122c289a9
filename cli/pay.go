package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/host/console"
)

func (p *program) payCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "pay",
		Short:   "Pay another account, on any ledger",
		Example: "  harbor pay --ledger quill --from alice --to bob --amount 25\n  harbor pay --ledger tessel --asset quill --from bob --to carol --amount 5",
	}
	s, ledger, asset := p.sending(command), ledgerFlag(command), assetFlag(command)
	to := requiredFlag(command, "to", "the `account` to pay: a key's name or an address")
	amount := amountFlag(command, "amount", "how much to pay")
	command.RunE = func(command *cobra.Command, _ []string) error {
		recipient, err := p.Home.Account(*to)
		if err != nil {
			return err
		}
		pay, err := p.paymentIn(command.Context(), *ledger, *asset)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("Paid %s from %s to %s", describeFunds(*amount, *asset), s.from, *to)
		return s.send(command.Context(), *ledger, summary, pay(recipient, *amount))
	}
	return command
}

// paymentIn returns how to pay the asset of a name on a ledger. Its own needs nothing of the provider.
func (p *program) paymentIn(ctx context.Context, ledger, name string) (func(to chain.Address, amount uint64) chain.Operation, error) {
	if name == "" || name == ledger {
		return func(to chain.Address, amount uint64) chain.Operation {
			return payments.Pay.With(payments.Payment{To: to, Amount: amount})
		}, nil
	}
	asset, err := p.asset(ctx, name)
	return func(to chain.Address, amount uint64) chain.Operation {
		return app.PayAsset.With(app.AssetPayment{To: to, Asset: asset, Amount: amount})
	}, err
}

func (p *program) balanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "balance ACCOUNT",
		Short:   "Show what an account holds on a ledger",
		Example: "  harbor balance bob --ledger quill\n  harbor balance bob --ledger tessel --asset quill",
		Args:    console.Arguments("ACCOUNT"),
	}
	ledger, asset := ledgerFlag(command), assetFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		account, err := p.Home.Account(args[0])
		if err != nil {
			return err
		}
		ctx := command.Context()
		answer, err := p.balance(ctx, *ledger, account, *asset)
		if err != nil {
			return err
		}
		return p.Print(struct {
			Account chain.Address `json:"account"`
			Asset   string        `json:"asset,omitempty"`
			Balance uint64        `json:"balance"`
			reading
		}{account, *asset, answer.Value, reading{*ledger, answer.Height, answer.Time}}, func(w io.Writer) {
			fmt.Fprintf(w, "%s holds %s on %s, at height %d.\n", args[0], describeFunds(answer.Value, *asset), *ledger, answer.Height)
			if *asset == "" {
				p.describeHoldings(ctx, w, *ledger, account)
			}
		})
	}
	return command
}

func (p *program) balance(ctx context.Context, name string, account chain.Address, assetName string) (none client.Answer[uint64], _ error) {
	if assetName == "" || assetName == name {
		return ask(ctx, p, name, app.Balance, app.BalanceRequest{Account: account})
	}
	asset, err := p.asset(ctx, assetName)
	if err != nil {
		return none, err
	}
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return none, err
	}
	return transfers.Balance(ctx, ledger, account, asset)
}

// describeHoldings is a courtesy, so it says nothing if the ledger or the provider is slow to answer.
func (p *program) describeHoldings(ctx context.Context, w io.Writer, ledger string, account chain.Address) {
	brief, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	page, _ := ask(brief, p, ledger, app.Assets, app.AssetsRequest{Account: account})
	for _, held := range page.Value.Holdings {
		fmt.Fprintf(w, "It also holds %s there.\n", describeFunds(held.Amount, p.lineName(brief, held.Asset)))
	}
}
