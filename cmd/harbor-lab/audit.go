package main

import (
	"fmt"
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"

	"harbor/internal/host/console"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/history"
)

// auditGCPercent spares collections, at which each block in memory is gone through.
const auditGCPercent = 200

func (l lab) auditCommand() *cobra.Command {
	var options audit.Options
	var histories, entries []string
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Check the promises from the nodes' public API and a load's history",
		Example: "  harbor-lab audit --history run.history",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			debug.SetGCPercent(auditGCPercent)
			if options.History, err = history.Load(histories...); err != nil {
				return err
			}
			net, err := l.network(entries)
			if err != nil {
				return err
			}
			defer net.Close()
			report, err := audit.Run(command.Context(), net, options)
			if err != nil {
				return err
			}
			return l.Print(report, func(w io.Writer) { describeAudit(w, report) })
		},
	}
	command.Flags().StringArrayVar(&histories, "history", nil, "a `file` that load wrote; may be repeated")
	command.Flags().StringSliceVar(&options.Ledgers, "ledger", nil, "the consumers to check besides the provider, by `name` (default all)")
	entryFlag(command, &entries)
	return command
}

func describeAudit(w io.Writer, report *audit.Report) {
	console.Row(w, "ledger", "height", "nodes heard", "unreachable", "whole state compared")
	for _, ledger := range report.Ledgers {
		console.Row(w, ledger.Name, ledger.Height, ledger.Nodes, ledger.Unreachable, ledger.StateCompared)
	}
	fmt.Fprintln(w)
	for _, count := range report.Counts {
		console.Row(w, count.Invariant, console.Amount(count.Checked)+" "+count.Unit)
	}
	for _, escape := range report.Escapes {
		fmt.Fprintf(w, "\nAn offence of %s goes unpunished: block %d of %s saved evidence, and no relay brought it in time.\n", escape.Validator, escape.Height, escape.Ledger)
	}
	fmt.Fprintf(w, "\nNo violation in %s blocks.\n", console.Amount(report.Blocks))
}
