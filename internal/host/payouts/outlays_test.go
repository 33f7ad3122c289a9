package payouts

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/internal/storage/disk"
)

func TestAKeptSearchDoesNotCountWhileNoNodeShowsItsLastBlock(t *testing.T) {
	n, _ := quillInAWindow(t)
	node := n.Serve("quill")
	quill := clientOf(t, n, map[string]*servertest.Port{"quill": node}).Open("quill", 1, 1)
	b, _ := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	void, path := b.searched.stretch, t.TempDir()
	void.Outlays, void.Time = []outlay{{Purpose: b.purposeOf(b.Payments[0])}}, void.Time-1
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)
	journal, _, err := disk.OpenJournal(dir, journalFile)
	require.NoError(t, err)
	require.NoError(t, errors.Join(journal.Append(codec.Encode(&void)), journal.Close(), dir.Close()))
	n.Edit(func(n *ledgertest.Network) { n.Run(3 * chain.Second) })
	node.Lie(func(answer proto.Message) {
		if header, is := answer.(*harborv1.GetHeaderResponse); is && header.GetBlock().GetHeader().GetHeight() == void.Before-1 {
			proto.Reset(answer)
		}
	})
	_, err = b.searched.reader.readKept(t.Context(), path, stretch{Ledger: 1})
	require.ErrorContains(t, err, "still stands")
}
