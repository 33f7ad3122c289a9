package client_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func (w *world) retireQuill() {
	w.Edit(func(n *ledgertest.Network) {
		quill := provider.LedgerRequest{ID: 1}
		n.Pass(provider.Motion{Retire: &quill.ID})
		n.RunUntil(chain.Hour, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, quill).State == provider.StateRetired
		})
	})
}

func TestARetiredLedgerVerifiesAfterAllItsSignersHaveBeenPaid(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	genuine, forged := s.paidOn("quill", 25), s.fork.paidOn("quill", 1_000_000)
	s.retireQuill()
	s.fork.retireQuill()
	s.Edit(func(n *ledgertest.Network) { foundersLeave(n); n.Run(3 * chain.Minute) })
	s.Run()
	connect := func() *client.Client { return s.connect(s.freshProfile(), client.Options{}) }

	require.NoError(t, connect().VerifyReceipt(t.Context(), genuine))
	require.ErrorContains(t, connect().VerifyReceipt(t.Context(), forged), "it is forged")
	require.EqualValues(t, 25, s.paid(connect().Open("quill", 1, 1)))
	_, err := connect().Open("quill", 1, 1).Export(t.Context(), filepath.Join(t.TempDir(), "state"))
	require.NoError(t, err)
	_, err = connect().Open("quill", 1, 1).At(s.fork.good.URL).Header(t.Context(), 0)
	require.ErrorContains(t, err, "it is forged", "another block at the tip's height")
}

func TestBlocksThatTheProviderNeverReadDoNotHideThoseThatItDid(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	read := s.paidOn("quill", 25)
	s.Edit(func(n *ledgertest.Network) {
		n.Run(70 * chain.Second)
		n.Consumer("quill").Cut = true
	})
	unread := s.paidOn("quill", 1)
	s.retireQuill()
	s.Edit(func(n *ledgertest.Network) { foundersLeave(n); n.Run(3 * chain.Minute) })
	s.Run()
	c := s.connect(s.freshProfile(), client.Options{})
	require.NoError(t, c.VerifyReceipt(t.Context(), read))
	require.ErrorContains(t, c.VerifyReceipt(t.Context(), unread), "have been replaced")
}
