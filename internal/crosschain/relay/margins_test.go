package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger/ledgertest"
)

func TestHeartbeatsComeOftenEnoughForTheShortestTimeoutThatAVoteCanSet(t *testing.T) {
	settings := ledgertest.Settings()
	settings.UnbondingPeriod, settings.MaturityPeriod, settings.TrustPeriod = 5*chain.Minute, 5*chain.Minute, 5*chain.Minute
	settings.RetireAfter = settings.ShortestRetireAfter()
	n := ledgertest.New(t, ledgertest.Config{Settings: settings, Consumers: []string{"quill"}})
	n.Provider.Cut = true
	quill := n.Consumer("quill")
	for range 7 * 60 {
		n.Step()
		require.NoError(t, relay.Carry(t.Context(), chain.ProviderID, n.Provider, quill))
		require.NoError(t, relay.Carry(t.Context(), quill.ID(), quill, n.Provider))
	}
	record := ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{Name: "quill"})
	require.Equal(t, provider.StateRunning, record.State)
	require.NotZero(t, record.MaturedThrough)
}

func TestHeartbeatsKeepALeaseAheadOfTheFastestClockThatIsAllowed(t *testing.T) {
	settings := ledgertest.Settings()
	settings.ClockAllowance, settings.TrustPeriod = chain.Minute, chain.Minute+3*chain.Second
	require.NoError(t, settings.CheckMargins(new(chain.Settings)))
	n, quill := start(t, 4, settings)
	for range 20 {
		carry(t, n.Provider, quill)
		n.Step()
		require.Greater(t, quill.Head().LeaseEnd, n.Now.Add(settings.ClockAllowance))
	}
}
