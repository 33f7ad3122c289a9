package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// statusAmong returns what a new client makes of a transaction, if more nodes close quill at its last block with those keys.
func (w *retiredWorld) statusAmong(profile client.Profile, asked *servertest.Port, tx *chain.Tx, closers ...string) string {
	for _, closer := range closers {
		port := w.Serve("quill")
		port.Behave(servertest.Conduct{Closes: closer})
		profile.URLs["quill"] = append(profile.URLs["quill"], port.URL)
	}
	found, err := w.connect(profile, client.Options{}).Open("quill", 1, 1).At(asked.URL).Transaction(w.t.Context(), tx.ID, 0)
	require.NoError(w.t, err)
	return found.Status
}

func TestARetiredLedgersLastTransactionsGetAFinalStatusWithoutASuccessor(t *testing.T) {
	w := newRetiredWorld(t)
	require.Equal(t, api.StatusExpired, w.statusAmong(w.profile(), w.good, w.lost, "v0", "v1", "v3"))
	require.Equal(t, api.StatusSucceeded, w.statusAmong(w.profile(), w.good, w.saved, "v0", "v1", "v3"))
	require.Equal(t, api.StatusUnknown, w.statusAmong(w.profile(), w.bad, w.saved, "v0", "v1", "v3"), "they closed it at a later block")
	require.Equal(t, api.StatusUnknown, w.statusAmong(w.profile(), w.good, w.lost, "v0", "v1", "v1", "carol"), "half of the power is no quorum")
}

// statusOncePaid is that of a transaction that no block holds, after all who close the ledger have left and been paid.
func statusOncePaid(t *testing.T) string {
	s := newSuccession(t, chain.NewestRules)
	s.paidOn("quill", 25)
	s.retireQuill()
	w := &retiredWorld{world: s.world}
	var last chain.Time
	s.Edit(func(n *ledgertest.Network) {
		last = n.Consumer("quill").Head().Time
		foundersLeave(n)
		n.Run(3 * chain.Minute)
	})
	s.Run()
	return w.statusAmong(s.freshProfile(), s.good, w.expiringAt(last+1), "v0", "v1", "v2", "v3")
}

func TestValidatorsWhoHaveBeenPaidCannotCloseALedger(t *testing.T) {
	require.Equal(t, api.StatusUnknown, statusOncePaid(t))
}

func TestAFinalStatusOutlastsTheValidatorsWhoClosedTheLedger(t *testing.T) {
	status := statusOncePaid(t)
	knownbug.Expect(t, "known-11-unknown-for-ever", func(t require.TestingT) { require.Equal(t, api.StatusExpired, status) })
}
