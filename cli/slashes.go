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

// A loss is one account's part of a penalty.
type loss struct {
	Amount  uint64           `json:"amount"`
	Penalty provider.Penalty `json:"penalty"`
}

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
				}
			})
		},
	}
}

// lossesOf reads each penalty's charges from the blocks that collected it, since the state keeps
// only their sum.
func (p *program) lossesOf(ctx context.Context, account chain.Address) ([]loss, error) {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return nil, err
	}
	penalties, err := staking.Penalties(ctx, ledger)
	if err != nil {
		return nil, err
	}
	losses, cursor := make([]loss, len(penalties)), client.Cursor{}
	slices.Reverse(penalties)
	for _, c := range collectionsOf(penalties) {
		if cursor.Height < c.from {
			cursor = client.Cursor{Height: c.from}
		}
		amount, err := chargedTo(ctx, ledger, account, c.burned, &cursor)
		if err != nil {
			return nil, err
		}
		losses[c.penalty] = loss{losses[c.penalty].Amount + amount, penalties[c.penalty]}
	}
	return slices.DeleteFunc(losses, func(l loss) bool { return l.Amount == 0 }), nil
}

// A collection is what a slash or a raise burned, from some block on, for the penalty at an index.
type collection struct {
	penalty      int
	from, burned uint64
}

// collectionsOf returns them in the order in which they ran: each starts where the last one ended.
func collectionsOf(oldestFirst []provider.Penalty) (all []collection) {
	for i, penalty := range oldestFirst {
		var before uint64
		for _, stage := range penalty.Stages() {
			all, before = append(all, collection{i, stage.SlashHeight, stage.Burned - before}), stage.Burned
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
	text := fmt.Sprintf("%s on %s at height %d, for %v of the stake of %s after provider block %d = %s",
		penalty.Offence, penalty.Ledger, penalty.Height, penalty.Fraction,
		console.Amount(penalty.Stake), penalty.ProviderHeight, console.Amount(penalty.Amount))
	if last := len(penalty.RaisedFrom) - 1; last >= 0 {
		text += ", raised from " + console.Amount(penalty.RaisedFrom[last].Amount)
	}
	if !penalty.Settled {
		text += fmt.Sprintf(" (collected from provider block %d)", penalty.SlashHeight)
	}
	return text
}
