package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/host/console"
	"harbor/internal/host/payouts"
)

func (p *program) payCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pay",
		Short: "Pay another account, on any ledger",
		Long: `Pay another account, on any ledger.

With --batch, pay each row of a table of accounts and amounts. Running the same file again from the
same home finishes what was left, and pays nobody twice. A file that repeats a row of an earlier
batch is refused, unless it has another --memo. So is one with a row that the ledger shows as paid
with that memo, as after the home was restored from a backup.`,
		Example: `  harbor pay --ledger quill --from alice --to bob --amount 25
  harbor pay --ledger tessel --asset quill --from bob --to carol --amount 5
  harbor pay --ledger quill --from alice --batch payouts.csv`,
	}
	s, ledger, asset := p.sending(command), ledgerFlag(command), assetFlag(command)
	to, amount := command.Flags().String("to", "", "the `account` to pay: a key's name or an address"), new(uint64)
	command.Flags().Var(number{amount, 1}, "amount", "how much to pay")
	batch := command.Flags().String("batch", "", "pay each row of this CSV `file` of accounts and amounts")
	var search payouts.Search
	command.Flags().Func("search-since", "with --batch, search the ledger for earlier payments only from this `time`, such as the day on which the file was made", earliestInto(&search.Since))
	command.Flags().BoolVar(&search.TrustIndex, "trust-index", false, "with --batch, search by the index of your own --node, which is much faster")
	single := []string{"to", "amount", "sign-only", "dry-run", "propose", "after", "expires-at"}
	command.PreRun = func(command *cobra.Command, _ []string) {
		if !command.Flags().Changed("batch") {
			console.Require(command, "to", "amount")
		}
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("batch") {
			if i := slices.IndexFunc(single, command.Flags().Changed); i >= 0 {
				return fmt.Errorf("--%s is for a single payment; leave it out with --batch", single[i])
			}
			return s.payBatch(command.Context(), *batch, *ledger, *asset, search)
		}
		recipient, err := p.Home.Account(*to)
		if err != nil {
			return err
		}
		pay, _, err := s.paymentIn(command.Context(), *ledger, *asset)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("Paid %s from %s to %s", describeFunds(*amount, *asset), s.from, *to)
		return s.send(command.Context(), *ledger, summary, pay(recipient, *amount))
	}
	return command
}

// paymentIn returns how to pay the asset of a name on a ledger, and that asset. It is nil for the ledger's
// own, which needs nothing of the provider.
func (s *sending) paymentIn(ctx context.Context, ledger, name string) (func(to chain.Address, amount uint64) chain.Operation, *chain.Asset, error) {
	if name == "" || name == ledger {
		return payOwn, nil, nil
	}
	asset, err := s.p.asset(ctx, name)
	return func(to chain.Address, amount uint64) chain.Operation {
		return app.PayAsset.With(app.AssetPayment{To: to, Asset: asset, Amount: amount})
	}, &asset, err
}

func payOwn(to chain.Address, amount uint64) chain.Operation {
	return payments.Pay.With(payments.Payment{To: to, Amount: amount})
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
		report, err := p.balance(command.Context(), *ledger, account, *asset)
		if err != nil {
			return err
		}
		return p.Print(report, func(w io.Writer) {
			fmt.Fprintf(w, "%s holds %s on %s, at height %d.\n", args[0], describeFunds(report.Balance, *asset), report.Ledger, report.Height)
			for _, held := range report.Holdings {
				fmt.Fprintf(w, "It also holds %s there.\n", describeFunds(held.Amount, held.Asset))
			}
			if report.HoldingsHeight != 0 && len(report.Holdings) > 0 {
				fmt.Fprintf(w, "Those other currencies are as of height %d.\n", report.HoldingsHeight)
			}
		})
	}
	return command
}

type balanceReport struct {
	Account chain.Address `json:"account"`
	Asset   string        `json:"asset,omitempty"`
	AssetID chain.Asset   `json:"asset_id"`
	Balance uint64        `json:"balance"`
	// Holdings are the other ledgers' currencies. They are left out if one asset was asked for.
	Holdings []funds `json:"holdings,omitzero"`
	// HoldingsHeight is set only if they could not be read at the balance's block.
	HoldingsHeight uint64 `json:"holdings_height,omitempty"`
	reading
}

func (p *program) balance(ctx context.Context, name string, account chain.Address, asset string) (report balanceReport, _ error) {
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return report, err
	}
	report = balanceReport{Account: account, Asset: asset}
	var answer client.Answer[uint64]
	if asset != "" && asset != name {
		if report.AssetID, err = p.asset(ctx, asset); err == nil {
			answer, err = transfers.Balance(ctx, ledger, account, report.AssetID)
		}
	} else {
		var heldAt uint64
		err = readAtOneHeight(func() (_ uint64, err error) {
			answer, err = client.Query(ctx, ledger, app.Balance, app.BalanceRequest{Account: account})
			return answer.Height, err
		}, func() (_ uint64, err error) {
			report.AssetID, report.Holdings, heldAt, err = p.holdings(ctx, ledger, account, asset == "")
			return cmp.Or(heldAt, answer.Height), err
		})
		if p.nameAssets(ctx, report.Holdings); heldAt != answer.Height {
			report.HoldingsHeight = heldAt
		}
	}
	report.Balance, report.reading = answer.Value, readingOf(ledger, answer)
	return report, err
}

// mostReads bounds readAtOneHeight, which a distant node of a quick ledger may never satisfy.
const mostReads = 6

// readAtOneHeight makes two reads in turn, until both have given the same height.
func readAtOneHeight(next, other func() (height uint64, _ error)) error {
	var last uint64
	for range mostReads {
		height, err := next()
		if err != nil || height == last {
			return err
		}
		last, next, other = height, other, next
	}
	return nil
}

// holdings returns the ledger's own currency and, if wanted, all that an account holds of others, with their height.
func (p *program) holdings(ctx context.Context, ledger *client.Ledger, account chain.Address, wanted bool) (own chain.Asset, held []funds, height uint64, err error) {
	if wanted {
		held = []funds{}
	}
	err = client.QueryPages(ctx, ledger, app.Assets, app.AssetsRequest{Account: account}, func(page client.Answer[app.AssetsPage]) *app.AssetsRequest {
		if own = page.Value.Currency; !wanted {
			return nil
		}
		height = page.Height
		for _, holding := range page.Value.Holdings {
			held = append(held, funds{AssetID: holding.Asset, Amount: holding.Amount})
		}
		if len(page.Value.Holdings) < app.AssetsPerPage {
			return nil
		}
		return &app.AssetsRequest{Account: account, From: held[len(held)-1].AssetID + 1}
	})
	return own, held, height, err
}
