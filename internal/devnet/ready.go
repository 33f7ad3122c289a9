package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/supervisor"
)

const (
	readyPoll     = 50 * time.Millisecond
	progressEvery = 5 * time.Second
	// A node that has crashed this often since the start will not do better by waiting.
	hopelessCrashes = 4
)

// patience is how long a devnet may take to start. It is several times what a quiet machine needs.
func (o *Options) patience() time.Duration {
	state := time.Duration((o.Accounts*(o.Consumers+1)+o.Delegations)*o.Operators()) * 5 * time.Microsecond
	return time.Minute + 20*o.Settings.BlockInterval.Std() + time.Duration(o.processes())*100*time.Millisecond + state
}

// awaitReady asks one validator at a time until it is ready, so that asking takes little from a
// machine that is busy starting. By the time the first is, most others are too.
func (k *keeper) awaitReady(ctx context.Context, plan *Plan, started time.Time, failures <-chan error) error {
	deadline, nextProgress := started.Add(plan.patience()), started.Add(progressEvery)
	for done, name := range plan.Names() {
		for {
			waitingFor, hopeless := k.laggard(ctx, name, chain.TimeOf(started))
			if waitingFor == "" {
				break
			}
			if hopeless || time.Now().After(deadline) {
				return fmt.Errorf("the devnet did not start: %s; see %s", waitingFor, LogPath(k.home, name))
			}
			if time.Now().After(nextProgress) {
				nextProgress = time.Now().Add(progressEvery)
				k.progress("%d of %d validators are ready; %s", done, plan.Operators(), waitingFor)
			}
			select {
			case <-time.After(readyPoll):
			case err := <-failures:
				return err
			case <-ctx.Done():
				return errors.New("the devnet was stopped before it was ready")
			}
		}
	}
	return nil
}

// laggard describes a node of a validator that is not ready, or returns nothing if all are.
func (k *keeper) laggard(ctx context.Context, name string, started chain.Time) (description string, hopeless bool) {
	status, err := Control(k.home, name).Status(ctx)
	if err != nil {
		return fmt.Sprintf("the supervisor of %s is not answering", name), false
	}
	at := slices.IndexFunc(status.Nodes, func(node supervisor.Node) bool { return node.Crashes >= hopelessCrashes && !node.Retired })
	if hopeless = at >= 0; !hopeless {
		at = slices.IndexFunc(status.Nodes, func(node supervisor.Node) bool { return !isReady(node, started) })
	}
	if at < 0 {
		return "", false
	}
	node := status.Nodes[at]
	return fmt.Sprintf("%s of %s has no new block (%s)", node.Ledger, name, node.Condition()), hopeless
}

// isReady asks for a block made since the start, which an old disk cannot supply.
func isReady(node supervisor.Node, started chain.Time) bool {
	report := node.Report
	if node.Retired || report != nil && report.Ended {
		return true
	}
	return report.Working() && !report.Halted && report.Height > 0 && report.Time >= started
}
