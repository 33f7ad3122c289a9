package node

import (
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

var (
	transfersWaiting = prometheus.NewDesc("harbor_transfers_waiting",
		"Transfers that this ledger holds for another, which has not confirmed them.", []string{"to"}, nil)
	transfersConfirmed = prometheus.NewDesc("harbor_transfers_confirmed_total",
		"Transfers from this ledger that another has confirmed.", []string{"to"}, nil)
	transfersOverdrawn = prometheus.NewDesc("harbor_transfers_overdrawn_total",
		"Transfers of funds that a consumer did not hold, by the provider's books.", []string{"consumer"}, nil)
)

// A transferWatch tells the operator of queues that do not move, and of ledgers that send what they do not hold.
type transferWatch struct {
	pin func() (*ledger.Head, *state.Version, error)
	log *slog.Logger
	// named are the overdrafts that the log has.
	named []transfer.Overdraft
}

// read does nothing while the node is catching up.
func (w *transferWatch) read(do func(*app.View)) {
	if head, version, err := w.pin(); err == nil {
		// A failed read stops the node, which says why.
		_ = version.Use(func() { do(app.NewUnmeteredView(version, app.Namespace, head.Moment())) })
	}
}

func (*transferWatch) Describe(chan<- *prometheus.Desc) {}

func (w *transferWatch) Collect(out chan<- prometheus.Metric) {
	w.read(func(v *app.View) { collectTransfers(v, out) })
}

// collectTransfers reports each queue that the ledger fills: a consumer's one, or the provider's for each consumer.
func collectTransfers(v *app.View, out chan<- prometheus.Metric) {
	queue := func(to string, sent, confirmed uint64) {
		out <- prometheus.MustNewConstMetric(transfersWaiting, prometheus.GaugeValue, float64(sent-confirmed), to)
		out <- prometheus.MustNewConstMetric(transfersConfirmed, prometheus.CounterValue, float64(confirmed), to)
	}
	if v.Ledger != chain.ProviderID {
		port := v.Port()
		queue(chain.ProviderName, port.Sent, port.Confirmed)
		return
	}
	// Two lines may have had one name.
	overdrawn := map[string]uint64{}
	for name, link := range transfer.Links(v) {
		queue(name, link.Sent, link.Confirmed)
		overdrawn[name] = 0
	}
	for _, overdraft := range transfer.Overdrafts(v) {
		overdrawn[overdraft.Name] += overdraft.Transfers
	}
	for name, count := range overdrawn {
		out <- prometheus.MustNewConstMetric(transfersOverdrawn, prometheus.CounterValue, float64(count), name)
	}
}

// observe follows each final block.
func (w *transferWatch) observe(head *ledger.Head) {
	if head.Domain.Ledger == chain.ProviderID {
		w.read(w.logOverdrafts)
	}
}

// logOverdrafts names each ledger whose count has changed since the last block, or that has one at the start.
func (w *transferWatch) logOverdrafts(v *app.View) {
	all := transfer.Overdrafts(v)
	for _, overdraft := range all {
		if !slices.Contains(w.named, overdraft) {
			w.log.Error("a ledger has sent funds that it does not hold, so its code has been tampered with; the provider passed none on",
				"consumer", overdraft.Name, "consumer_id", overdraft.Ledger, "transfers", overdraft.Transfers)
		}
	}
	w.named = all
}
