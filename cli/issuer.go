package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/host/console"
)

func (p *program) assetCommand() *cobra.Command {
	return console.Group("asset", "Issue a currency: mint, burn, freeze and pause it",
		p.assetShowCommand(), p.frozenCommand(), p.assetMintCommand(), p.assetBurnCommand(),
		p.freezeCommand("freeze", "Stop an account from sending and receiving the currency, on every ledger", "Froze", true),
		p.freezeCommand("unfreeze", "Let a frozen account use the currency again", "Unfroze", false),
		p.pauseCommand("pause", "Stop every movement of the currency, on every ledger", "Paused", true),
		p.pauseCommand("unpause", "End a pause", "Unpaused", false),
		p.allowCommand("allow", "Let the currency go to another ledger", "%s may go to %s", true),
		p.allowCommand("forbid", "Let no more of the currency go to a ledger. What is there can still leave", "No more %s may go to %s", false),
	)
}

func (p *program) assetMintCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "mint",
		Short:   "Make new funds in an account, up to the currency's cap",
		Example: "  harbor asset mint --ledger usd --from alice --to bob --amount 500",
	}
	s, ledger := p.sending(command), ledgerFlag(command)
	to := requiredFlag(command, "to", "the `account` that gets them: a key's name or an address")
	amount := numberFlag(command, "amount", "how many units to make")
	console.Require(command, "amount")
	command.RunE = func(command *cobra.Command, _ []string) error {
		account, err := p.Home.Account(*to)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("Minted %s for %s", console.Amount(*amount), *to)
		return s.send(command.Context(), *ledger, summary, app.Mint.With(app.Minting{To: account, Amount: *amount}))
	}
	return command
}

func (p *program) assetBurnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "burn",
		Short:   "Destroy funds that the issuer holds",
		Example: "  harbor asset burn --ledger usd --from alice --amount 200",
	}
	s, ledger := p.sending(command), ledgerFlag(command)
	amount := numberFlag(command, "amount", "how many units to destroy")
	console.Require(command, "amount")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return s.send(command.Context(), *ledger, "Burned "+console.Amount(*amount), app.Redeem.With(app.Redemption{Amount: *amount}))
	}
	return command
}

func (p *program) freezeCommand(verb, short, done string, frozen bool) *cobra.Command {
	command := &cobra.Command{Use: verb, Short: short, Example: "  harbor asset " + verb + " --ledger usd --from alice --account bob"}
	s, ledger := p.sending(command), ledgerFlag(command)
	name := requiredFlag(command, "account", "the `account`: a key's name or an address")
	command.RunE = func(command *cobra.Command, _ []string) error {
		account, err := p.Home.Account(*name)
		if err != nil {
			return err
		}
		return s.send(command.Context(), *ledger, done+" "+*name, app.Freeze.With(app.Freezing{Account: account, Frozen: frozen}))
	}
	return command
}

func (p *program) pauseCommand(verb, short, done string, paused bool) *cobra.Command {
	command := &cobra.Command{Use: verb, Short: short, Example: "  harbor asset " + verb + " --ledger usd --from alice"}
	s, ledger := p.sending(command), ledgerFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return s.send(command.Context(), *ledger, done+" the currency", app.Pause.With(app.Pausing{Paused: paused}))
	}
	return command
}

func (p *program) allowCommand(verb, short, outcome string, allowed bool) *cobra.Command {
	command := &cobra.Command{Use: verb, Short: short, Example: "  harbor asset " + verb + " --ledger usd --from alice --to-ledger tessel"}
	s, ledger := p.sending(command), ledgerFlag(command)
	destination := requiredFlag(command, "to-ledger", "the other ledger's `name` or id")
	wait := command.Flags().Duration("wait", time.Minute, "how long to wait until the provider, which enforces it, has heard; with 0, do not wait")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *destination == *ledger {
			return errors.New("--ledger is the currency's home, to which it can always go; name another ledger with --to-ledger")
		}
		ctx := command.Context()
		c, err := p.Connect()
		if err != nil {
			return err
		}
		line, err := c.Asset(ctx, *destination)
		if err != nil {
			return p.explainUnproven("--to-ledger", *destination, err)
		}
		allowance := app.Allowance{Ledger: line, Allowed: allowed}
		receipt, err := s.submit(ctx, *ledger, app.Allow.With(allowance))
		if receipt == nil || err != nil {
			return err
		}
		if *wait > 0 {
			if err := p.awaitAllowance(ctx, *ledger, allowance, *wait); err != nil {
				return fmt.Errorf("it is saved as %v, and stands, but the provider has not taken it yet (%w); see `harbor asset show --ledger %s`", receipt.ID, err, *ledger)
			}
		}
		return p.printReceipt(receipt, fmt.Sprintf(outcome, *ledger, *destination))
	}
	return command
}

func (p *program) awaitAllowance(ctx context.Context, home string, allowance app.Allowance, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	currency, err := p.asset(ctx, home)
	if err != nil {
		return err
	}
	return poll(ctx, func() (bool, error) {
		lines, err := askProvider(ctx, p, transfer.AllowedQuery, transfer.LineRequest{Ledger: currency})
		return slices.Contains(lines, allowance.Ledger) == allowance.Allowed, err
	})
}
