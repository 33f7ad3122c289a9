package supervisor

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/coreos/go-systemd/v22/daemon"

	"harbor/internal/sleep"
)

// notifyVariable is set by systemd for a unit of Type=notify.
const notifyVariable = "NOTIFY_SOCKET"

// reportReady tells systemd once every node serves its API, or has failed and is being tried again. It does not wait
// for them to catch up, which may take hours or need other hosts: systemd would kill the unit for that.
func (s *supervisor) reportReady(ctx context.Context) {
	for os.Getenv(notifyVariable) != "" && sleep.For(ctx, rollPoll) {
		status := s.status(ctx, true)
		if !slices.ContainsFunc(status.Nodes, isStarting) {
			s.notify(daemon.SdNotifyReady + "\n" + statusLine(status))
			return
		}
	}
}

// statusLine is what `systemctl status` shows.
func statusLine(status *Status) string {
	for _, node := range status.Nodes {
		if !node.Retired && !node.Elsewhere && !node.Report.settled() {
			return "STATUS=" + node.Ledger + ": " + strings.ReplaceAll(node.Condition(), "\n", " ")
		}
	}
	if problem := status.Problem(); problem != nil {
		return "STATUS=" + strings.ReplaceAll(problem.Error(), "\n", " ")
	}
	if !status.Ready {
		return "STATUS=not every ledger is known to have a node at work; see `harbor validator status`"
	}
	return fmt.Sprintf("STATUS=all %d nodes are at work", len(status.Nodes))
}

// notify does nothing outside systemd.
func (s *supervisor) notify(state string) {
	if _, err := daemon.SdNotify(false, state); err != nil {
		s.Log.Debug("systemd cannot be reached", "cause", err)
	}
}
