package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

func (l lab) faultCommand() *cobra.Command {
	group := console.Group("fault", "Break a devnet, or mend it",
		l.faultVerb("kill", "Kill nodes, and keep them down until restart", "--validator v2", (*fault.Devnet).Kill),
		l.faultVerb("restart", "Start nodes afresh, killing those that run", "--validator v2", (*fault.Devnet).Restart),
		l.faultVerb("pause", "Freeze nodes", "--validator v2 --ledger quill", (*fault.Devnet).Pause),
		l.faultVerb("resume", "Let frozen nodes go on", "--validator v2", (*fault.Devnet).Resume),
		l.diskVerb("wipe", "Kill nodes and leave only their keys and configuration", "--validator v2 --ledger quill", (*fault.Devnet).Wipe),
		l.rollbackCommand(), l.partitionCommand(),
		l.faultVerb("heal", "End a partition", "", (*fault.Devnet).Heal),
		l.faultVerb("relay-stop", "Cut the path of packets and evidence, both ways", "--ledger tessel", (*fault.Devnet).StopRelays),
		l.faultVerb("relay-start", "Bring the relays back", "--ledger tessel", (*fault.Devnet).StartRelays),
		l.doubleSignCommand(), l.farSignerCommand(),
	)
	var at moment
	group.PersistentFlags().Var(&at, "at", "wait for this time, so that many hosts act together (default now)")
	for _, verb := range group.Commands() {
		verb.PreRunE = func(command *cobra.Command, _ []string) error { return at.await(command.Context()) }
	}
	return group
}

func (l lab) faultVerb(name, short, example string, action fault.Action) *cobra.Command {
	var selection fault.Selection
	command := &cobra.Command{
		Use: name, Short: short, Example: strings.TrimRight("  harbor-lab fault "+name+" "+example, " "),
		RunE: func(command *cobra.Command, _ []string) error {
			return l.inject(command, func(d *fault.Devnet) ([]supervisor.Node, error) { return action(d, command.Context(), selection) })
		},
	}
	command.Flags().StringSliceVar(&selection.Validators, "validator", nil, "the validators to hit, by `name` (default all)")
	ledgersFlag(command, &selection.Ledgers)
	return command
}

func ledgersFlag(command *cobra.Command, ledgers *[]string) {
	command.Flags().StringSliceVar(ledgers, "ledger", nil, "the ledgers to hit, by `name` (default all)")
}

// inject runs a fault and says which nodes it hit.
func (l lab) inject(command *cobra.Command, do func(*fault.Devnet) ([]supervisor.Node, error)) error {
	d, err := fault.Open(l.Home)
	if err != nil {
		return err
	}
	nodes, err := do(d)
	if err != nil {
		return err
	}
	type hit struct {
		Validator string `json:"validator"`
		Ledger    string `json:"ledger"`
	}
	result := struct {
		Fault string    `json:"fault"`
		Time  time.Time `json:"time"`
		Nodes []hit     `json:"nodes"`
	}{command.Name(), time.Now().UTC(), make([]hit, len(nodes))}
	for i, node := range nodes {
		result.Nodes[i] = hit{node.Validator, node.Ledger}
	}
	return l.Printf(result, "%s: done (nodes: %d)", command.Name(), len(nodes))
}

func (l lab) diskVerb(name, short, example string, action fault.Action) *cobra.Command {
	var dataOnly bool
	command := l.faultVerb(name, short, example, func(d *fault.Devnet, ctx context.Context, s fault.Selection) ([]supervisor.Node, error) {
		if dataOnly {
			d = d.SparingSigners()
		}
		return action(d, ctx, s)
	})
	command.Flags().BoolVar(&dataOnly, "data-only", false, "leave the signers' records as they are")
	return command
}

func (l lab) rollbackCommand() *cobra.Command {
	var age time.Duration
	command := l.diskVerb("rollback", "Kill nodes and put back an earlier copy of their disks", "--validator v2 --age 5s",
		func(d *fault.Devnet, ctx context.Context, s fault.Selection) ([]supervisor.Node, error) {
			return d.Rollback(ctx, s, age)
		})
	command.Flags().DurationVar(&age, "age", 3*time.Second, "how long the nodes run on after the copy is made")
	return command
}

