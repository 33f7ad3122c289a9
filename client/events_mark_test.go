package client_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// cursorAfter returns the cursor of a reader that has read a block.
func cursorAfter(t *testing.T, l *client.Ledger, height uint64) (cursor client.Cursor) {
	for page, err := range l.Events(t.Context(), client.EventFilter{OneLedger: true, After: client.Cursor{Height: height, Ledger: l.Domain().Ledger}}) {
		require.NoError(t, err)
		cursor = page.Cursor
		break
	}
	require.NotZero(t, cursor.Mark)
	return cursor
}

func TestAMarkThatNoNodeCanCheckStopsOnlyAReaderThatNeedsItsBlock(t *testing.T) {
	w := newWorld(t, time.Hour)
	var paidAt chain.Time
	w.Edit(func(n *ledgertest.Network) {
		n.Run(2200 * chain.Second)
		n.Consumer("quill").Send("alice", pay(bob, 7)...)
		paidAt = n.Consumer("quill").Head().Time
		n.Step()
	})
	stored := cursorAfter(t, w.quill(), 10)
	w.Edit(func(*ledgertest.Network) {
		require.NoError(t, w.bad.Blocks().Prune(2100))
		for more := true; more; {
			var err error
			more, err = w.bad.Blocks().Sweep(math.MaxUint64)
			require.NoError(t, err)
		}
	})
	w.Run()
	deposits, _, err := readEvents(t, w.quill().At(w.bad.URL), client.EventFilter{After: stored, Period: client.Period{Since: paidAt}})
	require.NoError(t, err)
	require.Len(t, deposits, 1)

	needsAll := client.EventFilter{After: stored, Period: client.Period{Since: 1}}
	_, _, err = readEvents(t, w.quill().At(w.bad.URL), needsAll)
	require.ErrorIs(t, err, client.ErrPruned)
	require.ErrorIs(t, endOfFollower(t.Context(), w.quill().At(w.bad.URL), needsAll), client.ErrPruned)
}

func TestAReaderOfOneLedgerResumesAmongUndoneBlocks(t *testing.T) {
	w := newTakeover(t, chain.WideRules, func(quill *ledgertest.Ledger) { quill.Send("alice", pay(bob, 100)...) })
	quill, err := w.connect(w.profile(), client.Options{}).Ledger(t.Context(), "1")
	require.NoError(t, err)
	_, end, err := readEvents(t, quill, client.EventFilter{OneLedger: true})
	require.NoError(t, err)
	require.Greater(t, end.Height, w.height+2)
	for _, after := range []client.Cursor{end, cursorAfter(t, quill, w.height+1)} {
		for _, since := range []chain.Time{0, 1} {
			_, _, err = readEvents(t, quill, client.EventFilter{OneLedger: true, After: after, Period: client.Period{Since: since}})
			require.NoError(t, err, "after %v since %v", after, since)
		}
	}
}

func TestAReaderDoesNotEndAtALastBlockThatWasReplaced(t *testing.T) {
	t.Parallel()
	// Two networks with one genesis stand for the histories before and after the block was given up.
	config := ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}
	history := func(paid uint64) (w *world) {
		w = serveWorld(t, servertest.NewOf(t, config))
		w.Edit(func(n *ledgertest.Network) {
			quill := n.Consumer("quill")
			quill.Send("alice", pay(bob, paid)...)
			n.Pass(provider.Motion{Retire: new(quill.ID())})
			n.RunUntil(chain.Day, func() bool {
				return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
			})
			n.Close("quill")
			require.NotNil(t, quill.End())
		})
		return w
	}
	lost, standing := history(500), history(7000)
	profile := standing.profile()
	profile.URLs = map[string][]string{"quill": {lost.good.URL}}
	quill, err := standing.connect(profile, client.Options{}).Ledger(t.Context(), "1")
	require.NoError(t, err)
	_, _, err = readEvents(t, quill, client.EventFilter{Account: bob})
	require.ErrorIs(t, err, client.ErrCursorUndone)
}
