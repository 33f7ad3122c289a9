package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harbor/internal/lab/schedule"
	"harbor/internal/lab/sim"
)

// simExamFlags say what to do with an exam. Those of bindSimExam describe it.
type simExamFlags struct {
	file                 string
	random, show, traced bool
	runs, workers        int
}

func (l lab) simExamCommand() *cobra.Command {
	exam, f := sim.DefaultExam(), new(simExamFlags)
	command := &cobra.Command{
		Use:   "exam",
		Short: "Play the wide exam in the simulator, charging for processor time and bandwidth",
		Long: `Validators in three regions carry a steady load through named phases, a schedule from a file, or a random mixture
of faults. A small network pays what one of 150 validators would. The same flags and seed give the same figures.

The report's columns that need explaining:

  P50 MS, P99             from signing to receipt, over all ledgers, for what a region's users sent in the phase
  WORST P99, ON           the same on the worst ledger, and its name
  WORST SECOND            the highest p99 of what was sent in one second on one ledger
  OTHER LEDGERS           in a burst, the p99 on the worst ledger that has none
  LONGEST GAP             the longest that the region saw no new block of some ledger
  STAMP TO FINAL          the median from a block's time until a node shows it
  OVER 2 S UNTIL          how far into the phase the last transaction was sent that waited over 2 s
  REFUSED P99             from signing to the first refusal
  LATER ROUNDS            the blocks that missed round 0
  SIGNATURES/TX, RUNS/TX  how often a validator checked and ran each saved transaction; 1 means no waste`,
		Example: `  harbor-lab sim exam
  harbor-lab sim exam --ledgers 13 --cores 3 --phases cable-cut,healed
  harbor-lab sim exam --adversary late-leader
  harbor-lab sim exam --random --seed 7
  harbor-lab sim exam --random --runs 500`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.settle(&exam); err != nil {
				return err
			}
			// With 13 ledgers the nodes hold gigabytes, and the collector has other cores to itself.
			if debug.SetGCPercent(200); exam.Ledgers > 2 {
				debug.SetGCPercent(40)
			}
			switch {
			case f.show:
				return l.Print(exam, func(w io.Writer) { describeSchedule(w, &exam) })
			case f.runs > 1:
				return l.searchExams(command.Context(), exam.Seed, f)
			default:
				return l.runSimExam(command.Context(), &exam, f)
			}
		},
	}
	flags := command.Flags()
	bindSimExam(flags, &exam)
	flags.BoolVar(&f.random, "random", false, "draw the network and the faults from the seed, and judge the run")
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "random" {
			command.MarkFlagsMutuallyExclusive("random", flag.Name)
		}
	})
	flags.StringVar(&f.file, "schedule", "", "a `file` of phases and faults to play in place of --phases, or of those drawn")
	flags.BoolVar(&f.show, "show", false, "print the schedule as --schedule reads it, and play nothing")
	flags.IntVar(&f.runs, "runs", 1, "with --random, how many seeds to play, counting up from --seed")
	flags.IntVar(&f.workers, "workers", runtime.GOMAXPROCS(0), "how many to play at a time")
	flags.BoolVar(&f.traced, "trace", false, "write each phase, block and log line to standard error")
	seedFlag(command, &exam.Seed)
	command.MarkFlagsMutuallyExclusive("phases", "schedule")
	return command
}

func (f *simExamFlags) settle(exam *sim.Exam) (err error) {
	if f.runs < 1 || f.workers < 1 || f.runs > 1 && (!f.random || f.traced || f.show || f.file != "") {
		return errors.New("--runs and --workers must be 1 or more; several runs need --random, and take no --trace, --show or --schedule")
	}
	if f.random {
		*exam = sim.DrawExam(exam.Seed)
	}
	if f.file != "" {
		if exam.Schedule, err = schedule.Load(f.file); err != nil {
			return err
		}
	}
	return exam.Settle()
}

func (l lab) runSimExam(ctx context.Context, exam *sim.Exam, f *simExamFlags) error {
	var trace io.Writer
	if f.traced {
		trace = l.Err
	}
	report, err := exam.Run(ctx, trace)
	if _, broke := errors.AsType[*sim.Violation](err); broke && f.random {
		describeSchedule(l.Err, exam)
	}
	if err != nil {
		return err
	}
	err = l.Print(report, func(w io.Writer) {
		if f.random {
			describeSchedule(w, exam)
			fmt.Fprintln(w)
		}
		describeSimExam(w, report)
	})
	if report.Verdict != nil {
		for _, breach := range report.Verdict.Broken {
			err = errors.Join(err, fmt.Errorf("seed %d breaks the rule %q: %s", exam.Seed, breach.Rule, breach.Detail))
		}
	}
	return err
}

