package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/client"
	"harbor/internal/host/devnet"
)

func TestASupervisorThatCannotReadTheProviderShowsInTheMetrics(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set unbonding_period=8s --set maturity_period=4s --set trust_period=4s --detach")
	metrics := s.nodes()[0].API + "/metrics"
	for _, want := range []string{"1", "0"} {
		// The second change undoes the first.
		require.NoError(t, devnet.ValidatorHome(s.home, "v0").EditProfile(func(p *client.Profile) {
			p.Network[0] ^= 1
			p.Checkpoint.Network = p.Network
		}))
		eventually(t, "the metric is "+want, func() bool {
			return strings.Contains(get(metrics), `harbor_provider_unread{ledger="provider"} `+want)
		})
	}
}
