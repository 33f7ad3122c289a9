package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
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
