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
