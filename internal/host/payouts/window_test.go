package payouts

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// searchedBatch opens an order in a new home, and returns its signer too.
func searchedBatch(t *testing.T, order Order, ledger *client.Ledger) (*Batch, func(*Payment) (*chain.Tx, error)) {
	b, err := Open(t.Context(), home.Home(t.TempDir()), order, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, b.Close()) })
	require.NoError(t, b.CheckLedger(t.Context(), ledger, Search{}, func(chain.Time) {}))
	guardOf := b.UseWindows(client.DefaultLifetime)
	return b, func(p *Payment) (*chain.Tx, error) {
		guard, pay := guardOf(p), payments.Pay.With(payments.Payment{To: p.To, Amount: p.Amount})
		return client.Sign(ledger.Domain(), alice, client.Draft{Operations: []chain.Operation{pay}, Expiry: guard.Expiry, Salt: &guard.Salt})
	}
}

// quillInAWindow returns a ledger that is an hour old, and at the start of a window.
func quillInAWindow(t *testing.T) (*servertest.Network, *client.Ledger) {
	n := servertest.NewOf(t, ledgertest.Config{
		Settings: chain.DefaultSettings(), Start: chain.TimeOf(time.Now().Add(-time.Hour).Truncate(time.Minute)), Consumers: []string{"quill"},
	})
	n.Edit(func(n *ledgertest.Network) { n.Step() })
	return n, clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
}

func TestTwoHomesThatSeeNothingOfEachOtherSignTheSameTransactions(t *testing.T) {
	n, quill := quillInAWindow(t)
	idsOf := func(amounts ...uint64) (ids []chain.TxID) {
		n.Edit(func(n *ledgertest.Network) { n.Step() })
		b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, amounts...), quill)
		require.NoError(t, b.prepare(b.due(), sign))
		for _, p := range b.Payments {
			ids = append(ids, p.ID)
		}
		return ids
	}
	first := idsOf(1, 2, 2)
	require.ElementsMatch(t, first, idsOf(2, 1, 2))
	require.NotEqual(t, first[1], first[2], "rows that are alike are two payments")
	require.NotEqual(t, first[0], idsOf(1, 3)[0], "so are those of two files")
}

func TestAWindowIsEnteredOnlyAfterTheLastOneIsSearched(t *testing.T) {
	for _, hasExpired := range []bool{true, false} {
		n, quill := quillInAWindow(t)
		b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
		payBob(n, 1)
		n.Edit(func(n *ledgertest.Network) { n.Run(chain.Minute) })
		if !hasExpired {
			b.searched.at = b.searched.at.Add(-time.Minute)
		}
		tx, err := sign(b.Payments[0])
		require.NoError(t, err)
		require.Less(t, tx.ID.Expiry(), b.searched.Time+window)
		require.ErrorIs(t, b.enterWindow(t.Context(), hasExpired), ErrOverlap)
	}
}

func TestARowThatHasFailedGetsAnotherTransactionInTheSameWindow(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	p := b.Payments[0]
	require.NoError(t, b.prepare(b.due(), sign))
	failed := p.ID
	p.open, p.Status = nil, api.StatusFailed
	next, err := sign(p)
	require.NoError(t, err)
	require.NotEqual(t, failed, next.ID)
	require.Equal(t, failed.Expiry(), next.ID.Expiry())
}

func TestARowThatHasUsedUpItsTriesWaitsForTheNextWindow(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for p, try := b.Payments[0], 0; try < 1<<32/chain.SaltsPerTry; try++ {
		b.searched.at = time.Now()
		require.NoError(t, b.enterWindow(ended, false))
		require.NoError(t, b.prepare(b.due(), sign))
		p.open, p.Status = nil, api.StatusFailed
	}
	b.searched.at = time.Now()
	require.ErrorIs(t, b.enterWindow(ended, false), context.Canceled)
}

// paySecond pays a batch that another home has paid since its search. It must finish, unless its window has ended meanwhile.
func paySecond(t *testing.T, b *Batch, ledger *client.Ledger, sign func(*Payment) (*chain.Tx, error)) (hasFinished bool) {
	windowEnds := time.Now().Add(b.timeLeft())
	if err := b.Pay(t.Context(), ledger, sign, func() {}); err != nil {
		require.ErrorIs(t, err, ErrOverlap)
		require.Less(t, time.Until(windowEnds), leastLeft)
		return false
	}
	require.Empty(t, b.Unpaid())
	return true
}

