package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"harbor/internal/lab/load"
	"harbor/internal/lab/readers"
)

func (l lab) readCommand() *cobra.Command {
	f := loadFlags{Config: load.DefaultConfig()}
	command := &cobra.Command{
		Use:     "read",
		Short:   "Ask every node for balances and statuses, as a service's users would",
		Example: "  harbor-lab read --rate 40000 --duration 60s --ledger quill",
		RunE:    func(command *cobra.Command, _ []string) error { return l.read(command.Context(), &f) },
	}
	flags := command.Flags()
	flags.Float64Var(&f.rate, "rate", 2000, "reads a second on each ledger")
	flags.DurationVar(&f.Duration, "duration", f.Duration, "how long to read for")
	flags.StringSliceVar(&f.ledgers, "ledger", nil, "the ledgers to read, by `name` (default all)")
	entryFlag(command, &f.entries)
	return command
}

func (l lab) read(ctx context.Context, f *loadFlags) error {
	net, err := l.network(f.entries)
	if err != nil {
		return err
	}
	defer net.Close()
	if err := l.aim(ctx, &f.Config, func() error { return f.Aim(ctx, net, f.ledgers, f.rate) }); err != nil {
		return err
	}
	if err := f.Check(); err != nil {
		return err
	}
	reports := make([]readers.Report, len(f.Targets))
	var running sync.WaitGroup
	for i, target := range f.Targets {
		running.Go(func() { reports[i] = readers.Run(ctx, target, f.Duration) })
	}
	running.Wait()
	return cmp.Or(ctx.Err(), l.Print(map[string]any{"ledgers": reports}, func(w io.Writer) {
		for _, r := range reports {
			fmt.Fprintf(w, "%s: %d reads a second answered and %d failed, p50 %d ms, p99 %d ms\n", r.Ledger, r.Answered, r.Failed, r.P50Ms, r.P99Ms)
			for _, cause := range slices.Sorted(maps.Keys(r.Failures)) {
				fmt.Fprintf(w, "  %s: %d a second\n", cause, r.Failures[cause])
			}
			fmt.Fprintf(w, "  through the client: %d reads answered and %d failed, p99 %d ms, longest %d ms\n",
				r.Users.Answered, r.Users.Failed, r.Users.P99Ms, r.Users.MaxMs)
		}
	}))
}
