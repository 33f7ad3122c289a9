package payouts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestARowIsNotPaidByABlockThatWasReplaced(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1, 2, 3), quill)
	require.NoError(t, b.prepare(b.due(), sign))
	kept, savedLater, lost := b.Payments[0], b.Payments[1], b.Payments[2]
	var replaced uint64
	n.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Pool(kept.open)
		n.Step()
		replaced = n.Consumer("quill").Head().Height
		n.Consumer("quill").Pool(savedLater.open)
		n.Run(2 * chain.Minute)
	})
	// The block that was given up held all three.
	for _, p := range b.Payments {
		p.open, p.Status, p.Height = nil, api.StatusSucceeded, replaced
	}
	require.NoError(t, b.Settle(t.Context(), nil, quill))
	require.Equal(t, []*Payment{lost}, b.due())
	require.Equal(t, replaced, kept.Height)
	require.Equal(t, replaced+1, savedLater.Height)
}
