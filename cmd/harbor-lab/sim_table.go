package main

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbor/internal/host/console"
	"harbor/internal/lab/sim"
)

func (l lab) simTableCommand() *cobra.Command {
	table, workers := sim.Table{}, 0
	command := &cobra.Command{
		Use:   "table",
		Short: "Play the hard cases in the simulator: full machines, faults under load and hostile minorities",
		Long: `It first finds the capacity: the rate that would fill the median validator's cores, by two light loads. Each case
then offers a part of that, on several seeds, each with its own order of leaders.

  P99 MS, WORST   the worst ledger's p99 in the worst region, for the median seed and the worst; in an overload, of what was accepted
  LONGEST GAP     the longest without a block, on any seed
  BOUND           what the p99 should keep, or else the gap
  SAVED, REFUSED  as parts of the capacity; these and the later columns are means of the seeds`,
		Example: `  harbor-lab sim table --ledgers 13
  harbor-lab sim table --validators 150 --cores 0.25 --cases 85%,300%`,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := table.Play(command.Context(), max(workers, 1))
			if err != nil {
				return err
			}
			return l.Print(report, func(w io.Writer) { describeTable(w, report) })
		},
	}
	flags := command.Flags()
	flags.IntVar(&table.Validators, "validators", 15, "how many validators run; 15 or more stand for 150, and fewer for themselves")
	flags.IntVar(&table.Ledgers, "ledgers", 1, "how many ledgers share the load")
	flags.Float64Var(&table.Cores, "cores", 1, "the cores that a validator's nodes share, which may be a fraction")
	flags.StringVar(&table.Machines, "machines", sim.OwnMachines, machinesHelp)
	flags.IntVar(&table.Seeds, "seeds", 3, "how many seeds each case gets, counting up from --seed")
	flags.StringSliceVar(&table.Cases, "cases", nil, "some of "+strings.Join(sim.CaseNames(), ", ")+" (default all)")
	flags.IntVar(&workers, "workers", min(runtime.GOMAXPROCS(0), 4), "how many to play at a time; each may take gigabytes")
	seedFlag(command, &table.Seed)
	return command
}

const machinesHelp = "own; or rented, whose hosts steal time, and on which messages and leading cost more"

func describeTable(w io.Writer, r *sim.TableReport) {
	console.Row(w, "CASE", "P99 MS", "WORST", "LONGEST GAP", "BOUND", "SAVED", "REFUSED", "BLOCKS/S", "LATER ROUNDS", "MEDIAN CORES", "MOST CORES")
	for _, row := range r.Rows {
		mean := func(format string, of func(sim.PhaseReport) float64) string {
			var sum float64
			for _, phase := range row.Phases {
				sum += of(phase)
			}
			return fmt.Sprintf(format, sum/float64(len(row.Phases)))
		}
		waits, percent := slices.Sorted(slices.Values(row.P99Ms)), 100/float64(r.Capacity)
		console.Row(w, row.Case, wait(waits[len(waits)/2]), wait(slices.Max(waits)), slices.Max(row.GapMs), wait(max(row.P99BoundMs, row.GapBoundMs)),
			mean("%.0f%%", func(p sim.PhaseReport) float64 { return float64(p.Saved) * percent }),
			mean("%.0f%%", func(p sim.PhaseReport) float64 { return float64(p.Refused) * percent }),
			mean("%.2f", func(p sim.PhaseReport) float64 { return p.BlocksASecond }),
			mean("%.1f", func(p sim.PhaseReport) float64 { return float64(p.LaterRounds) }),
			mean("%.2f", func(p sim.PhaseReport) float64 { return p.MedianCores }),
			mean("%.2f", func(p sim.PhaseReport) float64 { return p.MostCores }))
	}
	fmt.Fprintf(w, "\nThe capacity is %d transactions a second. Seeds from %d: every promise held.\n", r.Capacity, r.Table.Seed)
}