func (l lab) partitionCommand() *cobra.Command {
	var ledgers []string
	command := &cobra.Command{
		Use:     "partition SIDE SIDE...",
		Short:   "Keep validators on different sides from reaching each other",
		Example: "  harbor-lab fault partition v0,v1 v2,v3",
		Args: func(_ *cobra.Command, sides []string) error {
			if len(sides) < 2 {
				return errors.New("a partition needs two sides or more, as in v0,v1 v2,v3")
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			var sides [][]string
			for _, side := range arguments {
				sides = append(sides, strings.Split(side, ","))
			}
			return l.inject(command, func(d *fault.Devnet) ([]supervisor.Node, error) {
				return d.Partition(command.Context(), sides, ledgers)
			})
		},
	}
	ledgersFlag(command, &ledgers)
	return command
}

func (l lab) farSignerCommand() *cobra.Command {
	var roundTrip time.Duration
	command := &cobra.Command{
		Use:     "far-signer HOST",
		Short:   "Restart a host's nodes with a delay to their remote signer, and carry their calls until interrupted",
		Example: "  harbor-lab fault far-signer v0 --round-trip 2ms",
		Args:    console.Arguments("HOST"),
		RunE: func(command *cobra.Command, args []string) error {
			d, err := fault.Open(l.Home)
			if err != nil {
				return err
			}
			if _, err := d.LayWire(command.Context(), args[0], roundTrip); err != nil {
				return err
			}
			l.Progress("The signer of %s is %v away. After interrupting this, run `harbor validator restart %[1]s`", args[0], roundTrip)
			<-command.Context().Done()
			return nil
		},
	}
	command.Flags().DurationVar(&roundTrip, "round-trip", 2*time.Millisecond, "the delay, there and back")
	return command
}

func (l lab) doubleSignCommand() *cobra.Command {
	var validator, out string
	var names []string
	command := &cobra.Command{
		Use:     "double-sign",
		Short:   "Send a validator's peers two conflicting votes under its key",
		Example: "  harbor-lab fault double-sign --validator v2 --ledger quill --out evidence.json",
		RunE: func(command *cobra.Command, _ []string) error {
			if out != "" && len(names) != 1 {
				return errors.New("--out holds one piece of evidence; name one --ledger")
			}
			if out != "" {
				if err := home.CheckOutput(out, "evidence", func(old *chain.Evidence) bool { return old.First.Signature != chain.Signature{} }); err != nil {
					return err
				}
			}
			var offences []*fault.Offence
			err := l.onLedgers(command.Context(), func(_ *netview.Network, ledgers []netview.Ledger) (err error) {
				offences, err = l.doubleSign(command.Context(), validator, names, ledgers)
				return err
			})
			if err != nil {
				return err
			}
			first, places := offences[0], make([]string, len(offences))
			if out != "" {
				if err := home.WriteJSON(out, first.Evidence); err != nil {
					return fmt.Errorf("the votes were sent, but the evidence cannot be written: %w", err)
				}
			}
			for i, offence := range offences {
				places[i] = fmt.Sprintf("%s at height %d, before %d peers", offence.Ledger, offence.Height, offence.Peers)
			}
			return l.Printf(struct {
				*fault.Offence
				All []*fault.Offence `json:"offences"`
			}{first, offences}, "%s double-signed on %s", validator, strings.Join(places, "; "))
		},
	}
	command.Flags().StringVar(&validator, "validator", "", "whose key signs, by `name`")
	command.Flags().StringSliceVar(&names, "ledger", nil, "the ledgers to sign on, by `name` (default all)")
	command.Flags().StringVar(&out, "out", "", "write the evidence to this `file`, for harbor evidence submit")
	console.Require(command, "validator")
	return command
}

func (l lab) doubleSign(ctx context.Context, validator string, names []string, ledgers []netview.Ledger) ([]*fault.Offence, error) {
	d, err := fault.Open(l.Home)
	if err == nil && len(names) > 0 {
		ledgers, err = netview.Choose(ledgers, names)
	}
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		ledgers = slices.DeleteFunc(ledgers, func(l netview.Ledger) bool { return l.Record.State == provider.StateRetired })
	}
	offences := make([]*fault.Offence, len(ledgers))
	var group errgroup.Group
	for i, ledger := range ledgers {
		group.Go(func() (err error) {
			offences[i], err = d.DoubleSign(ctx, validator, ledger)
			return err
		})
	}
	return offences, group.Wait()
}
