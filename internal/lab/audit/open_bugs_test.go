package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger/ledgertest"
)

// expectUnrelayed plays an offence of v1 that ends with quill cut off, and audits once a relay is overdue.
// It then lets a relay through, and demands the burn that shows that quill did hold something.
func expectUnrelayed(t *testing.T, burned uint64, offend func(n *ledgertest.Network, quill *ledgertest.Ledger)) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill"}}
	config.Settings.DowntimeWindow, config.Settings.DowntimeSlash = 10, chain.Percent
	r := found(t, config)
	quill := r.net.Consumer("quill")
	r.net.Run(3 * chain.Second)
	offend(r.net, quill)
	r.net.Run(relayedWithin + 20*chain.Second)
	r.take(t)
	_, err := r.audit()

	quill.Cut = false
	r.net.Run(15 * chain.Second)
	r.take(t)
	require.Len(t, r.claims, 1)
	require.EqualValues(t, burned, r.claims[0].Burned)
	knownbug.Expect(t, "audit-misses-unrelayed-evidence", func(t require.TestingT) { require.ErrorIs(t, err, errUnrelayed) })
}

func TestAReportOfDowntimeThatNoRelayBringsIsNoticed(t *testing.T) {
	expectUnrelayed(t, 100, func(_ *ledgertest.Network, quill *ledgertest.Ledger) {
		quill.Cut, quill.Absent = true, []string{"v1"}
	})
}

func TestGraverEvidenceThatNoRelayBringsIsNoticed(t *testing.T) {
	expectUnrelayed(t, 500+100, func(n *ledgertest.Network, quill *ledgertest.Ledger) {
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

// offerOwn accepts a charge from any of the openings, and demands none if there are several.
func TestAWindowThatFollowsAnotherHasOneOpening(t *testing.T) {
	absent := func(uint64) stakemodel.Duty { return stakemodel.Duty{Seated: true, Window: 40} }
	require.Equal(t, []uint64{1}, stakemodel.Openings(40, absent))
	openings := stakemodel.Openings(82, absent)
	knownbug.Expect(t, "audit-lax-on-own-downtime", func(t require.TestingT) { require.Len(t, openings, 1) })
}
