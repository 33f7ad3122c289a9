package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestTheAuditNoticesAnExcusedReportThatALaterPenaltyForgets(t *testing.T) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill", "tessel"}}
	config.Settings.DowntimeWindow, config.Settings.DowntimeSlash, config.Settings.DoubleSignSlash = 10, 10*chain.Percent, 11*chain.Percent
	r := found(t, config)
	n, quill, tessel := r.net, r.net.Consumer("quill"), r.net.Consumer("tessel")
	trifle := quill.DoubleSign("v1", 1)
	n.Do("bob", delegate("v1", 500))
	n.Run(3 * chain.Second)
	quill.Cut = true
	n.Do("bob", undelegate("v1", 500))
	n.Do("alice", delegate("v1", 5000))
	n.Run(3 * chain.Second)
	tessel.Cut, quill.Absent, tessel.Absent = true, []string{"v1"}, []string{"v1"}
	n.Provider.Offer(trifle)
	n.Run(15 * chain.Second)
	quill.Cut = false
	n.Run(5 * chain.Second)
	tessel.Cut = false
	n.Run(15 * chain.Second)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	b, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDowntime)
	own := &b.results[len(b.txs)]
	isProven := func(e chain.Event) bool { return e.Kind == provider.EventProven }
	// The report that opens the penalty comes first.
	excused := slices.IndexFunc(own.Events, isProven) + 1
	require.True(t, isProven(own.Events[excused]))
	own.Events, r.certified = slices.Delete(own.Events, excused, excused+1), true
	_, err = r.audit()
	require.ErrorContains(t, err, "its penalty ignores that")
}