func TestTwoHomesPayEachRowOnce(t *testing.T) {
	n := servertest.New(t, time.Minute)
	n.Run()
	quill := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
	order := toBob(n.Checkpoint().Network, 1, 2, 2)
	one, signOne := searchedBatch(t, order, quill)
	other, signOther := searchedBatch(t, order, quill)
	require.NoError(t, one.Pay(t.Context(), quill, signOne, func() {}))
	require.Empty(t, one.Unpaid())
	paySecond(t, other, quill, signOther)
	held, err := client.Query(t.Context(), quill, app.Balance, app.BalanceRequest{Account: bob})
	require.NoError(t, err)
	require.EqualValues(t, ledgertest.Funds+5, held.Value)
}

func TestTwoHomesThatAllowDifferentFeesPayEachRowOnce(t *testing.T) {
	n, quill := quillInAWindow(t)
	var signed []*chain.Tx
	for maxFee := range uint64(2) {
		b, _ := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
		guard, pay := b.UseWindows(client.DefaultLifetime)(b.Payments[0]), payments.Pay.With(payments.Payment{To: bob, Amount: 1})
		tx, err := client.Sign(quill.Domain(), alice, client.Draft{Operations: []chain.Operation{pay}, MaxFee: maxFee, Expiry: guard.Expiry, Salt: &guard.Salt})
		require.NoError(t, err)
		signed = append(signed, tx)
	}
	var held uint64
	n.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Pool(signed[0])
		n.Consumer("quill").Pool(signed[1])
		n.Step()
		held = n.Consumer("quill").Balance("bob")
	})
	require.EqualValues(t, ledgertest.Funds+1, held)
}

func TestHomesThatAllowDifferentFeesAndEachWinSomeRowsBothLearnThatAllArePaid(t *testing.T) {
	n, quill := quillInAWindow(t)
	order := toBob(n.Checkpoint().Network, 1, 2, 2)
	one, signOne := searchedBatch(t, order, quill)
	other, signOther := searchedBatch(t, order, quill)
	require.NoError(t, one.prepare(one.due(), signOne))
	require.NoError(t, other.prepare(other.due(), func(p *Payment) (*chain.Tx, error) {
		tx, err := signOther(p)
		require.NoError(t, err)
		return client.Sign(quill.Domain(), alice, client.Draft{Operations: tx.Operations, MaxFee: 9, Expiry: tx.Guard.Expiry, Salt: &tx.Guard.Salt})
	}))
	winners := []*chain.Tx{one.Payments[0].open, other.Payments[1].open, one.Payments[2].open}
	losers := []*chain.Tx{other.Payments[0].open, one.Payments[1].open, other.Payments[2].open}
	n.Edit(func(n *ledgertest.Network) {
		for _, block := range [][]*chain.Tx{winners, losers, nil} {
			for _, tx := range block {
				n.Consumer("quill").Pool(tx)
			}
			n.Step()
		}
		require.EqualValues(t, ledgertest.Funds+5, n.Consumer("quill").Balance("bob"))
	})
	for _, b := range []*Batch{one, other} {
		require.NoError(t, b.send(t.Context(), quill, stillOpen(b.Payments), isUnsaved))
		require.True(t, slices.ContainsFunc(b.Payments, (*Payment).isForestalled))
		require.NoError(t, b.searchOn(t.Context()))
		kept, err := peekRecord(b.path())
		require.NoError(t, err)
		rows, _ := replay(order.Network, kept.notes)
		for i, winner := range winners {
			require.True(t, rows[i].IsPaid())
			require.Equal(t, winner.ID, rows[i].ID)
		}
		sent, err := b.readSent(t.Context(), b.path(), true)
		require.NoError(t, err)
		require.Len(t, sent, 3, "another batch of this home sees them too")
	}
}

