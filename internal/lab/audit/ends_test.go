package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// ended retires three ledgers. Its validators close quill, vote tessel's last block away, and launch an heir of brightwater.
func ended(t *testing.T) *recording {
	settings := ledgertest.Settings()
	settings.UnbondingPeriod, settings.MaturityPeriod, settings.TrustPeriod = 40*chain.Second, 3*chain.Second, 5*chain.Second
	r := found(t, ledgertest.Config{Settings: settings, Consumers: []string{"quill", "tessel", "brightwater"}})
	n := r.net
	n.Run(3 * chain.Second)
	n.Provider.Cut = true
	n.Run(2 * chain.Second)
	for _, l := range n.Consumers {
		l.Stopped = true
		n.Pass(provider.Motion{Retire: new(l.ID())})
	}
	n.Run(15 * chain.Second)
	n.Close("quill")
	n.VoteEnd("tessel", n.Consumer("tessel").Head().Height-1)
	r.firsts["heir"] = stateOf(t, n.LaunchAs(n.NewSuccessor("heir", n.Consumer("brightwater"))))
	n.Step()
	return r
}

// alterClosing changes the first closing in the provider's blocks.
func alterClosing(t *testing.T, r *recording, alter func(*provider.Closing)) {
	b := r.ledgers[chain.ProviderName].all[r.lineages["quill"].End.At-1]
	closing, err := codec.Decode[provider.Closing](b.txs[0].Operations[0].Body)
	require.NoError(t, err)
	alter(&closing)
	b.txs[0].Operations[0] = provider.Close.With(closing)
}

func TestTheAuditHoldsTheProviderToItsRecordsOfEnds(t *testing.T) {
	r := ended(t)
	r.take(t)
	checked, err := r.audit()
	require.NoError(t, err)
	require.EqualValues(t, 3, checked[Ends])

	for says, doctor := range map[string]func(){
		"nobody named a block":            func() { r.lineages["quill"].End.State[0]++ },
		"though a quorum has closed":      func() { r.lineages["quill"].End = nil },
		"not those that the provider now": func() { r.lineages["tessel"].End.At++ },
		"though a successor has launched": func() { r.lineages["brightwater"].End = nil },
		"its successor starts from":       func() { r.lineages["brightwater"].End.Height-- },
		"which is not this one":           func() { r.lineages["brightwater"].End.Hash[0]++ },
		"no successor has launched":       func() { r.lineages["tessel"].End.By = provider.EndedByTakeover },
		"behind it by vote":               func() { r.lineages["quill"].End.By = provider.EndedByVote },
		"behind it by closings":           func() { alterClosing(t, r, func(c *provider.Closing) { c.Key = ledgertest.Key("alice").Public() }) },
		"did not sign":                    func() { alterClosing(t, r, func(c *provider.Closing) { c.Signature[0]++ }) },
	} {
		r.take(t)
		doctor()
		_, err := r.audit()
		require.ErrorContains(t, err, says)
		require.ErrorContains(t, err, string(Ends))
	}

	quill := r.net.Consumer("quill")
	r.net.Now = quill.Head().Time
	require.NoError(t, quill.MakeBlock())
	r.take(t)
	_, err = r.audit()
	require.ErrorContains(t, err, "though a quorum closed the ledger")
}
