package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// lateReport plays an outage of v1 on two consumers. Alice leaves during it, bob backs only tessel's window, and
// tessel's report comes after the unjailing.
func lateReport(t *testing.T) *recording {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill", "tessel"}}
	config.Settings.DowntimeWindow, config.Settings.DowntimeSlash, config.Settings.DowntimeOutcome = 10, 10*chain.Percent, chain.OutcomeJail
	r := found(t, config)
	n, quill, tessel := r.net, r.net.Consumer("quill"), r.net.Consumer("tessel")
	n.Do("alice", delegate("v1", 2000))
	n.Run(3 * chain.Second)
	quill.Absent = []string{"v1"}
	n.Run(3 * chain.Second)
	n.Do("alice", undelegate("v1", 2000))
	n.Do("bob", delegate("v1", 1000))
	n.Run(2 * chain.Second)
	tessel.Absent, tessel.Cut = []string{"v1"}, true
	n.Do("bob", undelegate("v1", 1000))
	n.Run(12 * chain.Second)
	quill.Absent, tessel.Absent = nil, nil
	n.Do("v1", provider.Unjail.With(provider.ValidatorName{Validator: "v1"}))
	tessel.Cut = false
	n.Run(12 * chain.Second)
	r.take(t)
	return r
}

func TestAnOutageIsChargedAtItsStartAndAfterAnUnjailing(t *testing.T) {
	r := lateReport(t)
	require.Len(t, r.claims, 1)
	require.EqualValues(t, 1000+200+100, r.claims[0].Burned)
	_, err := r.audit()
	require.NoError(t, err)

	r = lateReport(t)
	own := r.ledgers[chain.ProviderName]
	raise, _ := own.find(t, provider.EventRaise)
	own.all[raise.Height-slashDelay-1].drop(provider.EventProven)
	r.requireViolation(t, OnePenalty, "its penalty ignores that")

	r = lateReport(t)
	report, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDowntime)
	for i, event := range slices.Backward(report.ownEvents()) {
		if event.Kind == provider.EventProven {
			report.ownEvents()[i].Kind = "nothing"
			break
		}
	}
	r.requireViolation(t, OnePenalty, "its penalty ignores that")
}
