package usertest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestAMoveThatFailsStillRelaysForTheNodesThatItSpared(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	sh := startDevnet(t, "--validators 1 --consumers 2 --set block_interval=200ms")
	hosts, err := ports.Choose(sh.home, 1)
	require.NoError(t, err)
	squatter, err := net.Listen("tcp", hosts[0].API.At(1))
	require.NoError(t, err)
	operator := shell{t, devnet.ValidatorHome(sh.home, "v0")}
	config, err := supervisor.LoadConfig(operator.home)
	require.NoError(t, err)
	oldURL := config.API.URL(2)
	config.APIListen = hosts[0].API
	require.NoError(t, config.Save(operator.home))
	tessel := func() supervisor.Node {
		status, err := devnet.Control(sh.home, "v0").Status(t.Context())
		require.NoError(t, err)
		return status.Nodes[2]
	}
	awaitUpdate := func() {
		staked := sh.json("stake delegate --from alice --validator v0 --amount 5 --node", hosts[0].API.URL(0))["height"].(float64)
		sh.await("tessel has the update", func() bool {
			report := tessel().Report
			return report != nil && report.ProviderHeight >= uint64(staked)
		})
	}

	operator.refuse("later ones were left running", "validator restart")
	require.NoError(t, squatter.Close())
	awaitUpdate()
	require.Equal(t, oldURL, tessel().API)

	operator.run("validator restart --ledger tessel")
	awaitUpdate()
}
