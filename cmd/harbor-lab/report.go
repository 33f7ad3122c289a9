package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/stages"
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
		Short: "Merge a load's summaries and the nodes' traces, and show them over a window",
		Example: `  harbor-lab report hosts/*/share.summary
  harbor-lab report --from 120s --to 150s --timeline hosts/*/share.summary hosts/*/host.traces`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return l.report(&f, paths) },
	}
	command.Flags().Var(&f.from, "from", "the window's start: a time, or a span since the load's start such as 120s")
	command.Flags().Var(&f.to, "to", "the window's end, likewise")
	command.Flags().BoolVar(&f.timeline, "timeline", false, "also show each second")
	command.Flags().Uint16Var(&f.slowest, "slowest", 10, "how many of the slowest blocks to show, from traces")
	return command
}

func (l lab) report(f *reportFlags, paths []string) error {
	var summaries []string
	var nodes []stages.Node
	for _, path := range paths {
		traced, err := stages.Load(path)
		if errors.Is(err, stages.ErrNotTraces) {
			summaries = append(summaries, path)
		} else if err != nil {
			return err
		}
		nodes = append(nodes, traced...)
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
		Traces *stages.Report `json:"traces,omitempty"`
	}
	if len(summaries) > 0 {
		merged.Report = summary.Report(window, f.timeline)
	}
	if len(nodes) > 0 {
		merged.Traces = stages.Merge(nodes, stages.Query{Window: window, Slowest: int(f.slowest)})
	}
	return l.Print(merged, func(w io.Writer) {
		if merged.Report != nil {
			merged.Describe(w)
		}
		if merged.Traces != nil {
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