func TestAHomeThatAllowsAnotherFeeLearnsThatTheRowIsPaid(t *testing.T) {
	n := servertest.New(t, time.Minute)
	n.Run()
	quill := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")}).Open("quill", 1, 1)
	order := toBob(n.Checkpoint().Network, 1)
	one, signOne := searchedBatch(t, order, quill)
	other, signOther := searchedBatch(t, order, quill)
	require.NoError(t, one.Pay(t.Context(), quill, signOne, func() {}))
	hasFinished := paySecond(t, other, quill, func(p *Payment) (*chain.Tx, error) {
		tx, err := signOther(p)
		require.NoError(t, err)
		return client.Sign(quill.Domain(), alice, client.Draft{Operations: tx.Operations, MaxFee: 9, Expiry: tx.Guard.Expiry, Salt: &tx.Guard.Salt})
	})
	own := other.Payments[0].newest
	require.Equal(t, own != nil && own.Guard == one.Payments[0].newest.Guard, hasFinished)
	require.Equal(t, one.Payments[0].ID, other.Payments[0].ID)
	held, err := client.Query(t.Context(), quill, app.Balance, app.BalanceRequest{Account: bob})
	require.NoError(t, err)
	require.EqualValues(t, ledgertest.Funds+1, held.Value)
}

func TestTwoHomesOfWhichOneSignsForLessThanAWindowPayEachRowOnce(t *testing.T) {
	n, quill := quillInAWindow(t)
	order := toBob(n.Checkpoint().Network, 1)
	usual, signUsual := searchedBatch(t, order, quill)
	brief, signBrief := searchedBatch(t, order, quill)
	brief.UseWindows(10 * time.Second)
	require.NoError(t, usual.prepare(usual.due(), signUsual))
	require.NoError(t, brief.prepare(brief.due(), signBrief))
	n.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Pool(usual.Payments[0].open)
		n.Consumer("quill").Pool(brief.Payments[0].open)
		n.Step()
		require.EqualValues(t, ledgertest.Funds+1, n.Consumer("quill").Balance("bob"))
	})
}

func TestARunSignsOnlyOnceTheWindowsEndIsWithinItsLifetime(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, _ := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	// However slow this test is, most of the window is left.
	b.searched.at = time.Now().Add(time.Hour)
	b.UseWindows(10 * time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, b.enterWindow(ctx, false), context.Canceled)
	b.UseWindows(2 * time.Hour)
	require.NoError(t, b.enterWindow(ctx, false))
}

func TestARowThatHasFailedForOneOfTwoHomesWithDifferentFeesIsPaidOnce(t *testing.T) {
	n, quill := quillInAWindow(t)
	b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	require.NoError(t, b.prepare(b.due(), sign))
	p := b.Payments[0]
	p.open, p.Status = nil, api.StatusFailed
	again, err := sign(p)
	require.NoError(t, err)
	// The other home is at its first try, and comes after the cause of the failure has gone.
	others, err := client.Sign(quill.Domain(), alice, client.Draft{Operations: again.Operations, MaxFee: 9, Expiry: p.newest.Guard.Expiry, Salt: &p.newest.Guard.Salt})
	require.NoError(t, err)
	require.NoError(t, b.prepare(b.due(), sign))
	n.Edit(func(n *ledgertest.Network) {
		for _, tx := range []*chain.Tx{others, again} {
			n.Consumer("quill").Pool(tx)
			n.Step()
		}
		require.EqualValues(t, ledgertest.Funds+1, n.Consumer("quill").Balance("bob"))
	})
	require.NoError(t, b.send(t.Context(), quill, b.Payments, isUnsaved))
	require.NoError(t, b.searchOn(t.Context()))
	require.True(t, p.IsPaid())
	require.Equal(t, others.ID, p.ID)
}

func TestARunDoesNotWaitForEverForTheNextWindowOfALedgerThatHasStopped(t *testing.T) {
	n, quill := quillInAWindow(t)
	n.Edit(func(n *ledgertest.Network) {
		n.Run(56 * chain.Second)
		n.Consumer("quill").Stopped = true
	})
	b, sign := searchedBatch(t, toBob(n.Checkpoint().Network, 1), quill)
	b.searched.at, b.searched.grewAt = b.searched.at.Add(-longestStill), b.searched.grewAt.Add(-longestStill)
	require.ErrorContains(t, b.Pay(t.Context(), quill, sign, func() {}), "has made no block since")
	require.Equal(t, StatusUnsent, b.Payments[0].Status)
}
