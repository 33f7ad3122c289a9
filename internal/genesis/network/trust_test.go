package network_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/genesis/network"
	"harbor/internal/node/server/servertest"
)

func TestTrustFollowsTheProvidersPeriodsDownWhateverTheCheckpoint(t *testing.T) {
	settings := chain.DefaultSettings()
	settings.UnbondingPeriod, settings.TrustPeriod = 12*chain.Day, 6*chain.Day
	n := servertest.NewUnder(t, 0, settings)
	n.Step()
	checkpoint := n.Checkpoint()
	c, err := client.New(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{n.Serve("provider").URL}}, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	shorten, err := network.FollowPeriods(t.Context(), c.Provider())
	require.NoError(t, err)
	for before, after := range map[chain.Duration]chain.Duration{14 * chain.Day: 6 * chain.Day, chain.Day: chain.Day, 0: 0} {
		profile := client.Profile{TrustFor: before}
		shorten(&profile)
		require.Equal(t, after, profile.TrustFor)
	}
}
