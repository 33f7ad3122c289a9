package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/host/console"
)

func (p *program) rewardsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "rewards ACCOUNT",
		Short:   "Show the fees that an account has earned and not yet claimed",
		Example: "  harbor stake rewards carol",
		Args:    console.Arguments("ACCOUNT"),
		RunE:    func(command *cobra.Command, args []string) error { return p.showRewards(command.Context(), args[0]) },
	}
}

type rewardsReport struct {
	Account chain.Address `json:"account"`
	Rewards []funds       `json:"rewards"`
	reading
}

func (p *program) showRewards(ctx context.Context, name string) error {
	account, err := p.Home.Account(name)
	if err != nil {
		return err
	}
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return err
	}
	earned, err := staking.Rewards(ctx, ledger, account)
	if err != nil {
		return err
	}
	report := rewardsReport{account, []funds{}, readingOf(ledger, earned)}
	for _, reward := range earned.Value {
		report.Rewards = append(report.Rewards, funds{AssetID: reward.AssetID, Amount: reward.Amount})
	}
	p.nameAssets(ctx, report.Rewards)
	return p.Print(report, func(w io.Writer) {
		if len(earned.Value) == 0 {
			fmt.Fprintf(w, "%s has no rewards to claim.\n", name)
			return
		}
		console.Row(w, "ASSET", "ID", "AMOUNT")
		for _, reward := range report.Rewards {
			console.Row(w, reward.Asset, reward.AssetID, console.Amount(reward.Amount))
		}
	})
}

func (p *program) claimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "claim",
		Short:   "Move an account's rewards, commission included, to its balances on the provider",
		Example: "  harbor stake claim --from carol",
	}
	s, claim := p.sending(command), provider.RewardClaim{}
	command.Flags().StringSliceVar(&claim.Validators, "validator", nil, "claim only what was earned with the validators of these `names`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		if len(claim.Validators) > provider.MaxClaimed {
			return fmt.Errorf("one claim names at most %d validators; make several", provider.MaxClaimed)
		}
		if err := s.checkValidators(ctx, claim.Validators...); err != nil {
			return err
		}
		receipt, err := s.submit(ctx, chain.ProviderName, provider.Claim.With(claim))
		if receipt == nil || err != nil {
			return err
		}
		return p.printReceipt(receipt, "Claimed "+p.describeClaim(ctx, receipt))
	}
	return command
}

// describeClaim names an asset by its id if no node answers, since the claim is saved all the same.
func (p *program) describeClaim(ctx context.Context, receipt *client.Receipt) string {
	var claimed []funds
	for _, event := range receipt.Events {
		if asset, err := strconv.ParseUint(event.Subject, 10, 32); event.Kind == provider.EventClaim && err == nil {
			claimed = append(claimed, funds{AssetID: chain.Asset(asset), Amount: event.Amount})
		}
	}
	p.nameAssets(ctx, claimed)
	var parts []string
	for _, part := range claimed {
		if part.Asset == byID(part.AssetID) {
			part.Asset = "asset " + part.Asset
		}
		parts = append(parts, console.Amount(part.Amount)+" of "+part.Asset)
	}
	return strings.Join(parts, ", ")
}

// commissions returns each validator's commission, or nothing while the provider is on rules without rewards.
func (p *program) commissions(ctx context.Context) (map[string]*provider.Commission, error) {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return nil, err
	}
	if status, err := ledger.Status(ctx); err != nil || status.Rules < rewards.Rules {
		return nil, err
	}
	return staking.Commissions(ctx, ledger)
}

func describeCommission(c *provider.Commission) string {
	switch {
	case c == nil:
		return "-"
	case c.RisingTo > 0:
		return fmt.Sprintf("%v, rising to %v", c.Rate, c.RisingTo)
	}
	return c.Rate.String()
}

// commissionChange returns the operation that asks for a rate, and words for what it does.
func (p *program) commissionChange(ctx context.Context, s *sending, validator, rate string) (_ chain.Operation, summary string, _ error) {
	change := provider.CommissionChange{Validator: validator}
	if err := change.Rate.UnmarshalText([]byte(strings.TrimSpace(rate))); err != nil {
		return chain.Operation{}, "", fmt.Errorf("--commission: %w; write it as 7.5%%", err)
	}
	summary = fmt.Sprintf("Set the commission of %s to %v", validator, change.Rate)
	if !s.signOnly {
		all, err := p.commissions(ctx)
		if err != nil {
			return chain.Operation{}, "", err
		}
		if now := all[validator]; now != nil && now.Rate < change.Rate {
			summary = fmt.Sprintf("The commission of %s will rise from %v to %v, by at most %v a day", validator, now.Rate, change.Rate, provider.CommissionRisePerDay)
		}
	}
	return provider.SetCommission.With(change), summary, nil
}
