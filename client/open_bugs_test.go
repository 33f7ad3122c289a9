package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

func TestAHistoryWithoutTwoLinesThatCancelIsRefused(t *testing.T) {
	w := newWorld(t, 0)
	w.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", pay(bob, 500)...)
		n.Step()
		n.Consumer("quill").Send("bob", pay(carol, 500)...)
		n.Step()
	})
	indexed := w.ServeIndexed("quill", 2)
	read := func() (lines int, failure error) {
		for entries, err := range w.quill().At(indexed.URL).History(t.Context(), bob) {
			lines, failure = lines+len(entries), err
		}
		return lines, failure
	}
	lines, err := read()
	require.NoError(t, err)
	require.Equal(t, 3, lines)
	lieIn(func(r *harborv1.GetHistoryResponse) { r.Blocks = nil })(indexed)
	_, err = read()
	knownbug.Expect(t, "known-13-history-omits-lines", func(t require.TestingT) { require.Error(t, err) })
}

func TestAReceiptWithoutItsMemoAndBodyIsRefused(t *testing.T) {
	w := runningWorld(t)
	c := w.connect(w.profile(), client.Options{})
	quill := c.Open("quill", 1, 1)
	tx, err := client.Sign(quill.Domain(), alice, client.Draft{Operations: pay(bob, 25), Memo: "order 7"})
	require.NoError(t, err)
	receipt, err := quill.Send(t.Context(), tx)
	require.NoError(t, err)
	require.NoError(t, c.VerifyReceipt(t.Context(), receipt))
	receipt.Memo, receipt.TxBody = "", nil
	err = c.VerifyReceipt(t.Context(), receipt)
	knownbug.Expect(t, "known-29-stripped-receipt-verifies", func(t require.TestingT) { require.Error(t, err) })
}

func TestAReceiptOfReplacedValidatorsVerifiesOffline(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	receipt := s.paidOn("quill", 1)
	s.foundersArePaid()
	online := s.connect(s.freshProfile(), client.Options{})
	require.NoError(t, online.VerifyReceipt(t.Context(), receipt))
	profile := online.Profile()
	profile.Providers, profile.URLs = nil, nil
	err := s.connect(profile, client.Options{}).VerifyReceipt(t.Context(), receipt)
	knownbug.Expect(t, "gap-vault-cannot-verify-old-receipt", func(t require.TestingT) { require.NoError(t, err) })
}
