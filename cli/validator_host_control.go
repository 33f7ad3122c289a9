package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/supervisor"
)

// An operatorOrder is one of a supervisor's controls, for some ledgers or for all.
type operatorOrder func(control supervisor.Control, ctx context.Context, ledgers ...string) error

func (p *program) validatorControlCommands() []*cobra.Command {
	var peers []string
	block := p.controlCommand("block", "Refuse some peers, in place of those refused before; with none, refuse nobody", "--peer south",
		func(control supervisor.Control, ctx context.Context, ledgers ...string) error {
			keys, err := p.signingKeysOf(ctx, peers)
			if err != nil {
				return err
			}
			return control.Block(ctx, keys, ledgers...)
		})
	block.Flags().StringArrayVar(&peers, "peer", nil, "a validator's `name`, or a signing key (repeatable)")
	return []*cobra.Command{
		p.validatorStatusCommand(),
		p.restartCommand(),
		p.controlCommand("hold", "End nodes at once and keep them down", "--ledger quill", supervisor.Control.Hold),
		p.controlCommand("release", "Start nodes that are held", "--ledger quill", supervisor.Control.Release),
		p.controlCommand("pause-relay", "Stop this validator's relay", "--ledger quill", supervisor.Control.PauseRelay),
		p.controlCommand("resume-relay", "Start this validator's relay again", "", supervisor.Control.ResumeRelay),
		block,
		p.movedCommand("validator", p.validatorsRecords),
		p.abandonCommand("validator", p.validatorsRecords),
		p.useSignerCommand(),
		p.resumeNetworkCommand(),
	}
}

// controlCommand gives an order, and then shows the validator's status.
func (p *program) controlCommand(verb, short, exampleFlags string, order operatorOrder) *cobra.Command {
	var ledgers []string
	command := &cobra.Command{
		Use:     verb + " [NAME]",
		Short:   short,
		Example: "  " + strings.TrimSpace("harbor validator "+verb+" "+exampleFlags),
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			h, err := p.host(optional(args))
			if err == nil {
				err = order(h.control(), command.Context(), ledgers...)
			}
			if err != nil {
				return err
			}
			status, err := h.control().Status(command.Context())
			if err != nil {
				return err
			}
			return p.Print(status, func(w io.Writer) { describeSupervisor(w, status) })
		},
	}
	command.Flags().StringArrayVar(&ledgers, "ledger", nil, "a ledger's `name` or id (repeatable; default all)")
	return command
}

func (p *program) validatorStatusCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "status [NAME]",
		Short: "Show how this validator's nodes are doing, and which may stop",
		Long: `Show how this validator's nodes are doing, and which may stop. It also fails if a node has a problem,
such as the wrong signing key, or if the validator is jailed or banned. A count of missed blocks
such as ~120 is an estimate, for a node that is down, behind or cut off.

--wait waits out only the problems that may pass by themselves: incompatible peers, a node that is
down, a wait for other validators after a reboot, and a provider that cannot be read. It judges the
nodes alone, so a jailed validator can use it before "harbor validator unjail".`,
		Example: `  harbor validator status
  harbor validator status --wait 10m`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			h, err := p.host(optional(args))
			if err != nil {
				return err
			}
			status, err := h.await(command.Context(), wait, "at work", func(status *supervisor.Status) bool {
				return wait == 0 || status.NeedsOperator() || status.Ready && status.Problem() == nil
			})
			if err != nil {
				return err
			}
			problem := status.Problem()
			if wait == 0 {
				problem = cmp.Or(problem, status.Exclusion())
			}
			return cmp.Or(p.Print(status, func(w io.Writer) { describeSupervisor(w, status) }), problem)
		},
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this long for every ledger's node to be caught up and, if in the set, signing")
	return command
}

const statusPoll = 250 * time.Millisecond

// await returns the first status in which the nodes have reached a goal. It asks at least once.
func (h *host) await(ctx context.Context, patience time.Duration, goal string, reached func(*supervisor.Status) bool) (*supervisor.Status, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(statusPoll) {
		status, err := h.control().Status(ctx)
		switch {
		case err == nil && reached(status):
			return status, nil
		case ctx.Err() == nil && time.Now().Before(deadline):
			continue
		case err != nil:
			return nil, err
		case status.Problem() != nil:
			return nil, fmt.Errorf("not every node was %s after %v; %w", goal, patience, status.Problem())
		}
		return nil, fmt.Errorf("not every node was %s after %v; %s", goal, patience, cmp.Or(status.Advice(), "see `harbor validator status`"))
	}
}

func (p *program) signingKeysOf(ctx context.Context, peers []string) ([]chain.PublicKey, error) {
	keys := make([]chain.PublicKey, len(peers))
	for i, peer := range peers {
		if keys[i].UnmarshalText([]byte(peer)) == nil {
			continue
		}
		registered, err := p.validatorRecord(ctx, peer)
		if err != nil {
			return nil, err
		}
		keys[i] = registered.Key
	}
	return keys, nil
}

func describeSupervisor(w io.Writer, status *supervisor.Status) {
	console.Row(w, "LEDGER", "PID", "HEIGHT", "PEERS", "MISSED", "CRASHES", "CONDITION")
	var whole []remotesigner.Ledger
	for _, node := range status.AllNodes() {
		var height, peers any = "-", "-"
		if node.Report != nil {
			height, peers = node.Report.Height, node.Report.Peers
		}
		var missed any = node.Attendance.Missed
		if node.Attendance.Estimated {
			missed = fmt.Sprint("~", missed)
		}
		condition := node.Condition()
		if node.RelayPaused {
			condition += ", relay paused"
		}
		if node.Spared {
			condition += ", on its old program until `harbor validator restart`"
		}
		if node.Blocked > 0 {
			condition += fmt.Sprintf(", %d peers blocked", node.Blocked)
		}
		if node.SafeToStop && !node.Elsewhere {
			condition += ", safe to stop"
		}
		pid := pidText(node.PID)
		if node.Elsewhere {
			pid = "-"
		}
		console.Row(w, node.Ledger, pid, height, peers, missed, node.Crashes, condition)
		if !node.Retired {
			whole = append(whole, remotesigner.Ledger{Name: node.Ledger, Hosts: node.Hosts})
		}
	}
	if status.Host != "" {
		fmt.Fprintln(w, "\nAll of the validator's hosts, as its signer sees them:")
		describeHosts(w, whole, status.Host)
	}
	if status.Exclusion() != nil {
		fmt.Fprintf(w, "\nThis validator is %s.\n", status.State)
	}
	if count := len(status.Slashes); count > 0 {
		fmt.Fprintf(w, "\n%v. `harbor validator show %s` lists all its penalties.\n", status.Slashes[count-1], status.Validator)
	}
	if advice := status.Advice(); advice != "" {
		fmt.Fprintf(w, "\nAdvice: %s.\n", advice)
	}
	if plan := status.Restart; plan != nil && plan.Failure == "" {
		fmt.Fprintf(w, "\nThe supervisor and all nodes restart at %s, in %v.\n", plan.At.UTC().Format(time.RFC3339), time.Until(plan.At).Round(time.Second))
	} else if status.Outdated {
		fmt.Fprintln(w, "\nThe supervisor still runs the old program. `harbor validator restart --at now` replaces it too.")
	}
	for _, launch := range status.Launches {
		fmt.Fprintf(w, "\nLaunch of %s (id %d): %s\n", launch.Ledger, launch.ID, console.Text(launch.Step))
	}
}
