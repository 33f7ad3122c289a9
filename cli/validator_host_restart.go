package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harbor/internal/host/supervisor"
	"harbor/internal/p2p/peer"
)

// supervisorPatience is how long a supervisor may take to stop its nodes and start again.
const supervisorPatience = time.Minute

func (p *program) restartCommand() *cobra.Command {
	var at string
	var cancel bool
	var command *cobra.Command
	command = p.controlCommand("restart", "Restart the nodes on the installed program and validator.toml", "",
		func(control supervisor.Control, ctx context.Context, ledgers ...string) (err error) {
			switch {
			case cancel:
				_, err = control.RestartAt(ctx, time.Time{})
			case at == "now":
				err = restartNow(ctx, control)
			case command.Flags().Changed("at"):
				err = planRestart(ctx, control, at)
			case len(ledgers) > 0:
				err = control.Roll(ctx, ledgers...)
			default:
				err = rollAll(ctx, control)
			}
			return err
		})
	command.Long = `Read validator.toml again, and restart the nodes one at a time on the installed program. It
succeeds once every node has caught up, and stops at the first that does not come back. If the
program is a new one, the supervisor then restarts on it too.

With --at, the supervisor and all nodes restart together at that time, which is how all validators
change over to a release that cannot talk to the old one. The command returns once that is planned.
With --at now it waits for the nodes to catch up.`
	command.Example += "\n  harbor validator restart --at 2027-03-01T12:00:00Z\n  harbor validator restart --at now"
	command.Flags().StringVar(&at, "at", "", "restart everything, the supervisor too, at this `time`, or now")
	command.Flags().BoolVar(&cancel, "cancel", false, "call off the restart that --at has planned")
	command.MarkFlagsMutuallyExclusive("at", "cancel", "ledger")
	return command
}

// rollAll also replaces a supervisor that its nodes have left behind, since it runs the relay, which must know their rules.
func rollAll(ctx context.Context, control supervisor.Control) error {
	status, err := control.Status(ctx)
	if err != nil {
		return err
	}
	if isLatecomer(status) {
		return restartNow(ctx, control)
	}
	if err := control.Roll(ctx); err != nil {
		return err
	}
	if status, err = control.Status(ctx); err != nil || !status.Outdated || !mayBeReplaced(status) {
		return err
	}
	return restartNow(ctx, control)
}

// isLatecomer reports whether the provider may have left a supervisor's release behind. That supervisor would wait in vain
// for ledgers whose launch it cannot read. With other peer links it is replaced only at a time that its operator names.
func isLatecomer(status *supervisor.Status) bool {
	return status.Version != release && status.Links == peer.Version && status.Nodes[0].Report == nil && !status.Nodes[0].Held && mayBeReplaced(status)
}

// mayBeReplaced is false if a planned restart does that in its own time.
func mayBeReplaced(status *supervisor.Status) bool {
	return status.Restart == nil || status.Restart.Failure != ""
}

func planRestart(ctx context.Context, control supervisor.Control, text string) error {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return fmt.Errorf("--at takes now, or a time with its zone such as 2027-03-01T12:00:00Z, not %.40q", text)
	}
	if time.Until(at) < 0 {
		return fmt.Errorf("%s has passed, since it is now %s; pass a later time, or --at now", text, time.Now().UTC().Format(time.RFC3339))
	}
	_, err = control.RestartAt(ctx, at)
	return err
}

func restartNow(ctx context.Context, control supervisor.Control) error {
	before, err := control.RestartAt(ctx, time.Now())
	if err != nil {
		return err
	}
	failed := func(status *supervisor.Status) bool { return status.Restart != nil && status.Restart.Failure != "" }
	after, err := (&host{Home: control.Home}).await(ctx, supervisorPatience, "started again", func(status *supervisor.Status) bool {
		return !status.Started.Equal(before.Started) || failed(status)
	})
	if err != nil {
		return err
	}
	if failed(after) {
		return after.Problem()
	}
	return control.AwaitCaughtUp(ctx)
}
