package main

import (
	"fmt"
	"io"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harbor/internal/host/console"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/schedule"
	"harbor/internal/lab/sim"
)

func (l lab) simExamCommand() *cobra.Command {
	exam, file, traced := sim.DefaultExam(), "", false
	command := &cobra.Command{
		Use:   "exam",
		Short: "Play the wide exam in the simulator, charging for processor time and bandwidth",
		Long: "Validators in three regions carry a steady load while some of them are cut off or frozen, and return.\n" +
			"A small network pays what one of 150 validators would. The same flags and seed give the same figures.",
		Example: `  harbor-lab sim exam
  harbor-lab sim exam --ledgers 13 --cores 3 --phases region-cut,region-return
  harbor-lab sim exam --adversary late-leader`,
		RunE: func(command *cobra.Command, _ []string) error {
			// With 13 ledgers the nodes hold gigabytes, and the collector has other cores to itself.
			debug.SetGCPercent(40)
			var trace io.Writer
			if traced {
				trace = l.Err
			}
			if file != "" {
				var err error
				if exam.Schedule, err = schedule.Load(file); err != nil {
					return err
				}
			}
			report, err := exam.Run(command.Context(), trace)
			if err != nil {
				return err
			}
			return l.Print(report, func(w io.Writer) { describeSimExam(w, report) })
		},
	}
	flags := command.Flags()
	bindSimExam(flags, &exam)
	flags.StringVar(&file, "schedule", "", "a `file` of phases and faults to play in place of --phases")
	flags.BoolVar(&traced, "trace", false, "write each phase, block and log line to standard error")
	seedFlag(command, &exam.Seed)
	command.MarkFlagsMutuallyExclusive("phases", "schedule")
	return command
}

// bindSimExam makes the flags that describe an exam's network and load.
func bindSimExam(flags *pflag.FlagSet, x *sim.Exam) {
	flags.IntVar(&x.Validators, "validators", x.Validators, "how many validators run; 15 or more stand for 150, and fewer for themselves")
	flags.IntVar(&x.Ledgers, "ledgers", x.Ledgers, "how many ledgers carry load; from 2 on, the provider is one of them")
	flags.IntVar(&x.Cores, "cores", x.Cores, "the cores that a validator's nodes share")
	flags.IntVar(&x.HostCores, "host-cores", x.HostCores, "the cores of the whole host, if --cores is a container's limit")
	flags.IntVar(&x.UplinkMbit, "uplink", x.UplinkMbit, "the Mbit/s that a validator's nodes share")
	flags.DurationVar(&x.MessageCost, "message-cost", x.MessageCost, "the processor time of a message at each end, beside its bytes")
	flags.IntVar(&x.Rate, "rate", x.Rate, "real transactions a second on each ledger")
	flags.IntVar(&x.Burst, "burst", x.Burst, "Quill's rate in the phase burst")
	flags.IntVar(&x.Scale, "scale", x.Scale, "how many real transactions a simulated one stands for")
	flags.BoolVar(&x.EvenEntries, "even-entries", x.EvenEntries, "users choose all nodes alike, and not with weights 1, 1/2, 1/3 and so on")
	flags.BoolVar(&x.Impatient, "impatient", x.Impatient, "users give up on a transaction that two nodes refuse")
	flags.DurationVar(&x.BlockInterval, "block-interval", x.BlockInterval, "the time between blocks")
	flags.DurationVar(&x.LinkTimeout, "link-timeout", x.LinkTimeout, "how long a silent link lasts; until then its messages are held")
	flags.StringVar(&x.Placement, "placement", x.Placement, "near; far, with the largest validator in region C; or one-machine, whose --cores all share")
	flags.StringVar(&x.Regions, "regions", x.Regions, "each validator's region, as `letters` like ABCA (default the placement's)")
	flags.IntSliceVar(&x.Stakes, "stakes", x.Stakes, "each validator's weight (default the placement's)")
	flags.IntSliceVar(&x.RoundTripsMs, "round-trips", x.RoundTripsMs, "the milliseconds from A to B, from B to C and from A to C")
	flags.StringSliceVar(&x.Phases, "phases", x.Phases, "any series of "+strings.Join(schedule.PhaseNames(), ", ")+
		"; one like calm:60s has another length (default the first seven, or calm three times with --adversary)")
	flags.StringVar(&x.Adversary, "adversary", x.Adversary, "how some validators cheat: "+strings.Join(sim.AdversaryNames(), ", "))
	flags.StringVar(&x.Cheats, "cheats", x.Cheats, "the `group` that cheats, like v1,v4; minority is 30% of the power")
}

func describeSimExam(w io.Writer, r *sim.ExamReport) {
	wait := func(ms uint64) any {
		switch ms {
		case 0:
			return "-"
		case figures.Endless:
			return "never"
		default:
			return ms
		}
	}
	console.Row(w, "PHASE", "REGION", "P50 MS", "P99", "WORST P99", "ON", "WORST SECOND", "OTHER LEDGERS", "LONGEST GAP", "STAMP TO FINAL", "OVER 2 S UNTIL")
	for _, phase := range r.Phases {
		for _, region := range phase.Regions {
			console.Row(w, phase.Name, region.Region, wait(region.P50Ms), wait(region.P99Ms), wait(region.WorstP99Ms),
				region.WorstLedger, wait(region.WorstSecondMs), wait(region.OthersP99Ms), region.LongestGapMs, region.FinalMs, region.SlowUntilMs)
		}
	}
	fmt.Fprintln(w)
	console.Row(w, "PHASE", "OFFERED/S", "SAVED/S", "REFUSED/S", "REFUSED P99", "BLOCKS/S", "LATER ROUNDS", "LARGEST BLOCK", "MEDIAN CORES", "MOST CORES", "MOST MBIT/S", "SIGNATURES/TX", "RUNS/TX")
	short := func(number float64) string { return fmt.Sprintf("%.2f", number) }
	for _, p := range r.Phases {
		console.Row(w, p.Name, p.Offered, p.Saved, p.Refused, wait(p.RefusedP99Ms), short(p.BlocksASecond), p.LaterRounds, p.LargestBlock,
			short(p.MedianCores), short(p.MostCores), int(p.MostMbit), short(p.SignaturesPerTx), short(p.RunsPerTx))
	}
	fmt.Fprintf(w, "\nSeed %d: every promise held; %d simulated transactions got no receipt.\n", r.Exam.Seed, r.Unanswered)
}
