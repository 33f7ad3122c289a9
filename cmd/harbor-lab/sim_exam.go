package main

import (
	"fmt"
	"io"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"harbor/internal/host/console"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/sim"
)

func (l lab) simExamCommand() *cobra.Command {
	exam, traced := sim.DefaultExam(), false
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
			report, err := exam.Run(command.Context(), trace)
			if err != nil {
				return err
			}
			return l.Print(report, func(w io.Writer) { describeSimExam(w, report) })
		},
	}
	flags := command.Flags()
	flags.IntVar(&exam.Validators, "validators", exam.Validators, "how many validators stand for the 150")
	flags.IntVar(&exam.Ledgers, "ledgers", exam.Ledgers, "how many ledgers carry load; from 2 on, the provider is one of them")
	flags.IntVar(&exam.Cores, "cores", exam.Cores, "the cores that a validator's nodes share")
	flags.IntVar(&exam.UplinkMbit, "uplink", exam.UplinkMbit, "the Mbit/s that a validator's nodes share")
	flags.IntVar(&exam.Rate, "rate", exam.Rate, "real transactions a second on each ledger")
	flags.IntVar(&exam.Scale, "scale", exam.Scale, "how many real transactions a simulated one stands for")
	flags.DurationVar(&exam.BlockInterval, "block-interval", exam.BlockInterval, "the time between blocks")
	flags.DurationVar(&exam.LinkTimeout, "link-timeout", exam.LinkTimeout, "how long a silent link lasts; until then its messages are held")
	flags.StringVar(&exam.Placement, "placement", exam.Placement, "near, or far with the largest validator in region C")
	flags.StringSliceVar(&exam.Phases, "phases", nil,
		"any series of "+strings.Join(sim.PhaseNames(), ", ")+" (default all, or calm three times with --adversary)")
	flags.StringVar(&exam.Adversary, "adversary", "", "how 30% of the power cheats: "+strings.Join(sim.AdversaryNames(), ", "))
	flags.BoolVar(&traced, "trace", false, "write each phase, block and log line to standard error")
	seedFlag(command, &exam.Seed)
	return command
}

func describeSimExam(w io.Writer, r *sim.ExamReport) {
	wait := func(ms uint64) any {
		if ms == figures.Endless {
			return "never"
		}
		return ms
	}
	console.Row(w, "PHASE", "REGION", "P50 MS", "P99", "WORST P99", "ON", "LONGEST GAP", "STAMP TO FINAL", "OVER 2 S UNTIL")
	for _, phase := range r.Phases {
		for _, region := range phase.Regions {
			console.Row(w, phase.Name, region.Region, wait(region.P50Ms), wait(region.P99Ms), wait(region.WorstP99Ms),
				region.WorstLedger, region.LongestGapMs, region.FinalMs, region.SlowUntilMs)
		}
	}
	fmt.Fprintln(w)
	console.Row(w, "PHASE", "BLOCKS/S", "LATER ROUNDS", "LARGEST BLOCK", "MEDIAN CORES", "MOST CORES", "MOST MBIT/S", "SIGNATURES/TX", "RUNS/TX")
	short := func(number float64) string { return fmt.Sprintf("%.2f", number) }
	for _, p := range r.Phases {
		console.Row(w, p.Name, short(p.BlocksASecond), p.LaterRounds, p.LargestBlock,
			short(p.MedianCores), short(p.MostCores), int(p.MostMbit), short(p.SignaturesPerTx), short(p.RunsPerTx))
	}
	fmt.Fprintf(w, "\nSeed %d: every promise held; %d simulated transactions got no receipt.\n", r.Exam.Seed, r.Unanswered)
}
