package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/exam"
	"harbor/internal/lab/schedule"
	"harbor/internal/sleep"
)

func (l lab) examCommand() *cobra.Command {
	return console.Group("exam", "Hold the wide exam: a schedule of faults under load, on hosts in three regions",
		l.examScheduleCommand(), l.examSitCommand(), l.examAwaitCommand(), l.examStartCommand(), l.examReportCommand())
}

// examFlags are those that every host must be given alike.
type examFlags struct {
	exam.Exam
	hosts             string
	ledgers, settings []string
	phases            []string
	file              string
	rate, burst       float64
	rates             map[string]string
}

func newExamFlags(command *cobra.Command) *examFlags {
	f := &examFlags{Exam: exam.Exam{Network: devnet.DefaultOptions()}}
	f.Network.Uneven = true
	flags := command.Flags()
	flags.StringVar(&f.hosts, "hosts", "", "a `file` with a line for each host: its region (A, B or C), its name, and \"load\" for one in each region")
	flags.StringVar(&f.Placement, "placement", schedule.Near, "near, or far to have the largest validator in region C")
	flags.IntVar(&f.Network.Consumers, "consumers", 1, "how many consumers run")
	console.BlockGapFlag(command, &f.Network.BlockGap, "each consumer")
	flags.IntVar(&f.Network.PlainConsumers, "plain-consumers", 0, "with --block-gap: how many of the last consumers make no quick blocks")
	flags.IntVar(&f.Network.Accounts, "accounts", 100_000, "how many accounts are funded on every ledger")
	flags.IntVar(&f.Network.Delegations, "delegations", 0, "how many delegations exist from the start")
	flags.StringArrayVar(&f.settings, "set", nil, console.SettingsUsage)
	flags.StringSliceVar(&f.ledgers, "ledger", nil, "the ledgers to load, by `name` (default all)")
	flags.Float64Var(&f.rate, "rate", 2000, "transactions a second on each loaded ledger")
	flags.StringToStringVar(&f.rates, "rate-of", nil, "another rate for one ledger, as `name=rate`")
	flags.DurationVar(&f.Calm, "calm", 40*time.Second, "how long the calm phase lasts")
	flags.DurationVar(&f.Outage, "outage", 30*time.Second, "how long a validator's outage lasts; the other phases are in proportion")
	flags.StringSliceVar(&f.Faults, "faults", exam.AllFaults, "the faults to deal, or none")
	flags.StringSliceVar(&f.phases, "phases", nil, "in place of --faults, any series of the phases that \"sim exam\" has, such as calm:60s,cable-cut,healed")
	flags.Float64Var(&f.burst, "burst", schedule.DefaultBurst, "Quill's rate in the phase burst")
	flags.StringVar(&f.file, "schedule", "", "in place of --faults, a `file` of phases and faults")
	for _, usual := range []string{"faults", "calm", "outage"} {
		command.MarkFlagsMutuallyExclusive("phases", "schedule", usual)
	}
	flags.StringVar(&f.Congestion, "congestion", "", "TCP's congestion control during the exam, such as bbr or cubic (default each host's own)")
	flags.StringSliceVar(&f.Profiled, "profile", nil, "the validators that take a profile of the processor, by `name`")
	flags.StringVar(&f.ProfilePhase, "profile-phase", exam.CalmPhase, "the phase in which they take it")
	flags.Uint64Var(&f.Seed, "seed", 7, "fixes every key, and the load")
	flags.Uint16Var(&f.BasePort, "base-port", devnet.DefaultBasePort, "the first of each validator's 64 TCP ports, and the proctor's UDP port")
	console.Require(command, "hosts")
	return f
}

