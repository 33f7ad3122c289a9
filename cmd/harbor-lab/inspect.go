package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/record"
	"harbor/internal/lab/stages"
)

func (l lab) traceCommand() *cobra.Command {
	var out, region string
	command := &cobra.Command{
		Use:     "trace",
		Short:   "Save what this host's nodes have recorded of their newest blocks, for report",
		Example: "  harbor-lab trace --out host.traces --region europe\n  harbor-lab report *.traces",
		RunE: func(command *cobra.Command, _ []string) error {
			nodes, unheard := stages.Collect(command.Context(), l.Home, region, 0)
			if len(nodes) == 0 {
				return errors.Join(errors.New("no node gave a trace"), unheard)
			} else if unheard != nil {
				l.Progress("left out: %v", unheard)
			}
			if err := stages.Save(out, nodes); err != nil {
				return err
			}
			return l.Printf(map[string]int{"nodes": len(nodes)}, "saved the traces of %d nodes in %s", len(nodes), out)
		},
	}
	command.Flags().StringVar(&out, "out", "", "the `file` to write")
	command.Flags().StringVar(&region, "region", "", "a `name` for where this host is, by which report groups hosts")
	console.Require(command, "out")
	return command
}

func (l lab) recordCommand() *cobra.Command {
	var out, region string
	command := &cobra.Command{
		Use:   "record",
		Short: "Keep this host's traces and use of its machine until interrupted, for report",
		Long: `It writes PREFIX.traces and PREFIX.usage every few seconds, so a node that is killed loses only that much of its trace.
It also times the machine's arithmetic, its round trips to the other validators, and its clock against the first one's.`,
		Example: "  harbor-lab record --out host --region europe &\n  harbor-lab report run.summary host.traces host.usage",
		RunE: func(command *cobra.Command, _ []string) error {
			return record.Run(command.Context(), l.Home, out, region)
		},
	}
	command.Flags().StringVar(&out, "out", "", "the `prefix` of the two files")
	command.Flags().StringVar(&region, "region", "", "a `name` for where this host is, by which report groups hosts")
	console.Require(command, "out")
	return command
}

func (l lab) profileCommand() *cobra.Command {
	var out string
	var validators, ledgers []string
	var duration time.Duration
	command := &cobra.Command{
		Use:     "profile cpu|heap|allocs|goroutine",
		Short:   "Save a profile of each of this host's nodes, for go tool pprof",
		Example: "  harbor-lab profile cpu --validator v0 --ledger quill --out profiles\n  go tool pprof -top profiles/v0.quill.cpu.pprof",
		Args:    console.Arguments("KIND"),
		RunE: func(command *cobra.Command, kind []string) error {
			controls, err := devnet.Controls(l.Home, validators)
			if err != nil {
				return err
			}
			var paths []string
			var group errgroup.Group
			for _, control := range controls {
				nodes, err := control.Nodes(command.Context())
				if err != nil {
					return err
				}
				for _, node := range nodes {
					if !provider.IsChosen(ledgers, node.Ledger, node.LedgerID) {
						continue
					}
					path := filepath.Join(out, fmt.Sprintf("%s.%s.%s.pprof", node.Validator, node.Ledger, kind[0]))
					paths = append(paths, path)
					group.Go(func() error {
						data, err := control.Profile(command.Context(), node.Ledger, kind[0], duration)
						if err != nil {
							return err
						}
						return errors.Join(os.MkdirAll(out, 0o755), os.WriteFile(path, data, 0o644))
					})
				}
			}
			if err := group.Wait(); err != nil {
				return err
			}
			if len(paths) == 0 {
				return fmt.Errorf("no node of %.80s runs on this host", strings.Join(ledgers, " or "))
			}
			return l.Printf(map[string][]string{"profiles": paths}, "saved %d profiles in %s", len(paths), out)
		},
	}
	command.Flags().StringVar(&out, "out", ".", "the `folder` to write to")
	command.Flags().StringSliceVar(&validators, "validator", nil, "the validators to profile, by `name` (default all on this host)")
	command.Flags().StringSliceVar(&ledgers, "ledger", nil, "the ledgers to profile, by `name` or id (default all)")
	command.Flags().DurationVar(&duration, "duration", 10*time.Second, "how long a profile of the processor takes")
	return command
}
