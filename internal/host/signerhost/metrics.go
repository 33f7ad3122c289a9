package signerhost

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harbor/internal/signer"
)

type metrics struct {
	registry                   *prometheus.Registry
	requests, shifts, refusals *prometheus.CounterVec
	votes                      *prometheus.HistogramVec
}

// The reasons for turning a caller away.
const (
	unknownHost = "unknown_host"
	otherLedger = "other_ledger"
)

func newMetrics() *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(m.registry)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: "harbor_signer_" + name, Help: help}, labels)
	}
	m.requests = counter("requests_total", "Requests from the host on shift, by outcome.", "ledger", "outcome")
	m.shifts = counter("shifts_total", "Times that a host has gone on shift.", "ledger")
	m.refusals = counter("refused_callers_total", "Calls from a host that is unknown, or for a ledger that it is not allowed.", "reason")
	// An alert on the increase would miss the first of a series that began at 1.
	m.refusals.WithLabelValues(unknownHost)
	m.refusals.WithLabelValues(otherLedger)
	m.votes = with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "harbor_signer_vote_seconds", Help: "Time to check, store and sign a vote.", Buckets: []float64{.001, .002, .005, .01, .025, .05, .1, .25, 1},
	}, []string{"ledger"})
	return m
}

var outcomes = map[signer.Cause]string{signer.Malformed: "malformed", signer.Unsafe: "unsafe", signer.Unproven: "unproven"}

func (m *metrics) counting(ledger string, session signer.Session) signer.Session {
	for _, outcome := range outcomes {
		m.requests.WithLabelValues(ledger, outcome)
	}
	return counted{session, m, ledger}
}

type counted struct {
	session signer.Session
	metrics *metrics
	ledger  string
}

func (c counted) Do(request *signer.Request) (*signer.Reply, error) {
	began, outcome := time.Now(), "met"
	reply, err := c.session.Do(request)
	switch {
	case err != nil:
		outcome = "failed"
	case reply.Refusal != nil:
		outcome = outcomes[reply.Refusal.Cause]
	case request.Vote != nil:
		c.metrics.votes.WithLabelValues(c.ledger).Observe(time.Since(began).Seconds())
	}
	c.metrics.requests.WithLabelValues(c.ledger, outcome).Inc()
	return reply, err
}

// gauges reads the present state of the ledgers that are not retired.
type gauges struct{ *ledgers }

func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("harbor_signer_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	if profile, err := g.home.Profile(); err == nil && profile.TrustFor != 0 {
		used := time.Since(profile.Checkpoint.Time.Std()).Seconds() / profile.TrustFor.Std().Seconds()
		gauge("checkpoint_age_ratio", "The age of the signer's checkpoint, as a share of trust_for.", used, nil)
	}
	named := map[string]bool{}
	for _, l := range slices.Backward(g.list()) {
		status := l.status()
		if named[status.Name] || l.isRetired() {
			continue
		}
		named[status.Name] = true
		of, ready, lost := prometheus.Labels{"ledger": status.Name}, 0.0, 0.0
		for _, host := range status.Hosts {
			if host.Beat.InTouch {
				ready++
			}
		}
		if status.Lost {
			lost = 1
		}
		gauge("height", "The height at which the signer stands.", float64(status.Height), of)
		gauge("record_lost", "Whether the ledger's record is lost or a copy.", lost, of)
		gauge("hosts", "Hosts that are connected for the ledger.", float64(len(status.Hosts)), of)
		gauge("ready_hosts", "Those of them that have caught up and hear the other validators.", ready, of)
		if host := status.OnShift(); host != nil {
			gauge("on_shift", "1 for the host that signs on the ledger.", 1, prometheus.Labels{"ledger": status.Name, "host": host.Name})
		}
	}
}
