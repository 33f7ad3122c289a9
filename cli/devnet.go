package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/child"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

func (p *program) devnetCommand() *cobra.Command {
	group := console.Group("devnet", "Run a whole network on this machine",
		p.devnetUpCommand(),
		&cobra.Command{
			Use:     "down",
			Short:   "Stop the devnet and keep its data",
			Example: "  harbor devnet down",
			RunE:    func(command *cobra.Command, _ []string) error { return p.devnetDown(command.Context()) },
		},
		&cobra.Command{
			Use:     "nodes",
			Short:   "List the devnet's processes, with each one's API and folder",
			Example: "  harbor devnet nodes",
			RunE:    func(command *cobra.Command, _ []string) error { return p.devnetNodes(command.Context()) },
		},
	)
	group.AddCommand(&cobra.Command{
		Use:    "keep",
		Short:  "Own a devnet's processes on behalf of `devnet up`",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			self, err := child.OwnProgram()
			if err != nil {
				return err
			}
			return devnet.Keep(command.Context(), p.Home, self)
		},
	})
	return group
}

func (p *program) devnetUpCommand() *cobra.Command {
	start := devnet.Start{Options: devnet.DefaultOptions(), Progress: func(step string) { p.Progress("%s", step) }}
	var stake string
	var changes []string
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a devnet, and wait until every ledger makes blocks",
		Long: `Start a devnet of real node processes on loopback, and wait until every ledger makes blocks.
The keys alice, bob and carol are funded on each ledger, and v0, v1, ... operate the validators.
If the home already has a devnet, that one starts again with its data.`,
		Example: `  harbor devnet up --detach
  harbor devnet up --validators 7 --consumers 12 --set trust_period=20s`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := start.SetStake(stake); err != nil {
				return err
			}
			if err := console.ChangeSettings(&start.Settings, changes); err != nil {
				return err
			}
			return p.devnetUp(command.Context(), start)
		},
	}
	flags := command.Flags()
	flags.IntVar(&start.Validators, "validators", start.Validators, "validators in the set")
	flags.IntVar(&start.Standby, "standby", start.Standby, "further validators, for whom the set has no room")
	flags.BoolVar(&start.Signers, "signers", false, "give each validator a remote signer, in a process of its own")
	flags.BoolVar(&start.StandbyHosts, "standby-hosts", false, "give each validator a remote signer and a second host, named as in v0-standby")
	flags.IntVar(&start.Consumers, "consumers", start.Consumers, "consumer ledgers")
	flags.IntVar(&start.Accounts, "accounts", start.Accounts, "accounts funded on every ledger for harbor-lab load")
	flags.IntVar(&start.Delegations, "delegations", start.Delegations, "delegations from those accounts")
	flags.StringVar(&stake, "stake", "even", "how stake is spread: even or uneven")
	flags.StringArrayVar(&changes, "set", nil, console.SettingsUsage)
	console.BlockGapFlag(command, &start.BlockGap, "each consumer")
	flags.BoolVar(&start.Detach, "detach", false, "return once it is ready, and leave it running")
	return command
}

func (p *program) devnetUp(ctx context.Context, start devnet.Start) (err error) {
	if start.Program, err = child.OwnProgram(); err != nil {
		return err
	}
	running, err := devnet.Up(ctx, p.Home, start)
	if err != nil {
		return err
	}
	if err := p.describeDevnet(ctx, start); err != nil {
		_, downErr := devnet.Down(context.WithoutCancel(ctx), p.Home)
		return errors.Join(err, downErr)
	}
	if start.Detach {
		return nil
	}
	return running.Wait(ctx)
}

func (p *program) describeDevnet(ctx context.Context, start devnet.Start) error {
	plan, err := devnet.Load(p.Home)
	if err != nil {
		return err
	}
	if start.Options != plan.Options && start.Options != devnet.DefaultOptions() {
		p.Progress("This home's devnet was started again as it was made. For one of another shape, use another --home.")
	}
	nodes, err := devnet.Control(p.Home, devnet.Name(0)).Nodes(ctx)
	if err != nil {
		return err
	}
	genesis, err := p.Home.Genesis(chain.ProviderID)
	if err != nil {
		return err
	}
	type ledgerEntry struct {
		Name string `json:"name"`
		API  string `json:"api"`
	}
	summary := struct {
		Network    chain.Hash    `json:"network"`
		Home       home.Home     `json:"home"`
		Explorer   string        `json:"explorer"`
		Validators []string      `json:"validators"`
		Ledgers    []ledgerEntry `json:"ledgers"`
	}{Network: genesis.Network, Home: p.Home, Explorer: nodes[0].API + "/", Validators: plan.Names()}
	for _, node := range nodes {
		summary.Ledgers = append(summary.Ledgers, ledgerEntry{node.Ledger, node.API})
	}
	return p.Print(summary, func(w io.Writer) {
		fmt.Fprintf(w, "The devnet is ready: %d validators, %d nodes.\n\n", plan.Operators(), plan.Operators()*len(nodes))
		console.Row(w, "LEDGER", "API OF v0")
		for _, ledger := range summary.Ledgers {
			console.Row(w, ledger.Name, ledger.API)
		}
		fmt.Fprintln(w)
		console.Row(w, "Explorer", summary.Explorer)
		console.Row(w, "Home", p.Home)
		console.Row(w, "Funded keys", strings.Join(devnet.Users, ", "))
		if start.Detach {
			console.Row(w, "To stop it", "harbor devnet down")
		} else {
			console.Row(w, "To stop it", "Ctrl-C")
		}
	})
}

func (p *program) devnetDown(ctx context.Context) error {
	wasRunning, err := devnet.Down(ctx, p.Home)
	if err != nil {
		return err
	}
	result := map[string]bool{"was_running": wasRunning}
	if wasRunning {
		return p.Printf(result, "The devnet has stopped. Its data stays in %s.", p.Home)
	}
	if _, err := devnet.Load(p.Home); err != nil {
		return err
	}
	return p.Printf(result, "The devnet was not running.")
}

func (p *program) devnetNodes(ctx context.Context) error {
	nodes, err := devnet.Nodes(ctx, p.Home)
	if err != nil {
		return err
	}
	running, err := devnet.Running(p.Home)
	if err != nil {
		return err
	}
	if !running && !slices.ContainsFunc(nodes, func(node supervisor.Node) bool { return node.PID != 0 }) {
		return fmt.Errorf("the devnet in %s is not running; start it with `harbor devnet up`", p.Home)
	}
	return p.Print(map[string]any{"nodes": nodes}, func(w io.Writer) {
		console.Row(w, "VALIDATOR", "LEDGER", "PID", "API", "DIR")
		for _, node := range nodes {
			console.Row(w, node.Validator, node.Ledger, pidText(node.PID), node.API, node.Dir)
		}
	})
}

func pidText(pid int) string {
	if pid == 0 {
		return "down"
	}
	return strconv.Itoa(pid)
}
