package node

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

func transferMetrics(v *app.View) string {
	registry, page := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collectTransfers(v, out) }))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return page.Body.String()
}

func TestMetricsShowWhichQueueOfTransfersIsStuck(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill", "tessel"}})
	quill, tessel := n.Consumer("quill"), n.Consumer("tessel")
	tessel.Stopped = true
	quill.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: tessel.ID(), To: ledgertest.Address("bob"), Asset: quill.ID(), Amount: 1}))
	n.Run(chain.Minute)
	n.Provider.Read(app.Namespace, func(v *app.View) {
		require.Contains(t, transferMetrics(v), "harbor_transfers_waiting{to=\"quill\"} 0\nharbor_transfers_waiting{to=\"tessel\"} 1\n")
	})
	quill.Read(app.Namespace, func(v *app.View) {
		require.Contains(t, transferMetrics(v), `harbor_transfers_confirmed_total{to="provider"} 1`)
	})
}

func TestAnOverdrawnLedgerIsLoggedOnceForEachBlockThatShowsIt(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	var log strings.Builder
	watch := transferWatch{log: slog.New(slog.NewTextHandler(&log, nil))}
	n.Provider.Rehearse(func(c *app.Context) {
		for want := range 3 {
			watch.logOverdrafts(&c.View)
			watch.logOverdrafts(&c.View)
			require.Equal(t, want, strings.Count(log.String(), "consumer=quill"))
			transfer.Route(c, &transfer.Batch{Currency: 1, Transfers: []chain.Transfer{{Asset: chain.ProviderID, Amount: 5}}})
		}
		require.Contains(t, transferMetrics(&c.View), `harbor_transfers_overdrawn_total{consumer="quill"} 3`)
	})
}
