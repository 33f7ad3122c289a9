package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/supervisor"
	"harbor/internal/p2p/peer"
)

func TestOnlyASupervisorThatTheProviderMayHaveLeftBehindIsReplacedFirst(t *testing.T) {
	status := func(version string, provider supervisor.Node) *supervisor.Status {
		return &supervisor.Status{Version: version, Links: peer.Version, Nodes: []supervisor.Node{provider}}
	}
	require.True(t, isLatecomer(status("0.4.0", supervisor.Node{})))
	require.False(t, isLatecomer(status(release, supervisor.Node{})))
	require.False(t, isLatecomer(status("0.4.0", supervisor.Node{Report: new(supervisor.Report)})))
	require.False(t, isLatecomer(status("0.4.0", supervisor.Node{Held: true})))

	ofOtherLinks := status("0.4.0", supervisor.Node{})
	ofOtherLinks.Links--
	require.False(t, isLatecomer(ofOtherLinks), "its node may only be down, while the network has yet to move")
}