func (f *examFlags) settle() (*exam.Exam, error) {
	text, err := os.ReadFile(f.hosts)
	if err != nil {
		return nil, fmt.Errorf("the hosts cannot be read: %w", err)
	}
	if f.Hosts, err = exam.ParseHosts(string(text)); err != nil {
		return nil, err
	}
	if err := console.ChangeSettings(&f.Network.Settings, f.settings); err != nil {
		return nil, err
	}
	if f.Rates, err = parseRates(f.rates); err != nil {
		return nil, err
	}
	if len(f.ledgers) == 0 {
		f.ledgers = f.Ledgers()
	}
	for _, name := range f.ledgers {
		if _, own := f.Rates[name]; !own {
			f.Rates[name] = f.rate
		}
	}
	if slices.Equal(f.Faults, []string{"none"}) {
		f.Faults = nil
	}
	if f.file != "" {
		f.Played, err = schedule.Load(f.file)
	} else if f.phases != nil {
		f.Played, err = schedule.Named(f.phases, schedule.Options{Rate: f.rate, Burst: f.burst, LeadIn: exam.LeadIn})
	}
	if err != nil {
		return nil, err
	}
	return &f.Exam, f.Settle()
}

func (l lab) examScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "schedule", Short: "Check an exam's flags, and show its phases and whom each fault hits",
		Example: "  harbor-lab exam schedule --hosts hosts.txt --placement far",
	}
	f := newExamFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		e, err := f.settle()
		if err != nil {
			return err
		}
		return l.Print(e.Schedule(), e.Schedule().Describe)
	}
	return command
}

func (l lab) examSitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sit", Short: "Do this host's whole part of an exam, and leave its results in a folder",
		Long: `Every host runs this with the same flags, apart from --as. It lays the network out, runs a validator
or gets a load ready, and waits for "exam start" on the proctor, which is region A's load host.

Each host that a fault hits runs --fault-command with these arguments, and later with "mend":

  cut HOST...               drop all packets from and to those hosts
  unheard HOST...           drop only the packets to them
  loss PERCENT HOST...      lose a share of the packets from them
  thin-link MBIT HOST...    limit the traffic from and to them
  freeze, kill              stop or end the host's nodes
  clock MS                  step its clock ahead, or with a minus back
  other-work THREADS        run so many busy threads for each core
  slow-disk OPERATIONS      limit its nodes' disk to so many a second
  cpu-limit CORES           limit its nodes to so many cores`,
		Example: "  harbor-lab exam sit --hosts hosts.txt --as a1.example --home net --out results &",
	}
	f, c := newExamFlags(command), exam.Candidate{Progress: l.Progress}
	var faultCommand string
	flags := command.Flags()
	flags.StringVar(&c.Host, "as", "", "this host's `name` in the file of hosts")
	flags.StringVar(&c.Out, "out", "", "a new `folder` for the results")
	flags.StringVar(&c.Program, "program", "", "the `path` of harbor (default beside this program)")
	flags.StringVar(&faultCommand, "fault-command", "", "a `command` to run with a fault, such as \"cut HOST...\" or \"clock -700\", and later with \"mend\" (default none: deal the faults yourself)")
	flags.BoolVar(&c.SetClock, "set-clock", false, "set this host's clock to the proctor's first, for hosts without NTP")
	console.Require(command, "as", "out")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		c.Home, c.FaultCommand = l.Home, strings.Fields(faultCommand)
		if c.Exam, err = f.settle(); err != nil {
			return err
		}
		if c.Program, err = harborProgram(c.Program); err != nil {
			return err
		}
		if err := c.Run(command.Context()); err != nil {
			return err
		}
		return l.Printf(map[string]string{"out": c.Out}, "the results are in %s", c.Out)
	}
	return command
}

func (l lab) examAwaitCommand() *cobra.Command {
	var within time.Duration
	command := &cobra.Command{
		Use: "await ready|finished", Short: "On the proctor, wait until all hosts are ready, or have written their results",
		Example: "  harbor-lab exam await ready --home net", Args: console.Arguments("ready|finished"),
		RunE: func(command *cobra.Command, arguments []string) error {
			reached := map[string]func(*exam.State) bool{"ready": (*exam.State).Ready, "finished": (*exam.State).Finished}[arguments[0]]
			if reached == nil {
				return fmt.Errorf("await ready or finished, not %.40q", arguments[0])
			}
			ctx, cancel := context.WithTimeout(command.Context(), within)
			defer cancel()
			return l.awaitExam(ctx, reached)
		},
	}
	command.Flags().DurationVar(&within, "within", 30*time.Minute, "how long to wait before naming the hosts that are behind")
	return command
}

