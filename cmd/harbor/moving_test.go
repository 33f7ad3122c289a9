package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
)

func TestAValidatorThatTheProviderNeedsMovesOnceItRuns(t *testing.T) {
	hosts := found(t, "north", "south")
	north := hosts[0]
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	free, err := ports.Choose(newShell(t).home, 1)
	require.NoError(t, err)
	move := fmt.Sprintf("harbor validator update --address %v --api %v", free[0].Peer, free[0].API)

	north.refused(move+" --expires-in 1s", "start it first")
	for _, host := range hosts {
		host.start("harbor validator run")
	}
	north.awaitWork("")
	north.run(move)
	require.Equal(t, free[0].Peer.String(), ask[provider.Validator](hosts[1], "harbor validator show north").Address)
	north.run("harbor pay --ledger provider --from north --to north --amount 1")
}
