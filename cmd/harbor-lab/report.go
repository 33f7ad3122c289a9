package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/lab/breakdown"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

type reportFlags struct {
	from, to offset
	timeline bool
	slowest  uint16
}

func (l lab) reportCommand() *cobra.Command {
	var f reportFlags
	command := &cobra.Command{
		Use:   "report FILE...",
		Short: "Merge a load's summaries and the hosts' records, and show where the time went",
		Example: `  harbor-lab report hosts/*/share.summary
  harbor-lab report --from 120s --to 150s --timeline hosts/*/share.summary hosts/*/host.traces hosts/*/host.usage`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return l.report(&f, paths) },
	}
	command.Flags().Var(&f.from, "from", "the window's start: a time, or a span since the load's start such as 120s")
	command.Flags().Var(&f.to, "to", "the window's end, likewise")
	command.Flags().BoolVar(&f.timeline, "timeline", false, "also show each second")
	command.Flags().Uint16Var(&f.slowest, "slowest", 10, "how many of the slowest blocks to show, from traces")
	return command
}

// sortFiles reads the traces and the machines' records. Any other file is taken for a summary.
func sortFiles(paths []string) (summaries []string, nodes []stages.Node, machines []usage.Machine, _ error) {
	for _, path := range paths {
		traced, err := stages.Load(path)
		nodes = append(nodes, traced...)
		if errors.Is(err, stages.ErrNotTraces) {
			var recorded []usage.Machine
			recorded, err = usage.Load(path)
			machines = append(machines, recorded...)
		}
		if errors.Is(err, usage.ErrNotMachines) {
			summaries = append(summaries, path)
		} else if err != nil {
			return nil, nil, nil, err
		}
	}
	return summaries, nodes, machines, nil
}

func (l lab) report(f *reportFlags, paths []string) error {
	summaries, nodes, machines, err := sortFiles(paths)
	if err != nil {
		return err
	}
	summary, err := figures.Load(summaries...)
	if err != nil {
		return err
	}
	whole := summary.Whole()
	if len(summaries) == 0 {
		whole = stages.Span(nodes)
	}
	window := figures.Window{From: f.from.at(whole.From, whole.From), To: f.to.at(whole.From, whole.To)}
	if max(window.From, whole.From) >= min(window.To, whole.To) {
		return fmt.Errorf("the window holds none of the load, which ran from %v to %v; change --from or --to", whole.From, whole.To)
	}
	var merged struct {
		*figures.Report
		Traces *stages.Report   `json:"traces,omitempty"`
		Time   *breakdown.Table `json:"time,omitempty"`
	}
	if len(summaries) > 0 {
		merged.Report = summary.Report(window, f.timeline)
		// Idle ledgers would hide the figures of the loaded ones.
		nodes = slices.DeleteFunc(nodes, func(n stages.Node) bool { return merged.Ledger(n.Ledger).Sent == 0 })
	}
	if len(nodes) > 0 {
		merged.Traces = stages.Merge(nodes, stages.Query{Window: window, Slowest: int(f.slowest)})
		held := figures.Window{From: max(window.From, whole.From), To: min(window.To, whole.To)}
		merged.Time = breakdown.Of(breakdown.Run{Window: held, Load: merged.Report, Nodes: nodes, Machines: machines})
	}
	return l.Print(merged, func(w io.Writer) {
		if merged.Report != nil {
			merged.Describe(w)
		}
		if merged.Traces != nil {
			fmt.Fprintln(w)
			merged.Time.Describe(w, whole.From)
			fmt.Fprintln(w)
			merged.Traces.Describe(w, whole.From)
		}
	})
}

// An offset is a flag that takes a moment, or a span since a start that is not known yet.
type offset struct {
	moment
	span *time.Duration
}

func (o *offset) Set(text string) error {
	if span, err := time.ParseDuration(text); err == nil {
		o.span = &span
		return nil
	}
	return o.moment.Set(text)
}

func (o *offset) at(start, unset chain.Time) chain.Time {
	switch {
	case o.span != nil:
		return start.Add(chain.DurationOf(*o.span))
	case o.IsZero():
		return unset
	default:
		return chain.TimeOf(o.Time)
	}
}
