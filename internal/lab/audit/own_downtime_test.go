package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// ownOutage has v1 miss some of the provider's blocks and do its duty, and then stop. It returns the earlier of
// the two charged heights, and the event that records it.
func ownOutage(t *testing.T) (r *recording, onset *chain.Event, height uint64) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000)}
	config.Settings.DowntimeWindow = 40
	r = found(t, config)
	n := r.net
	for _, attends := range []bool{false, true, false, false, true} {
		if n.Provider.Absent = nil; !attends {
			n.Provider.Absent = []string{"v1"}
		}
		n.Step()
	}
	n.Provider.Absent = []string{"v1"}
	n.Run(50 * chain.Second)
	r.take(t)
	b, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDowntime)
	// The window opened at block 6, whose P is 5.
	height = 5
	i := slices.Index(b.ownEvents(), chain.Event{Kind: provider.EventProven, Subject: fmt.Sprint("v1/downtime/", height)})
	require.GreaterOrEqual(t, i, 0)
	return r, &b.ownEvents()[i], height
}

func TestTheProvidersOwnOutageIsChargedAtExactlyItsOnset(t *testing.T) {
	r, _, _ := ownOutage(t)
	_, err := r.audit()
	require.NoError(t, err)

	r, onset, _ := ownOutage(t)
	onset.Kind, r.claims[0].ProviderHeight = "nothing", r.claims[0].BanHeight-2
	r.requireViolation(t, OnePenalty, "its penalty ignores that")

	// That is the onset of a window from block 4, at which the one before was still open.
	r, onset, height := ownOutage(t)
	onset.Subject, r.claims[0].ProviderHeight = fmt.Sprint("v1/downtime/", height-2), height-2
	r.requireViolation(t, OnePenalty, "which no new evidence proves")
}
