package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/p2p/peer"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

// metrics counts events as they happen. Everything else is read only when Prometheus asks.
type metrics struct {
	registry *prometheus.Registry

	blockInterval, consensus, wait prometheus.Histogram
	saved, skipped                 prometheus.Counter
	panics, everyBlockFailures     prometheus.Counter
	submitted                      *prometheus.CounterVec

	transfers *transferWatch
	concerns  atomic.Pointer[map[string]Concern]

	with promauto.Factory

	started, lastBlock chain.Time
}

// NameBuild adds the metric that describes the node's program. It is called once.
func (n *Node) NameBuild(version, commit string) {
	n.metrics.with.NewGauge(prometheus.GaugeOpts{Name: "harbor_build_info", Help: "Always 1. The labels describe the program.", ConstLabels: prometheus.Labels{
		"version": version, "commit": commit, "rules": fmt.Sprint(chain.NewestRules), "links": fmt.Sprint(peer.Version),
	}}).Set(1)
}

func newMetrics(n *Node) *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), started: chain.TimeOf(n.started)}
	labelled := prometheus.WrapRegistererWith(prometheus.Labels{"ledger": n.config.Genesis.Name}, m.registry)
	labelled.MustRegister(gauges{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.transfers = &transferWatch{pin: service{n}.Pin, log: n.config.Log}
	labelled.MustRegister(m.transfers)
	with := promauto.With(labelled)
	m.with = with
	histogram := func(name, help string) prometheus.Histogram {
		buckets := []float64{.05, .1, .2, .3, .5, .75, .95, 1.05, 1.25, 1.5, 2, 3, 5, 10}
		return with.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	m.blockInterval = histogram("harbor_block_interval_seconds", "Time between blocks.")
	m.consensus = histogram("harbor_consensus_seconds", "Time from when a proposal was due until its block was flushed here.")
	m.wait = histogram("harbor_longest_wait_seconds", "For each block, the longest that one of its transactions waited in this node's pool.")
	m.saved = with.NewCounter(prometheus.CounterOpts{Name: "harbor_transactions_saved_total", Help: "Transactions in the blocks made since the node started."})
	m.skipped = with.NewCounter(prometheus.CounterOpts{Name: "harbor_rounds_skipped_total", Help: "Rounds that ended without a block."})
	m.panics = with.NewCounter(prometheus.CounterOpts{Name: "harbor_handler_panics_total", Help: "Panics in the handler or the Check of an operation."})
	m.everyBlockFailures = with.NewCounter(prometheus.CounterOpts{Name: "harbor_every_block_failures_total", Help: "Runs of EveryBlock that failed."})
	m.submitted = with.NewCounterVec(prometheus.CounterOpts{
		Name: "harbor_transactions_submitted_total", Help: "Transactions that clients sent here, by outcome.",
	}, []string{"outcome"})
	return m
}

// observe leaves out blocks that are older than the process. It replays or fetches those far faster than they were made.
func (m *metrics) observe(final engine.Final) {
	if final.Head.Time < m.started {
		return
	}
	m.saved.Add(float64(final.Head.Header.TxCount))
	m.skipped.Add(float64(final.Round))
	m.transfers.observe(final.Head)
	if m.lastBlock != 0 {
		m.blockInterval.Observe(final.Head.Time.Since(m.lastBlock).Std().Seconds())
	}
	m.lastBlock = final.Head.Time
	if final.Took > 0 {
		m.consensus.Observe(final.Took.Seconds())
	}
	if final.LongestWait > 0 {
		m.wait.Observe(final.LongestWait.Seconds())
	}
}

func (m *metrics) admitted(admissions []engine.Admission) {
	for len(admissions) > 0 {
		refusal, outcome, alike := admissions[0].Err, "accepted", 1
		if refusal != nil {
			outcome = refusal.Code
		}
		for alike < len(admissions) && admissions[alike].Err == refusal {
			alike++
		}
		m.submitted.WithLabelValues(outcome).Add(float64(alike))
		admissions = admissions[alike:]
	}
}

// gauges reads the node's present state. It describes nothing in advance, since which consumers hold
// the horizon is known only then.
type gauges struct{ *Node }

func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("harbor_"+name, help, nil, nil), kind, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value) }
	flag := func(name, help string, set bool) { gauge(name, help, oneIf(set)) }

	status, links := service(g).Status(), g.mesh.Stats()
	head, _ := service(g).Head()
	gauge("height", "The newest final block.", float64(status.Height))
	gauge("network_height", "The newest block that over a third of the power claims.", float64(status.NetworkHeight))
	gauge("block_age_seconds", "The age of the newest final block.", time.Since(status.Time.Std()).Seconds())
	flag("caught_up", "Whether the node answers queries.", status.CaughtUp)
	flag("holds_history", "Whether the node has fetched every old block, header and certificate that it keeps.", status.HoldsHistory)
	flag("halted", "Whether the lease has run out.", status.Halted)
	flag("retired", "Whether the ledger is retired, and the node runs only for readers.", g.isRetired() || head.Retiring && time.Now().After(head.RetireAt.Std()))
	flag("stalled", "Whether blocks have stopped for another reason.", status.Stalled)
	flag("in_set", "Whether this node's validator is in the set.", status.Validator != "")
	flag("signing", "Whether this node may vote.", status.Signing)
	flag("standing_by", "Whether another host of this validator signs on this ledger.", g.isStandingBy())
	flag("signer_unreachable", "Whether this node has been without its remote signer for seconds.", g.troubleWithSigner() != "")
	flag("problem", "Whether the node's status names a problem, such as its key running twice.", status.Problem != "")
	gauge("missed_blocks", "Blocks in a row that this validator did not attend.", float64(status.Missed))
	flag("wrong_key", "Whether the node lacks the signing key that the ledger has under its validator's name.", status.WrongKey)
	clock := g.judgeClock()
	gauge("clock_lead_seconds", "How far this host's clock is ahead of the other validators' at the least, or if negative behind.", clock.Lead.Seconds())
	flag("wrong_clock", "Whether that is over a quarter of clock_allowance.", clock.IsWrong())
	flag("handler_stuck", "Whether a handler of the application has not returned for seconds.", g.handlers.stuck() != nil || g.handlers.stuckQuery() != nil)
	gauge("window_missed_blocks", "Blocks of its open downtime window that this validator did not attend.", float64(status.Window.Missed))
	gauge("window_attended_blocks", "Blocks of its open downtime window that this validator attended.", float64(status.Window.Attended))
	gauge("downtime_window_blocks", "The window in which a validator must attend 5% of blocks.", float64(head.Settings.DowntimeWindow))
	gauge("absent_validators", "Validators that the newest block's attendance leaves out.", float64(len(head.Absent)))
	flag("vector_signatures", "Whether signatures are checked in vector lanes, and not by the library.", chain.VectorSignaturesOff() == nil)
	gauge("peers", "Links to other nodes.", float64(status.Peers))
	gauge("pool_transactions", "Transactions that wait in this node's pool.", float64(status.PoolTxs))
	gauge("pool_bytes", "The part of the pool that is in use.", float64(status.PoolBytes))
	gauge("rules_version", "The version of Harbor's own rules that is in force.", float64(head.Rules))
	gauge("state_bytes", "The size of the state, as its limit counts it.", float64(head.Room.Size))
	gauge("state_limit_bytes", "The size past which the state takes nothing new, or 0 under the first rules.", float64(head.Room.Limit()))
	gauge("disk_bytes", "The size of the data folder.", float64(disk.FolderBytes(g.config.Dir)))
	gauge("disk_free_bytes", "The room that is left on the data folder's disk.", float64(disk.FreeBytes(g.config.Dir)))
	emit(prometheus.CounterValue, "peer_sent_bytes_total", "Bytes sent to peers.", float64(links.BytesSent))
	emit(prometheus.CounterValue, "peer_received_bytes_total", "Bytes received from peers.", float64(links.BytesReceived))
	emit(prometheus.CounterValue, "peer_sent_messages_total", "Messages sent to peers.", float64(links.MessagesSent))
	gauge("longest_stall_seconds", "The longest that one event has held up the node's others.", time.Duration(g.longestHold.Load()).Seconds())
	for _, count := range g.work.Counts() {
		emit(prometheus.CounterValue, count.Name+"_total", count.Help, float64(count.Value))
	}
	if head.Domain.Ledger == chain.ProviderID {
		flag("provider_unread", "Whether the supervisor's last read of this node failed, though the node is at work.", g.isUnread.Load())
		gauge("horizon", "The provider height up to which withdrawals are paid.", float64(head.MaturedThrough))
		g.collectConcerns(out)
		g.collectProviderState(out)
		return
	}
	left := time.Until(head.LeaseEnd.Std())
	gauge("provider_height", "The provider block whose stake signs the next block.", float64(head.NextProviderHeight))
	gauge("matured_through", "The provider height that this consumer has acknowledged.", float64(head.MaturedThrough))
	gauge("lease_left_seconds", "Time until the ledger halts without a further packet.", max(left, 0).Seconds())
	gauge("trust_period_seconds", "How long a packet lets the ledger run.", head.Settings.TrustPeriod.Std().Seconds())
	// The lease does not tell this, since a retirement cuts it short. A failed read stops the node, which says why.
	head, version := service(g).PinLast()
	_ = version.Use(func() {
		gauge("update_lag_seconds", "The age of the newest packet applied.", max(time.Since(consumer.UpdatedAt(version, head.Rules).Std()), 0).Seconds())
	})
}

