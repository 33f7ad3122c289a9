package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestEvidenceThatNoRelayBringsIsNoticed(t *testing.T) {
	start := func() (*recording, *ledgertest.Ledger) {
		settings := ledgertest.Settings()
		settings.UnbondingPeriod, settings.MaturityPeriod, settings.TrustPeriod = 20*chain.Second, 8*chain.Second, 10*chain.Second
		settings.RetireAfter = chain.Never
		r := found(t, ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(4, 100_000), Consumers: []string{"quill"}})
		quill := r.net.Consumer("quill")
		r.net.Run(3 * chain.Second)
		quill.Cut = true
		quill.Offer(quill.DoubleSign("v3", quill.Head().Height+1))
		r.net.Run(3 * chain.Second)
		return r, quill
	}
	audit := func(r *recording) error {
		r.take(t)
		_, err := r.audit()
		return err
	}

	r, quill := start()
	require.NoError(t, audit(r), "it may be on its way")
	r.net.Run(relayedWithin)
	require.ErrorIs(t, audit(r), errUnrelayed)
	quill.Cut = false
	r.net.Run(10 * chain.Second)
	require.NoError(t, audit(r))

	r, _ = start()
	r.net.Provider.Stopped = true
	r.net.Run(2 * relayedWithin)
	r.net.Provider.Stopped = false
	r.net.Step()
	require.NoError(t, audit(r), "no relay could bring it while the provider was down")

	r, quill = start()
	r.net.Pass(provider.Motion{Retire: new(quill.ID())})
	r.net.Run(2 * chain.Minute)
	require.NoError(t, audit(r), "relays may be down")
	require.Equal(t, []Escape{{"quill", 4, "v3"}}, r.subjects[1].escapes)
}

func TestEvidenceThatNoRelayBringsHidesNoViolation(t *testing.T) {
	r := found(t, ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(4, 100_000), Consumers: []string{"quill", "tessel"}})
	quill := r.net.Consumer("quill")
	r.net.Run(3 * chain.Second)
	quill.Cut = true
	quill.Offer(quill.DoubleSign("v3", quill.Head().Height+1))
	r.net.Run(relayedWithin + 5*chain.Second)
	r.take(t)
	r.ledgers["tessel"].sightings[2] = []sighting{{chain.Hash{1}, "a node"}}
	_, err := r.audit()
	require.ErrorAs(t, err, new(*Violation))
}

// requireUnrelayed plays an offence of v1 that ends with quill cut off, and audits once a relay is overdue.
// It then lets a relay through, and demands the burn that shows that quill did hold something.
func requireUnrelayed(t *testing.T, burned uint64, offend func(n *ledgertest.Network, quill *ledgertest.Ledger)) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill"}}
	config.Settings.DowntimeWindow, config.Settings.DowntimeSlash = 10, chain.Percent
	r := found(t, config)
	quill := r.net.Consumer("quill")
	r.net.Run(3 * chain.Second)
	offend(r.net, quill)
	r.net.Run(relayedWithin + 20*chain.Second)
	r.take(t)
	_, err := r.audit()
	require.ErrorIs(t, err, errUnrelayed)

	quill.Cut = false
	r.net.Run(15 * chain.Second)
	r.take(t)
	require.Len(t, r.claims, 1)
	require.EqualValues(t, burned, r.claims[0].Burned)
	_, err = r.audit()
	require.NoError(t, err)
}

func TestAReportOfDowntimeThatNoRelayBringsIsNoticed(t *testing.T) {
	requireUnrelayed(t, 100, func(_ *ledgertest.Network, quill *ledgertest.Ledger) {
		quill.Cut, quill.Absent = true, []string{"v1"}
	})
}

func TestGraverEvidenceThatNoRelayBringsIsNoticed(t *testing.T) {
	requireUnrelayed(t, 500+100, func(n *ledgertest.Network, quill *ledgertest.Ledger) {
		early := quill.DoubleSign("v1", quill.Head().Height)
		n.Do("alice", delegate("v1", 2000))
		n.Run(3 * chain.Second)
		graver := quill.DoubleSign("v1", quill.Head().Height)
		quill.Offer(early)
		n.Run(10 * chain.Second)
		quill.Cut = true
		quill.Offer(graver)
	})
}

func TestEvidenceThatTheProviderHasFromElsewhereNeedsNoRelay(t *testing.T) {
	r := found(t, ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(4, 100_000), Consumers: []string{"quill"}})
	quill := r.net.Consumer("quill")
	r.net.Run(3 * chain.Second)
	evidence := quill.DoubleSign("v3", quill.Head().Height)
	quill.Cut = true
	quill.Offer(evidence)
	r.net.Provider.Offer(evidence)
	r.net.Run(relayedWithin + 5*chain.Second)
	r.take(t)
	require.EqualValues(t, 1, quill.Head().Log.Length)
	_, err := r.audit()
	require.NoError(t, err)
}
