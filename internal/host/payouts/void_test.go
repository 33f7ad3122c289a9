package payouts

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/disk"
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

func TestAKeptSearchCountsOnlyWhileItsLastBlockStands(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, _ := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	for earlier, counted := range []int{1, 0} {
		kept, path := b.searched.stretch, t.TempDir()
		kept.Outlays, kept.Time = []outlay{{Purpose: b.purposeOf(b.Payments[0])}}, kept.Time-chain.Time(earlier)
		dir, err := disk.OpenDir(path)
		require.NoError(t, err)
		journal, _, err := disk.OpenJournal(dir, journalFile)
		require.NoError(t, err)
		require.NoError(t, errors.Join(journal.Append(codec.Encode(&kept)), journal.Close(), dir.Close()))
		found, err := b.searched.reader.readKept(t.Context(), path, stretch{Ledger: 1})
		require.NoError(t, err)
		require.Len(t, found.Outlays, counted)
	}
}
