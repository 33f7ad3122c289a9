package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harbor/internal/host/console"
	"harbor/internal/lab/sim"
)

// simReport is what the sim command prints.
type simReport struct {
	Seed uint64 `json:"seed"`
	sim.Counts
	Seconds   float64        `json:"seconds"`
	Violation *sim.Violation `json:"violation"`
}

func (l lab) simCommand() *cobra.Command {
	var (
		report          simReport
		runs, workers   int
		trace, standbys bool
	)
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run a whole network through faults on a simulated clock, network and disk",
		Long: "Each run has its own seed, counting up from --seed, and a seed always gives the same run.\n" +
			"The first broken promise ends the command. It needs no devnet.",
		Example: `  harbor-lab sim --runs 1000
  harbor-lab sim --seed 7 --trace`,
		RunE: func(command *cobra.Command, _ []string) error {
			if trace && !command.Flags().Changed("runs") {
				runs = 1
			}
			if runs < 1 || workers < 1 || trace && runs > 1 {
				return errors.New("--runs and --workers must be 1 or more, and --trace follows a single run")
			}
			// A run keeps a few megabytes and throws away hundreds.
			debug.SetGCPercent(800)
			started := time.Now()
			run, again := sim.Run, "--trace"
			if standbys {
				run, again = sim.RunStandbys, "--standbys --trace"
			}
			if trace {
				outcome := run(report.Seed, l.Err)
				report.Counts, report.Violation = outcome.Counts, outcome.Violation
			} else {
				report.Counts, report.Violation = sim.RunMany(command.Context(), run, report.Seed, runs, workers, func(done sim.Counts) {
					if done.Runs%500 == 0 {
						l.Progress("%d of %d runs", done.Runs, runs)
					}
				})
			}
			report.Seconds = time.Since(started).Round(time.Millisecond).Seconds()
			err := command.Context().Err()
			if v := report.Violation; v != nil {
				err = fmt.Errorf("%w; see it again with --seed %d %s", v, v.Seed, again)
			}
			return cmp.Or(l.Print(report, report.describe), err)
		},
	}
	command.Flags().IntVar(&runs, "runs", 100, "how many seeds to run")
	command.Flags().IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "how many to run at a time")
	command.Flags().BoolVar(&trace, "trace", false, "run one seed, and write each fault, block and log line to standard error")
	command.Flags().BoolVar(&standbys, "standbys", false, "give each honest validator a remote signer and a standby host")
	seedFlag(command, &report.Seed)
	command.AddCommand(l.simExamCommand(), l.simTableCommand())
	return command
}

func (r *simReport) describe(w io.Writer) {
	table := func(title string, counts map[string]int) {
		console.Row(w, title, "COUNT")
		for _, kind := range slices.Sorted(maps.Keys(counts)) {
			console.Row(w, kind, counts[kind])
		}
		fmt.Fprintln(w)
	}
	table("FAULT", r.FaultsByKind)
	table("REACHED", r.Reached)
	verdict := "every promise held"
	if r.Violation != nil {
		verdict = "a promise was broken"
	}
	fmt.Fprintf(w, "%d runs from seed %d in %.1f s: %d blocks, %d transactions, %d faults; %s\n",
		r.Runs, r.Seed, r.Seconds, r.Blocks, r.Transactions, r.Faults, verdict)
}
