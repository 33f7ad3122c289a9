package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
)

func (p *program) slashesCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "slashes ACCOUNT",
		Short:   "Show what an account has lost to validators' penalties",
		Example: "  harbor stake slashes alice",
		Args:    console.Arguments("ACCOUNT"),
		RunE: func(command *cobra.Command, args []string) error {
			account, err := p.Home.Account(args[0])
			if err != nil {
				return err
			}
			losses, err := p.lossesOf(command.Context(), account)
			if err != nil {
				return err
			}
			return p.Print(map[string]any{"account": account, "slashes": losses}, func(w io.Writer) {
				if len(losses) == 0 {
					fmt.Fprintf(w, "%s has lost nothing to a penalty.\n", args[0])
				}
				for _, l := range losses {
					fmt.Fprintf(w, "%s lost %s with %s: %s\n", args[0], console.Amount(l.Amount), l.Penalty.Validator, describePenalty(l.Penalty))
					if l.Stake > 0 {
						fmt.Fprintf(w, "  It had %s of that stake, after provider block %d.\n", console.Amount(l.Stake), l.ProviderHeight)
					}
				}
			})
		},
	}
}

// lossesOf asks the provider, and reads the blocks that collected what its state does not list.
func (p *program) lossesOf(ctx context.Context, account chain.Address) ([]staking.Loss, error) {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return nil, err
	}
	listed, err := staking.Losses(ctx, ledger, account)
	if err != nil {
		return nil, err
	}
	penalties, err := staking.Penalties(ctx, ledger)
	if err != nil {
		return nil, err
	}
	losses, cursor := make([]staking.Loss, len(penalties)), client.Cursor{}
	slices.Reverse(penalties)
	for _, c := range collectionsOf(penalties) {
		if cursor.Height < c.from {
			cursor = client.Cursor{Height: c.from}
		}
		amount, err := chargedTo(ctx, ledger, account, c.burned, &cursor)
		if err != nil {
			return nil, err
		}
		penalty := penalties[c.penalty]
		losses[c.penalty] = staking.Loss{Amount: losses[c.penalty].Amount + amount, ProviderHeight: penalty.ProviderHeight, Penalty: penalty}
	}
	// A loss that is listed includes what was paid earlier.
	for _, l := range listed {
		losses[l.Penalty.Number-1] = l
	}
	return slices.DeleteFunc(losses, func(l staking.Loss) bool { return l.Amount == 0 }), nil
}

// A collection is what a slash or a raise burned, from some block on, for the penalty at an index.
type collection struct {
	penalty      int
	from, burned uint64
}

// collectionsOf returns the unlisted ones in the order in which they ran: each starts where the last one ended.
func collectionsOf(oldestFirst []provider.Penalty) (all []collection) {
	for i, penalty := range oldestFirst {
		var before uint64
		for _, stage := range penalty.Stages() {
			burned := min(stage.Burned, penalty.Unlisted)
			all, before = append(all, collection{i, stage.SlashHeight, burned - before}), burned
		}
	}
	slices.SortStableFunc(all, func(a, b collection) int { return cmp.Compare(a.from, b.from) })
	return all
}

// chargedTo moves a cursor over charges that add up to burned, and returns one account's part of them.
func chargedTo(ctx context.Context, ledger *client.Ledger, account chain.Address, burned uint64, cursor *client.Cursor) (part uint64, _ error) {
	if burned == 0 {
		return 0, nil
	}
	var sum uint64
	for page, err := range ledger.Events(ctx, client.EventFilter{After: *cursor}) {
		if err != nil {
			return 0, err
		}
		for _, event := range page.Events {
			if event.Kind != provider.EventCharge {
				continue
			}
			if *cursor = event.Cursor; event.From == account {
				part += event.Amount
			}
			if sum += event.Amount; sum >= burned {
				return part, nil
			}
		}
	}
	return part, nil
}

func describePenalty(penalty provider.Penalty) string {
	when := fmt.Sprintf("after provider block %d", penalty.ProviderHeight)
	if penalty.ProvenHeights > 1 {
		when = fmt.Sprintf("behind offences at %d provider heights", penalty.ProvenHeights)
	}
	text := fmt.Sprintf("%s on %s at height %d, for %v of the stake of %s %s = %s",
		penalty.Offence, penalty.Ledger, penalty.Height, penalty.Fraction, console.Amount(penalty.Stake), when, console.Amount(penalty.Amount))
	if last := len(penalty.RaisedFrom) - 1; last >= 0 {
		text += ", raised from " + console.Amount(penalty.RaisedFrom[last].Amount)
	}
	if !penalty.Settled {
		text += fmt.Sprintf(" (collected from provider block %d)", penalty.SlashHeight)
	}
	return text
}