func (l lab) awaitExam(ctx context.Context, reached func(*exam.State) bool) error {
	for {
		state, err := exam.StateOf(l.Home)
		switch {
		case err != nil:
			return err
		case state.Failure != "":
			return fmt.Errorf("the exam was called off by %s", state.Failure)
		case reached(state) || state.Finished():
			return l.Printf(state, "all hosts are %s", state.Reached)
		case sleep.For(ctx, 200*time.Millisecond):
		case len(state.Waiting) == 0:
			return fmt.Errorf("no proctor has run in %s; pass the --home of `exam sit` on region A's load host", l.Home)
		default:
			return fmt.Errorf("%d hosts are still only %s: %.300s", len(state.Waiting), state.Reached, strings.Join(state.Waiting, " "))
		}
	}
}

// startNotice is the time that the hosts need to hear of the start.
const startNotice = 2 * time.Second

func (l lab) examStartCommand() *cobra.Command {
	var after time.Duration
	command := &cobra.Command{
		Use: "start", Short: "On the proctor, give all hosts the start",
		Example: "  harbor-lab exam start --home net",
		RunE: func(*cobra.Command, []string) error {
			if after < startNotice || after > 10*time.Minute {
				return fmt.Errorf("--after must be from %v to 10m, not %v", startNotice, after)
			}
			// The load is counted by whole seconds, so the phases must begin on one.
			start := chain.TimeOf(time.Now().Add(after).Round(time.Second))
			if err := exam.Begin(l.Home, start); err != nil {
				return err
			}
			return l.Printf(map[string]chain.Time{"start": start}, "the exam starts at %v", start)
		},
	}
	command.Flags().DurationVar(&after, "after", 3*time.Second, "how long from now, to the nearest second")
	return command
}

func (l lab) examReportCommand() *cobra.Command {
	var traced []string
	command := &cobra.Command{
		Use: "report FOLDER...", Short: "Merge the hosts' results into one report by phase and by region",
		Long: `The columns that need explaining:

  users, A, B, C         the p99 wait of all users, and of each region's, on the median ledger and on the worst;
                         users leaves out a region while it is cut off or not heard, and in the phase after
  other ledgers          in a burst, the same for the ledgers that have none
  worst second           the highest p99 of one second on one ledger
  fault seen             when some hosts could not reach the proctor, which shows whether a cut came on time
  longest gap, blocks/s  the pace of blocks on the worst ledger, as those users saw it
  stamp to final         the median and p99 from a block's time until it was final, on nodes without a fault
  stake lag              from a stake change's block until every loaded consumer has a block signed with it
  Back under 2 s         from the end of region C's cut until the last second in which its users' p99 was over 2 s
  cores, MiB, Mbit/s     a validator's own processes, on the median validator and on the one that used most
  host cores, packets/s  its whole machine`,
		Example: "  harbor-lab exam report results --trace calm,region-back", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, folders []string) error {
			papers, err := exam.Gather(folders...)
			if err != nil {
				return err
			}
			report := papers.Mark()
			for _, name := range traced {
				if name != exam.CalmPhase && !slices.ContainsFunc(report.Phases, func(p exam.PhaseReport) bool { return p.Name == name }) {
					return fmt.Errorf("this exam had no phase %.40q; without --trace, the report lists them", name)
				}
			}
			if err := l.Print(report, func(w io.Writer) { report.Describe(w, traced) }); err != nil || len(report.Problems) == 0 {
				return err
			}
			return fmt.Errorf("the exam had %d problems, so its figures may be incomplete", len(report.Problems))
		},
	}
	command.Flags().StringSliceVar(&traced, "trace", []string{exam.CalmPhase}, "the `phases` for which to show where the blocks' time went")
	return command
}
