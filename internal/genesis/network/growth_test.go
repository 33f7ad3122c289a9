package network_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/network"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/light"
)

func TestTrustGrowsOnlyForACheckpointOfTheBlockThatWasRead(t *testing.T) {
	for name, test := range map[string]struct{ trustPeriodBefore, want chain.Duration }{
		"a longer unbonding period":          {chain.Day, 14 * chain.Day},
		"while a longer lease may still run": {10 * chain.Day, 11 * chain.Day},
	} {
		t.Run(name, func(t *testing.T) {
			settings := chain.DefaultSettings()
			settings.UnbondingPeriod, settings.TrustPeriod = 12*chain.Day, test.trustPeriodBefore
			n := servertest.NewUnder(t, 0, settings)
			before := n.Checkpoint()
			changes := []provider.SettingChange{{Name: "unbonding_period", Value: "21d"}, {Name: "trust_period", Value: "1d"}}
			n.Edit(func(ledgers *ledgertest.Network) { ledgers.Pass(provider.Motion{Settings: changes}) })
			n.Step()
			c, err := client.New(client.Profile{Network: before.Network, Checkpoint: before, Providers: []string{n.Serve("provider").URL}}, client.Options{})
			require.NoError(t, err)
			defer c.Close()
			fitTrust, err := network.FollowPeriods(t.Context(), c.Provider())
			require.NoError(t, err)
			fitted := func(checkpoint light.Checkpoint, trustFor chain.Duration) chain.Duration {
				profile := client.Profile{Checkpoint: checkpoint, TrustFor: trustFor}
				fitTrust(&profile)
				return profile.TrustFor
			}
			read := c.Profile().Checkpoint
			require.Equal(t, test.want, fitted(read, settings.TrustFor()))
			require.Zero(t, fitted(read, 0))
			require.Equal(t, settings.TrustFor(), fitted(before, settings.TrustFor()), "its validators may have been paid")
			read.ProviderHeight += 2
			require.Equal(t, settings.TrustFor(), fitted(read, settings.TrustFor()), "a vote may have shortened the periods since")
		})
	}
}
