package payouts

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/host/home"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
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

func TestAKeptSearchIsNotExtendedUnlessItsLastBlockIsShownToStand(t *testing.T) {
	n, _ := quillInAWindow(t)
	node := n.Serve("quill")
	b, _ := searchedBatch(t, toBob(n.Checkpoint().Network, 1), clientOf(t, n, map[string]*servertest.Port{"quill": node}).Open("quill", 1, 1))
	void, path := b.searched.stretch, t.TempDir()
	void.Outlays, void.Time = []outlay{{Purpose: b.purposeOf(b.Payments[0])}}, void.Time-1
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)
	journal, _, err := disk.OpenJournal(dir, journalFile)
	require.NoError(t, err)
	require.NoError(t, errors.Join(journal.Append(codec.Encode(&void)), journal.Close(), dir.Close()))
	n.Edit(func(n *ledgertest.Network) { n.Step() })
	node.Lie(func(answer proto.Message) {
		if header, is := answer.(*harborv1.GetHeaderResponse); is {
			header.Reset()
		}
	})
	_, _ = b.searched.reader.readKept(t.Context(), path, stretch{Ledger: 1})
	reader := b.searched.reader
	reader.ledger = clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
	found, err := reader.readKept(t.Context(), path, stretch{Ledger: 1})
	require.NoError(t, err)
	require.Empty(t, found.Outlays)
}

func TestARunDoesNotSearchOnFromABlockThatWasReplaced(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, _ := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	b.searched.Time--
	n.Edit(func(n *ledgertest.Network) { n.Step() })
	require.ErrorIs(t, b.searchOn(t.Context()), client.ErrCursorUndone)
}

func TestARowIsNotPaidByAReplacedBlockThatHasBeenPruned(t *testing.T) {
	n, _ := quillInAWindow(t)
	node := n.Serve("quill")
	quill := clientOf(t, n, map[string]*servertest.Port{"quill": node}).Open("quill", 1, 1)
	b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1, 2, 3, 4, 5), quill)
	require.NoError(t, b.prepare(b.due(), sign))
	var full, late *chain.Header
	n.Edit(func(n *ledgertest.Network) {
		ledger := n.Consumer("quill")
		ledger.Pool(b.Payments[0].open)
		ledger.Pool(b.Payments[1].open)
		n.Step()
		full = ledger.HeaderAt(ledger.Head().Height)
		n.Run(2 * chain.Minute)
		ledger.Send("bob", payments.Pay.With(payments.Payment{To: bob, Amount: 1}))
		n.Step()
		late = ledger.HeaderAt(ledger.Head().Height)
		n.Run(8 * chain.Minute)
	})
	require.NoError(t, node.Blocks().Prune(550))
	// Release 0.4.0 noted no times.
	for i, noted := range []chain.Header{*full, {Height: full.Height}, {Height: full.Height, Time: full.Time - 1}, {Height: full.Height + 1}, {Height: late.Height}} {
		b.Payments[i].payAt(1, noted.Height)
		b.Payments[i].savedAt = noted.Time
	}
	require.NoError(t, b.record.note(b.Payments))
	kept, err := peekRecord(b.path())
	require.NoError(t, err)
	b.Payments, _ = replay(b.order.Network, kept.notes)
	require.NoError(t, b.reopenVoid(t.Context(), quill))
	require.Equal(t, b.Payments[2:], b.Unpaid())
	require.Empty(t, b.due(), "a later block may hold them")
}

func TestARowIsNotPaidByAReplacedBlockOfALedgerThatWasTakenOver(t *testing.T) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}})
	order := toBob(n.Checkpoint().Network, 1, 2)
	b, err := Open(t.Context(), home.Home(t.TempDir()), order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, b.Close()) }()
	n.Edit(func(n *ledgertest.Network) {
		require.NoError(t, b.prepare(b.Payments, signerOf(order, n.Now.Add(5*chain.Second))))
		ledger := n.Consumer("quill")
		ledger.Pool(b.Payments[0].open)
		n.Step()
		for _, p := range b.Payments {
			p.payAt(1, ledger.Head().Height)
		}
		n.Run(10 * chain.Second)
		launch := n.NewSuccessor("heir", ledger)
		retire(n, ledger)
		n.LaunchAs(launch)
		n.Step()
	})
	c := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill"), "heir": n.Serve("heir")})
	require.NoError(t, b.Settle(t.Context(), c, c.Open("heir", 2, 2)))
	require.Equal(t, b.Payments[1:], b.due())
}

func TestAReaderMissesNoDepositInABlockThatReplacesOneThatItHasRead(t *testing.T) {
	// Two networks with one genesis stand for the histories before and after the block was given up.
	config := ledgertest.Config{Settings: chain.DefaultSettings(), Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}
	deposits := func(paid uint64, after client.Cursor) (amounts []uint64, stored []client.Cursor, _ error) {
		n := servertest.NewOf(t, config)
		payBob(n, paid)
		quill := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
		for page, err := range quill.Events(t.Context(), client.EventFilter{Account: bob, After: after}) {
			if err != nil {
				return nil, nil, err
			}
			for _, e := range page.Events {
				amounts, stored = append(amounts, e.Deposit.Amount), append(stored, e.Cursor)
			}
			if len(amounts) > 0 {
				stored = append(stored, page.Cursor)
			}
		}
		return amounts, stored, nil
	}
	amounts, stored, err := deposits(500, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, []uint64{500}, amounts)
	require.Greater(t, len(stored), 1)
	for _, given := range stored {
		var cursor client.Cursor
		require.NoError(t, cursor.UnmarshalText([]byte(given.String())))
		amounts, _, err = deposits(500, cursor)
		require.NoError(t, err)
		require.Empty(t, amounts)
		_, _, err = deposits(7000, cursor)
		require.ErrorIs(t, err, client.ErrCursorUndone, "after %v", cursor)
	}
	amounts, _, err = deposits(7000, client.Cursor{Height: stored[0].Height, Ledger: 1})
	require.NoError(t, err)
	require.Equal(t, []uint64{7000}, amounts, "from the start of that block, as the error advises")
}

func TestAnOldBatchRunsAgainAtANodeThatNeverHadItsBlock(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	require.NoError(t, b.prepare(b.due(), sign))
	var noted *chain.Header
	n.Edit(func(n *ledgertest.Network) {
		ledger := n.Consumer("quill")
		ledger.Pool(b.Payments[0].open)
		n.Step()
		noted = ledger.HeaderAt(ledger.Head().Height)
		n.Run(5 * chain.Second)
	})
	b.Payments[0].payAt(1, noted.Height)
	b.Payments[0].savedAt = noted.Time
	require.NoError(t, b.reopenVoid(t.Context(), quill))
	profile := client.Profile{Network: n.Checkpoint().Network, Checkpoint: n.Checkpoint(), Providers: []string{n.Serve("provider").URL}}
	hasty, err := client.New(profile, client.Options{Patience: time.Second})
	require.NoError(t, err)
	t.Cleanup(hasty.Close)
	err = b.reopenVoid(t.Context(), hasty.Open("quill", 1, 1).At(n.NewNode("quill", noted.Height+2).Serve().URL))
	knownbug.Expect(t, "old-batch-fails-at-late-follower", func(t require.TestingT) { require.NoError(t, err) })
}
