package standalone_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay/standalone"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestARelayFindsTheOnlyNodeThatIsLeftOfARetiredLedger(t *testing.T) {
	n := servertest.NewUnder(t, 90*time.Second, ledgertest.Settings())
	ports := map[string][]*servertest.Port{chain.ProviderName: {n.Serve(chain.ProviderName)}}
	for range 4 {
		ports["quill"] = append(ports["quill"], n.Serve("quill"))
	}
	n.Edit(func(ledgers *ledgertest.Network) {
		quill := ledgers.Consumer("quill")
		quill.Cut = true
		ledgers.Step()
		quill.Offer(quill.DoubleSign("v2", quill.Head().Height))
		ledgers.Pass(provider.Motion{Retire: new(quill.ID())})
		ledgers.RunUntil(2*chain.Minute, func() bool {
			return ledgertest.Ask(ledgers.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: quill.ID()}).State == provider.StateRetired
		})
		require.False(t, isBanned("v2")(ledgers))
	})
	for _, port := range ports["quill"][1:] {
		port.Kill()
	}
	n.Run()
	ctx, stop := context.WithCancel(t.Context())
	ended, network := make(chan error, 1), connect(t, n, time.Minute, ports)
	go func() { ended <- standalone.Run(ctx, network, slog.New(slog.DiscardHandler)) }()
	eventually(t, n, isBanned("v2"))
	stop()
	require.NoError(t, <-ended)
}
