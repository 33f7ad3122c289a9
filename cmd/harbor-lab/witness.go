package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/internal/host/console"
	"harbor/internal/lab/witness"
)

func (l lab) witnessCommand() *cobra.Command {
	o := witness.Options{Progress: l.Progress}
	command := &cobra.Command{
		Use:   "witness",
		Short: "Break a devnet of its own, and check every promise as plain HTTP clients saw it",
		Long: "The witness is a second opinion: it shares no code with the audit, the Go client or any ledger's rules.\n" +
			"It deals every kind of fault once, which takes about five minutes, and keeps its record.",
		Example: `  harbor-lab witness --seed 7
  harbor-lab witness --short`,
		RunE: func(command *cobra.Command, _ []string) error {
			own, err := os.Executable()
			if err != nil {
				return err
			}
			o.Programs = cmp.Or(o.Programs, filepath.Dir(own))
			return l.judge(witness.Break(command.Context(), o))
		},
	}
	recordingFlags(command, &o)
	flags := command.Flags()
	flags.DurationVar(&o.Duration, "duration", 0, "go on dealing faults for this long (default until each has come once)")
	flags.BoolVar(&o.Short, "short", false, "deal five kinds of fault, in under two minutes")
	flags.IntVar(&o.Validators, "validators", 5, "the devnet's validators, besides one on standby")
	flags.IntVar(&o.Rate, "rate", 200, "the background load on each ledger, in transactions a second")
	console.BlockGapFlag(command, &o.BlockGap, "each consumer")
	flags.StringVar(&o.Programs, "bin", "", "the `folder` with harbor and harbor-lab (default that of this program)")
	command.AddCommand(l.witnessWatchCommand(), &cobra.Command{
		Use:     "check FILE",
		Short:   "Check a record again",
		Example: "  harbor-lab witness check record.jsonl.gz",
		Args:    console.Arguments("FILE"),
		RunE:    func(_ *cobra.Command, arguments []string) error { return l.judge(arguments[0], nil) },
	})
	return command
}

func (l lab) witnessWatchCommand() *cobra.Command {
	o := witness.Options{Progress: l.Progress}
	command := &cobra.Command{
		Use:     "watch",
		Short:   "Record and check the home's network while someone else breaks it",
		Example: "  harbor-lab witness watch --home net --consumers quill,tessel --duration 240s",
		RunE: func(command *cobra.Command, _ []string) error {
			o.Home = string(l.Home)
			return l.judge(witness.Watch(command.Context(), o))
		},
	}
	recordingFlags(command, &o)
	flags := command.Flags()
	flags.DurationVar(&o.Duration, "duration", 5*time.Minute, "how long the clients run")
	flags.BoolVar(&o.MayLoseData, "wipes", false, "disks will be wiped, replaced or rolled back")
	flags.StringSliceVar(&o.Guilty, "guilty", nil, "the validators that will be made to double-sign, by `name`")
	return command
}

func recordingFlags(command *cobra.Command, o *witness.Options) {
	flags := command.Flags()
	flags.StringVar(&o.Folder, "out", "", "the `folder` for the record, and for a devnet (default a new temporary one)")
	flags.Uint64Var(&o.Seed, "seed", 1, "fixes the faults and the clients' choices, but not the timing")
	flags.IntVar(&o.Clients, "clients", 8, "payers on each ledger, and as many readers")
	flags.DurationVar(&o.Pause, "pause", 100*time.Millisecond, "a reader's mean rest between calls")
	flags.IntVar(&o.Copies, "copies", 8, "how many nodes of each ledger hand over all their results in the end")
	flags.StringSliceVar(&o.Consumers, "consumers", nil, "use only these consumers, by `name` (default all)")
	flags.StringVar(&o.Funder, "funder", "alice", "the key in the home that funds the clients")
}

// judge prints the witness's verdict on a record, unless making the record failed.
func (l lab) judge(path string, err error) error {
	if err != nil {
		return err
	}
	var description strings.Builder
	failed, err := witness.Check(path, &description)
	if err != nil {
		return fmt.Errorf("reading the record %s: %w", path, err)
	}
	if failed > 0 {
		err = fmt.Errorf("%d checks failed on %s", failed, path)
	}
	verdict := struct {
		Record       string `json:"record"`
		FailedChecks int    `json:"failed_checks"`
		Description  string `json:"description"`
	}{path, failed, description.String()}
	return cmp.Or(l.Print(verdict, func(w io.Writer) { fmt.Fprint(w, verdict.Description) }), err)
}
