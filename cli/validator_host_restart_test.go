package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/supervisor"
)

func TestOnlyASupervisorThatTheProviderMayHaveLeftBehindIsReplacedFirst(t *testing.T) {
	status := func(version string, provider supervisor.Node) *supervisor.Status {
		return &supervisor.Status{Version: version, Nodes: []supervisor.Node{provider}}
	}
	require.True(t, isLatecomer(status("0.4.0", supervisor.Node{})))
	require.False(t, isLatecomer(status(release, supervisor.Node{})))
	require.False(t, isLatecomer(status("0.4.0", supervisor.Node{Report: new(supervisor.Report)})))
	require.False(t, isLatecomer(status("0.4.0", supervisor.Node{Held: true})))
}