func (l lab) searchExams(ctx context.Context, first uint64, f *simExamFlags) error {
	started := time.Now()
	search := sim.SearchExams(ctx, first, f.runs, f.workers, func(done *sim.Search) {
		if done.Runs%25 == 0 {
			l.Progress("%d of %d exams; %d failed", done.Runs, f.runs, len(done.Failures))
		}
	})
	err := ctx.Err()
	if len(search.Failures) > 0 {
		failure := search.Failures[0]
		err = fmt.Errorf("seed %d breaks %q; see it again with --random --seed %[1]d", failure.Seed, failure.Broken[0].Rule)
	}
	return cmp.Or(l.Print(search, func(w io.Writer) { describeSearch(w, search, time.Since(started).Seconds()) }), err)
}

// describeSchedule writes a file for --schedule, under a comment with the command that plays it.
func describeSchedule(w io.Writer, exam *sim.Exam) {
	own, usual := pflag.NewFlagSet("", pflag.ContinueOnError), pflag.NewFlagSet("", pflag.ContinueOnError)
	bindSimExam(own, exam)
	bindSimExam(usual, new(sim.DefaultExam()))
	fmt.Fprintf(w, "# harbor-lab sim exam --schedule FILE --seed %d", exam.Seed)
	own.VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"phases", "burst"}, flag.Name) && flag.DefValue != usual.Lookup(flag.Name).DefValue {
			fmt.Fprintf(w, " --%s=%s", flag.Name, strings.Trim(flag.DefValue, "[]"))
		}
	})
	fmt.Fprintf(w, "\n%v", exam.Schedule)
}

// bindSimExam makes the flags that describe an exam's network and load.
func bindSimExam(flags *pflag.FlagSet, x *sim.Exam) {
	flags.IntVar(&x.Validators, "validators", x.Validators, "how many validators run; 15 or more stand for 150, and fewer for themselves")
	flags.IntVar(&x.Ledgers, "ledgers", x.Ledgers, "how many ledgers carry load; from 2 on, the provider is one of them")
	flags.IntVar(&x.Cores, "cores", x.Cores, "the cores that a validator's nodes share")
	flags.IntVar(&x.HostCores, "host-cores", x.HostCores, "the cores of the whole host, if --cores is a container's limit")
	flags.StringVar(&x.Machines, "machines", x.Machines, machinesHelp)
	flags.BoolVar(&x.VariedLeaders, "vary-leaders", x.VariedLeaders, "the seed also draws the order of leaders")
	flags.IntVar(&x.UplinkMbit, "uplink", x.UplinkMbit, "the Mbit/s that a validator's nodes share")
	flags.DurationVar(&x.MessageCost, "message-cost", x.MessageCost, "the processor time of a message at each end, beside its bytes")
	flags.IntVar(&x.Rate, "rate", x.Rate, "real transactions a second on each ledger")
	flags.IntVar(&x.Burst, "burst", x.Burst, "Quill's rate in the phase burst")
	flags.IntVar(&x.Scale, "scale", x.Scale, "how many real transactions a simulated one stands for")
	flags.BoolVar(&x.EvenEntries, "even-entries", x.EvenEntries, "users choose all nodes alike, and not with weights 1, 1/2, 1/3 and so on")
	flags.BoolVar(&x.Impatient, "impatient", x.Impatient, "users give up on a transaction that two nodes refuse")
	flags.DurationVar(&x.BlockInterval, "block-interval", x.BlockInterval, "the time between blocks")
	flags.TextVar(&x.BlockGap, "block-gap", x.BlockGap, "the `duration` between the quick blocks of each consumer, or 0 for none")
	flags.DurationVar(&x.LinkTimeout, "link-timeout", x.LinkTimeout, "how long a silent link lasts; until then its messages are held")
	flags.StringVar(&x.Placement, "placement", x.Placement, "near; far, with the largest validator in region C; or one-machine, whose --cores all share")
	flags.StringVar(&x.Regions, "regions", x.Regions, "each validator's region, as `letters` like ABCA (default the placement's)")
	flags.IntSliceVar(&x.Stakes, "stakes", x.Stakes, "each validator's weight (default the placement's)")
	flags.IntSliceVar(&x.RoundTripsMs, "round-trips", x.RoundTripsMs, "the milliseconds from A to B, from B to C and from A to C")
	flags.StringSliceVar(&x.Phases, "phases", x.Phases, "any series of "+strings.Join(schedule.PhaseNames(), ", ")+
		"; one like calm:60s has another length (default the first seven, or calm three times with --adversary)")
	flags.StringVar(&x.Adversary, "adversary", x.Adversary, "how some validators cheat: "+strings.Join(sim.AdversaryNames(), ", "))
	flags.BoolVar(&x.Judged, "judge", x.Judged, "add an ending without faults, and fail if a rule of the random exam is broken")
	flags.StringVar(&x.Cheats, "cheats", x.Cheats, "the `group` that cheats, like v1,v4; minority is 30% of the power")
}