var holdsHorizon = prometheus.NewDesc("harbor_horizon_held_by",
	"1 for each consumer whose acknowledgement alone keeps the horizon from rising.", []string{"consumer"}, nil)

var voteLeft = prometheus.NewDesc("harbor_retire_vote_left_seconds",
	"For each consumer whose acknowledgement is late, the time left for a vote to retire it that delays no withdrawal.", []string{"consumer"}, nil)

func (g gauges) collectProviderState(out chan<- prometheus.Metric) {
	head, version, err := service(g).Pin()
	if err != nil {
		return
	}
	// A failed read stops the node, which says why.
	_ = version.Use(func() { g.collectRecords(head, version, out) })
}

func (g gauges) collectRecords(head *ledger.Head, version *state.Version, out chan<- prometheus.Metric) {
	view := app.NewUnmeteredView(version, app.Namespace, head.Moment())
	g.collectPenalties(view, out)
	for page := new(provider.LedgersRequest); page != nil; {
		list, _ := provider.LedgersQuery.Answer(view, *page) // A failure leaves the list empty.
		for _, l := range list.Ledgers {
			if l.VoteBy > 0 {
				out <- prometheus.MustNewConstMetric(voteLeft, prometheus.GaugeValue, l.VoteBy.Since(head.Time).Std().Seconds(), l.Name)
			}
		}
		page = list.Next
	}
	overview, err := provider.OverviewQuery.Answer(app.NewView(version, app.Namespace, head.Moment()), struct{}{})
	if err != nil || overview.HeldBy == nil || overview.HeldBy.Earliest > head.Time {
		return
	}
	for _, name := range overview.HeldBy.WaitingFor {
		out <- prometheus.MustNewConstMetric(holdsHorizon, prometheus.GaugeValue, 1, name)
	}
}
