package client_test

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

type historyReader func(*client.Ledger, context.Context, chain.Address) iter.Seq2[[]client.Entry, error]

func TestAHistoryIsWholeOrRefused(t *testing.T) {
	t.Run("proven", func(t *testing.T) { requireWholeOrRefused(t, (*client.Ledger).History) })
	t.Run("trusting the index", func(t *testing.T) { requireWholeOrRefused(t, (*client.Ledger).HistoryTrustingIndex) })
}

func requireWholeOrRefused(t *testing.T, history historyReader) {
	w := newWorld(t, 0)
	w.Step()
	quill, balances := w.quill(), []uint64{ledgertest.Funds}
	for amount := range uint64(70) {
		w.good.Submit([][]byte{w.payment(quill, amount+1, 0).Raw}, false, nil)
		w.Step()
		balances = append(balances, balances[amount]+amount+1)
	}
	indexed := w.ServeIndexed("quill", 50)
	read := func() (got []uint64, _ error) {
		for entries, err := range history(w.quill().At(indexed.URL), t.Context(), bob) {
			if err != nil {
				return nil, err
			}
			for _, entry := range entries {
				got = append(got, entry.Balance)
			}
		}
		return got, nil
	}
	got, err := read()
	require.NoError(t, err)
	require.Equal(t, balances, got)

	for cause, lie := range map[string]func(*harborv1.GetHistoryResponse){
		"left something out": func(m *harborv1.GetHistoryResponse) { m.Blocks = m.Blocks[1:] },
		"out of order":       func(m *harborv1.GetHistoryResponse) { m.Blocks = slices.Repeat(m.Blocks, 2) },
		"false results":      func(m *harborv1.GetHistoryResponse) { m.Blocks[0].Results.EncodedResults[0][40]++ },
		"its transaction":    func(m *harborv1.GetHistoryResponse) { m.Blocks[0].Transactions = m.Blocks[1].Transactions },
		"false proof":        func(m *harborv1.GetHistoryResponse) { m.OpeningProof = nil },
		"other blocks":       func(m *harborv1.GetHistoryResponse) { m.ToHeight = 0 },
	} {
		indexed.Lie(func(answer proto.Message) {
			if m, is := answer.(*harborv1.GetHistoryResponse); is {
				lie(m)
			}
		})
		_, err := read()
		require.ErrorContains(t, err, cause)
	}
}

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
	lines, err = read()
	require.ErrorContains(t, err, "left something out")
	require.Zero(t, lines, "a page with a gap is yielded")

	// Nor can the node hide the same blocks from the check.
	indexed.Lie(func(answer proto.Message) {
		switch m := answer.(type) {
		case *harborv1.GetHistoryResponse:
			m.Blocks = nil
		case *harborv1.GetBlocksResponse:
			m.Blocks = nil
		}
	})
	_, err = read()
	require.ErrorContains(t, err, "cannot be shown to be complete")
}

func TestAHistoryEndsAtTheFirstEntryThatATakeoverHasUndone(t *testing.T) {
	w := newTakeover(t, chain.FairRules, func(quill *ledgertest.Ledger) { quill.Send("alice", pay(bob, 100)...) })
	indexed := w.ServeIndexed("quill", w.height)
	var amounts []uint64
	var err error
	for entries, failure := range w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(indexed.URL).History(t.Context(), bob) {
		for _, entry := range entries {
			amounts = append(amounts, entry.Amount)
		}
		err = failure
	}
	require.ErrorAs(t, err, new(*client.Undone))
	require.Equal(t, []uint64{ledgertest.Funds, 1, 2}, amounts)
}

func TestANodeThatKnowsItsStateToBeUndoneStillGivesTheHistoryThatIsKept(t *testing.T) {
	w := newTakeover(t, chain.FairRules, func(quill *ledgertest.Ledger) { quill.Send("alice", pay(carol, 100)...) })
	indexed := w.ServeIndexed("quill", w.height)
	indexed.Behave(servertest.Conduct{Undone: true})
	var amounts []uint64
	for entries, err := range w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(indexed.URL).History(t.Context(), bob) {
		require.NoError(t, err)
		for _, entry := range entries {
			amounts = append(amounts, entry.Amount)
		}
	}
	require.Equal(t, []uint64{ledgertest.Funds, 1, 2}, amounts)
}

func TestAHistoryFailsIfATakeoverUndoesAnEntryThatItsCallerHolds(t *testing.T) {
	t.Parallel()
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}))
	w.Edit(func(n *ledgertest.Network) { n.Step() })
	var takeOver func()
	var height uint64
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		launch := n.NewSuccessor("heir", quill)
		quill.Send("alice", pay(bob, 100)...)
		n.Step()
		height = quill.Head().Height
		takeOver = func() {
			quill.Stopped = true
			n.Pass(provider.Motion{Retire: new(quill.ID())})
			n.RunUntil(chain.Day, func() bool {
				return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
			})
			n.LaunchAs(launch)
			n.Step()
		}
	})
	quill := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(w.ServeIndexed("quill", height).URL)
	var err error
	for entries, failure := range quill.History(t.Context(), bob) {
		if err = failure; len(entries) > 0 && entries[len(entries)-1].Amount == 100 {
			w.skip(func(*ledgertest.Network) { takeOver() })
		}
	}
	require.ErrorAs(t, err, new(*client.Undone))
}
