package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"harbor/internal/host/console"
	"harbor/internal/lab/scenario"
)

func (l lab) scenarioCommand() *cobra.Command {
	var options scenario.Options
	long := "Each scenario starts a devnet of its own in a new folder under the home, and keeps its data there.\n"
	for _, s := range scenario.All {
		long += fmt.Sprintf("\n  %-16s%s", s.Name, s.Summary)
		if len(s.Steps) > 0 {
			long += fmt.Sprintf("\n  %16ssteps: %s", "", strings.Join(s.Steps, ", "))
		}
		if s.Life != nil {
			long += fmt.Sprintf("\n  %16swith --life: %s", "", strings.Join(s.Life.Steps, ", "))
		}
	}
	command := &cobra.Command{
		Use:   "scenario NAME",
		Short: "Start a devnet, run load and faults on it, and audit it",
		Long:  long,
		Example: `  harbor-lab scenario evidence-flood
  harbor-lab scenario chaos --seed 7 --duration 60s
  harbor-lab scenario chaos --life --module auction.wasm --old-program ../harbor-0.4.0/bin/harbor`,
		Args: console.Arguments("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !options.Life && options.Module+options.OldProgram != "" {
				return errors.New("--module and --old-program need --life")
			}
			var err error
			if options.Program, err = harborProgram(options.Program); err != nil {
				return err
			}
			options.Folder, options.Progress = l.Home.Path("scenarios"), l.Progress
			result, err := scenario.Run(command.Context(), arguments[0], options)
			if result == nil {
				return err
			}
			return cmp.Or(l.Print(result, func(w io.Writer) { describeScenario(w, result) }), err)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Validators, "validators", 0, "how many validators (default the scenario's own)")
	flags.IntVar(&options.Consumers, "consumers", 0, "how many consumers (default the scenario's own)")
	flags.Float64Var(&options.Rate, "rate", 0, "honest transactions a second on each ledger (default 200, or 2000 in hostile)")
	flags.DurationVar(&options.Duration, "duration", 0, "how long the trouble lasts (default the scenario's own)")
	flags.IntVar(&options.Size, "size", 0, "how many stake changes, withdrawals, copies of evidence or random faults (default the scenario's own)")
	flags.StringSliceVar(&options.Only, "only", nil, "play only this `step` of a scenario that has steps; may be repeated")
	flags.BoolVar(&options.IgnorePace, "ignore-pace", false, "report missed bounds on speed without failing, as on a busy machine")
	flags.BoolVar(&options.Discard, "discard", false, "delete the devnet's data if the scenario passes")
	flags.StringVar(&options.Program, "program", "", "the `path` of harbor (default beside this program)")
	flags.BoolVar(&options.Life, "life", false, "in chaos, also draw the network's features and its operators' acts")
	flags.StringVar(&options.Module, "module", "", "with --life, the `file` of a module that takes payments, to launch")
	flags.StringVar(&options.OldProgram, "old-program", "", "with --life, the `path` of the last release's harbor, to start on and upgrade from")
	seedFlag(command, &options.Seed)
	return command
}

func describeScenario(w io.Writer, result *scenario.Result) {
	if result.Load != nil {
		result.Load.Describe(w)
		fmt.Fprintln(w)
	}
	if result.Audit != nil {
		describeAudit(w, result.Audit)
		fmt.Fprintln(w)
	}
	for _, finding := range result.Findings {
		console.Row(w, strings.ToUpper(finding.Verdict), finding.Text)
	}
	fmt.Fprintf(w, "\n%s with seed %d: %d blocks, %d faults\n", result.Scenario, result.Seed, result.Blocks, result.Faults)
	if result.Home != "" {
		fmt.Fprintf(w, "Its data is in %s\n", result.Home)
	}
}
