package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/usage"
)

type layoutFlags struct {
	devnet.Options
	hosts, settings []string
	own             []int
	stake           string
	seed            uint64
	genesis         moment
	basePort        uint16
}

func (l lab) layoutCommand() *cobra.Command {
	f := layoutFlags{Options: devnet.DefaultOptions()}
	command := &cobra.Command{
		Use:   "layout",
		Short: "Write this host's part of a test network that spans many hosts",
		Long: `Every host runs this with the same flags, apart from --index, and so derives the same keys and
genesis with no file to copy. Anyone who knows the seed holds every key, so keep nothing of value there.`,
		Example: `  harbor-lab layout --hosts a.example,b.example,c.example,d.example --index 2 --seed 7 --genesis 1800000000
  harbor validator run --home ~/.harbor/devnet/v2`,
		RunE: func(*cobra.Command, []string) error { return l.layOut(&f) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.hosts, "hosts", nil, "the host of each validator in order; one may be repeated")
	flags.IntSliceVar(&f.own, "index", nil, "which of them run here, from 0 (default none, for a host that only sends load)")
	flags.Uint64Var(&f.seed, "seed", 0, "fixes every key")
	flags.Var(&f.genesis, "genesis", "the time of the genesis, not in the future")
	flags.Uint16Var(&f.basePort, "base-port", devnet.DefaultBasePort, "the first of each validator's 64 ports")
	flags.IntVar(&f.Standby, "standby", f.Standby, "how many of the hosts, the last ones, start on standby")
	flags.IntVar(&f.Consumers, "consumers", f.Consumers, "how many consumers run from the start")
	flags.IntVar(&f.Accounts, "accounts", f.Accounts, "how many accounts are funded on every ledger")
	flags.IntVar(&f.Delegations, "delegations", f.Delegations, "how many delegations exist from the start")
	flags.StringVar(&f.stake, "stake", "even", "how stake is spread: even or uneven")
	flags.StringArrayVar(&f.settings, "set", nil, console.SettingsUsage)
	console.BlockGapFlag(command, &f.BlockGap, "each consumer")
	console.Require(command, "hosts", "seed", "genesis")
	return command
}

func (l lab) layOut(f *layoutFlags) error {
	if err := f.SetStake(f.stake); err != nil {
		return err
	}
	if err := console.ChangeSettings(&f.Settings, f.settings); err != nil {
		return err
	}
	f.Validators = len(f.hosts) - f.Standby
	plan, err := devnet.ForHosts(f.Options, f.seed, chain.TimeOf(f.genesis.Time), f.hosts, f.basePort)
	if err != nil {
		return err
	}
	if err := plan.Prepare(l.Home, f.own...); err != nil {
		return err
	}
	profile, err := l.Home.Profile()
	if err != nil {
		return err
	}
	result := struct {
		Network chain.Hash `json:"network"`
		Homes   []string   `json:"validator_homes"`
	}{profile.Network, []string{}}
	for _, i := range f.own {
		result.Homes = append(result.Homes, string(devnet.ValidatorHome(l.Home, devnet.Name(i))))
	}
	return l.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "network %v\n", result.Network)
		for _, own := range result.Homes {
			fmt.Fprintf(w, "start it with: harbor validator run --home %s\n", own)
		}
	})
}

func (l lab) usageCommand() *cobra.Command {
	var validators []string
	var window time.Duration
	var start moment
	command := &cobra.Command{
		Use:     "usage",
		Short:   "Measure the processor time, memory and traffic of this host's validators",
		Example: "  harbor-lab usage --duration 60s --validator v0",
		RunE: func(command *cobra.Command, _ []string) error {
			if window <= 0 {
				return fmt.Errorf("the duration must be above zero, not %v", window)
			}
			if err := start.await(command.Context()); err != nil {
				return err
			}
			report, err := usage.Measure(command.Context(), l.Home, validators, window)
			if err != nil {
				return err
			}
			return l.Print(report, func(w io.Writer) { describeUsage(w, report) })
		},
	}
	command.Flags().StringSliceVar(&validators, "validator", nil, "the validators to measure, by `name` (default all on this host)")
	command.Flags().DurationVar(&window, "duration", 30*time.Second, "how long to measure for")
	command.Flags().Var(&start, "start", "when to begin (default now)")
	return command
}

func describeUsage(w io.Writer, report *usage.Report) {
	row := func(name string, cost usage.Cost) {
		fmt.Fprintf(w, "%s\t%.3f\t%d\t%.2f\n", name, cost.Cores, cost.MemoryBytes>>20, cost.PeerMbitS)
	}
	console.Row(w, "average of", "cores", "MiB", "Mbit/s to peers")
	for _, ledger := range report.Ledgers {
		row(ledger.Name, ledger.Cost)
	}
	row(fmt.Sprintf("a whole validator (of %d)", len(report.Validators)), report.Validator)
	fmt.Fprintf(w, "Over %.0f s the host used %.2f cores, and sent %.2f Mbit/s and %.0f TCP packets a second. Processes left out as down or restarted: %d.\n",
		report.Seconds, report.HostCores, report.HostMbitS, report.HostSegmentsS, report.Unmeasured)
}
