package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"harbor/app"
	"harbor/internal/crosschain/provider"
)

// A Concern is what a supervisor knows of one of its nodes, and the node cannot say itself.
type Concern struct {
	// Missed estimates the blocks in a row that the node has missed, while it is down, behind or cut off.
	Missed       uint64 `json:"missed,omitempty"`
	NeedsUpgrade bool   `json:"needs_upgrade,omitempty"`
	// Elsewhere means that the ledger is left to the validator's other hosts.
	Elsewhere bool `json:"elsewhere,omitempty"`
}

// NoteConcerns gives the provider's node those of each ledger, by name, for the metrics.
func (n *Node) NoteConcerns(concerns map[string]Concern) { n.metrics.concerns.Store(&concerns) }

var (
	estimatedMissed = prometheus.NewDesc("harbor_estimated_missed_blocks",
		"For each ledger, the blocks in a row that its node is taken to have missed while it is down, behind or cut off.", []string{"of"}, nil)
	upgradeNeeded = prometheus.NewDesc("harbor_upgrade_needed", "For each ledger, whether its node's program lacks an upgrade that has passed.", []string{"of"}, nil)

	jailed       = prometheus.NewDesc("harbor_jailed", "Whether this validator is jailed.", nil, nil)
	banned       = prometheus.NewDesc("harbor_banned", "Whether this validator is banned.", nil, nil)
	slashedStake = prometheus.NewDesc("harbor_slashed_stake", "The stake that this validator's penalties take.", nil, nil)
)

func (g gauges) collectConcerns(out chan<- prometheus.Metric) {
	concerns := g.metrics.concerns.Load()
	if concerns == nil {
		return
	}
	for ledger, concern := range *concerns {
		out <- prometheus.MustNewConstMetric(estimatedMissed, prometheus.GaugeValue, float64(concern.Missed), ledger)
		out <- prometheus.MustNewConstMetric(upgradeNeeded, prometheus.GaugeValue, oneIf(concern.NeedsUpgrade), ledger)
	}
}

func (g gauges) collectPenalties(view *app.View, out chan<- prometheus.Metric) {
	// A follower has no record, and nor has a validator that has yet to register.
	self, err := provider.ValidatorQuery.Answer(view, provider.ValidatorName{Validator: g.config.Validator})
	if err != nil {
		return
	}
	var slashed float64
	for _, penalty := range self.Penalties {
		slashed += float64(penalty.Amount)
	}
	out <- prometheus.MustNewConstMetric(jailed, prometheus.GaugeValue, oneIf(self.Status == provider.StatusJailed))
	out <- prometheus.MustNewConstMetric(banned, prometheus.GaugeValue, oneIf(self.Status == provider.StatusBanned))
	out <- prometheus.MustNewConstMetric(slashedStake, prometheus.GaugeValue, slashed)
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
