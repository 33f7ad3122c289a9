package standalone_test

import (
	"context"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay/standalone"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestARelayBringsEvidenceFromALedgerThatOnlyAFormerValidatorRuns(t *testing.T) {
	for name, retires := range map[string]bool{"halted": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := servertest.NewUnder(t, 90*time.Second, ledgertest.Settings())
			seated, lacking, former := n.Serve(chain.ProviderName), n.Serve("quill"), n.Serve("quill")
			quillAt := netip.MustParseAddrPort(strings.TrimPrefix(former.URL, "http://"))
			n.Edit(func(ledgers *ledgertest.Network) {
				quill := ledgers.Consumer("quill")
				quill.Cut = true
				published := netip.AddrPortFrom(quillAt.Addr(), quillAt.Port()-uint16(quill.Genesis.Slot))
				ledgers.Do("v3", provider.Update.With(provider.Addresses{Validator: "v3", Address: "v3.example:7000", API: published.String()}))
				quill.Offer(quill.DoubleSign("v2", quill.Head().Height))
				if retires {
					ledgers.Pass(provider.Motion{Retire: new(quill.ID())})
				}
				ledgers.Do("v3", provider.Leave.With(provider.ValidatorName{Validator: "v3"}))
				ledgers.RunUntil(2*chain.Minute, func() bool {
					record := ledgertest.Ask(ledgers.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: quill.ID()})
					return record.State == provider.StateRetired || !retires && quill.Halted()
				})
				require.False(t, isBanned("v2")(ledgers))
			})
			n.Run()
			lacking.Kill()
			network := connect(t, n, time.Minute, map[string][]*servertest.Port{chain.ProviderName: {seated}, "quill": {lacking}})
			ctx, stop := context.WithCancel(t.Context())
			ended := make(chan error, 1)
			go func() { ended <- standalone.Run(ctx, network, slog.New(slog.DiscardHandler)) }()
			eventually(t, n, isBanned("v2"))
			stop()
			require.NoError(t, <-ended)
		})
	}
}
