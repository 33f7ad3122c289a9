package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/burst"
	"harbor/internal/lab/netview"
)

func (l lab) burstCommand() *cobra.Command {
	return console.Group("burst", "Send a scenario's flood to a running test network",
		l.ordersCommand("stake", "Make many stake changes in one provider block", 5000, burst.Delegations),
		l.ordersCommand("withdrawals", "Undelegate many of the founding delegations", 100_000,
			func(plan *devnet.Plan, _ []string, size int, _ *rand.Rand) ([]burst.Order, error) {
				// A load moves the stake of the funded accounts, so those that come after them go first.
				return burst.Withdrawals(plan, min(plan.Accounts, max(plan.Delegations-size, 0)), size)
			}),
		l.copiesCommand(),
	)
}

// onLedgers calls do with the ledgers of the home's network, the provider first.
func (l lab) onLedgers(ctx context.Context, do func(*netview.Network, []netview.Ledger) error) error {
	net, err := l.network(nil)
	if err != nil {
		return err
	}
	defer net.Close()
	ledgers, err := net.Ledgers(ctx)
	if err != nil {
		return err
	}
	return do(net, ledgers)
}

func (l lab) ordersCommand(name, short string, size int, draw func(*devnet.Plan, []string, int, *rand.Rand) ([]burst.Order, error)) *cobra.Command {
	var seed uint64
	command := &cobra.Command{
		Use: name, Short: short, Example: "  harbor-lab burst " + name + " --size 1000",
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := devnet.Load(l.Home)
			if err != nil {
				return err
			}
			return l.onLedgers(command.Context(), func(net *netview.Network, ledgers []netview.Ledger) error {
				validators, err := net.Active(command.Context())
				if err != nil {
					return err
				}
				orders, err := draw(plan, validators, size, rand.New(rand.NewPCG(seed, 0)))
				if err != nil {
					return err
				}
				landing, err := burst.Send(command.Context(), ledgers[0].Ledger, orders, true)
				if err != nil {
					return err
				}
				result := struct {
					burst.Landing
					Seed        uint64        `json:"seed"`
					LastAccount chain.Address `json:"last_account"`
				}{landing, seed, orders[len(orders)-1].Key.Address()}
				return l.Printf(result, "%d saved in provider blocks %d to %d, at most %d in one (seed %d). The last is from %v.",
					landing.Saved, landing.First, landing.Last, landing.Largest, seed, result.LastAccount)
			})
		},
	}
	command.Flags().IntVar(&size, "size", size, "how many")
	seedFlag(command, &seed)
	return command
}

func (l lab) copiesCommand() *cobra.Command {
	var result struct {
		Copies int    `json:"copies"`
		Seed   uint64 `json:"seed"`
	}
	var duration time.Duration
	command := &cobra.Command{
		Use:     "evidence FILE...",
		Short:   "Deliver many shuffled copies of what fault double-sign --out wrote",
		Example: "  harbor-lab burst evidence --size 10000 quill.json tessel.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if result.Copies < 1 || result.Copies > maxCopies {
				return errors.New("--size must be from 1 to 10000000")
			}
			evidence := make([]*chain.Evidence, len(paths))
			for i, path := range paths {
				if evidence[i], err = home.ReadJSON[chain.Evidence](path); err != nil {
					return err
				}
			}
			return l.onLedgers(command.Context(), func(_ *netview.Network, ledgers []netview.Ledger) error {
				if err := burst.Copies(command.Context(), ledgers, evidence, result.Copies, duration, rand.New(rand.NewPCG(result.Seed, 0))); err != nil {
					return err
				}
				return l.Printf(result, "Nodes took %d copies (seed %d).", result.Copies, result.Seed)
			})
		},
	}
	command.Flags().IntVar(&result.Copies, "size", 10_000, "how many copies")
	command.Flags().DurationVar(&duration, "duration", 20*time.Second, "how long to spread them over")
	seedFlag(command, &result.Seed)
	return command
}

const maxCopies = 10_000_000
