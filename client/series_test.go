package client_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func payments300() []client.Draft {
	return slices.Repeat([]client.Draft{{Operations: pay(bob, 1)}}, 300)
}

func TestASeriesIsSavedInOrderAndManyToABlock(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	receipts, err := quill.SendSeries(t.Context(), alice, payments300())
	require.NoError(t, err)
	require.True(t, slices.IsSortedFunc(receipts, func(a, b *client.Receipt) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Index, b.Index))
	}))
	require.Less(t, len(slices.CompactFunc(receipts, func(a, b *client.Receipt) bool { return a.Height == b.Height })), 300)
	require.EqualValues(t, 300, w.paid(quill))
}

func TestASeriesStopsAtTheFirstThatDoesNotSucceed(t *testing.T) {
	for want, spoilt := range map[string]client.Draft{
		"insufficient_funds": {Operations: pay(bob, chain.MaxAmount)},
		"invalid_operation":  {Operations: pay(bob, 0)},
		"the memo has":       {Operations: pay(bob, 1), Memo: strings.Repeat("m", 300)},
	} {
		t.Run(want, func(t *testing.T) {
			w, drafts := runningWorld(t), payments300()
			drafts[100] = spoilt
			quill := w.quill()
			receipts, err := quill.SendSeries(t.Context(), alice, drafts)
			require.ErrorContains(t, err, want)
			stop, _ := errors.AsType[*client.SeriesError](err)
			require.Equal(t, []int{100, 100}, []int{len(receipts), stop.Index})
			w.mustPay(quill, 1000)
			require.EqualValues(t, 1100, w.paid(quill))
		})
	}
}

func TestACancelledSeriesHandsBackWhatItSigned(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	ctx, cancel := context.WithCancel(t.Context())
	lieIn(func(*harborv1.Progress) { cancel() })(w.bad)
	// If this node were late, the other would save the series before it is cancelled.
	_, err := quill.At(w.bad.URL).SendSeries(ctx, alice, payments300()[:3])
	require.ErrorAs(t, err, new(*client.Undecided))
	stop, _ := errors.AsType[*client.SeriesError](err)

	for _, tx := range stop.Signed {
		_, err := quill.Send(t.Context(), tx)
		require.NoError(t, err)
	}
	require.EqualValues(t, 3, w.paid(quill))
}

// start65 starts a series of 65 payments on a ledger that seems stopped, and saves all but the last.
func (w *world) start65(ctx context.Context, t *testing.T) (await func() ([]*client.Receipt, *client.SeriesError)) {
	c := w.connect(w.profile(), client.Options{})
	c.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
	quill := c.Open("quill", 1, 1).At(w.good.URL)
	var receipts []*client.Receipt
	ended := make(chan error, 1)
	go func() {
		var err error
		receipts, err = quill.SendSeries(ctx, alice, payments300()[:65])
		ended <- err
	}()
	awaitHandedIn := func(count int) {
		require.Eventually(t, func() bool {
			distinct := map[chain.TxID]bool{}
			for _, id := range w.good.HandedIn() {
				distinct[id] = true
			}
			return len(distinct) == count
		}, time.Minute, 10*time.Millisecond)
	}
	awaitHandedIn(64)
	w.Step()
	awaitHandedIn(65)
	return func() ([]*client.Receipt, *client.SeriesError) {
		var stop *client.SeriesError
		require.ErrorAs(t, <-ended, &stop)
		return receipts, stop
	}
}

// seriesAcrossATakeover sends 65 payments. A successor takes over from before the last, whose receipt arrives afterwards.
func seriesAcrossATakeover(t *testing.T, isProviderDown bool) ([]*client.Receipt, *client.SeriesError) {
	t.Parallel()
	w := serveWorld(t, servertest.NewUnder(t, 0, ledgertest.Settings()))
	w.Step()
	await := w.start65(t.Context(), t)
	if isProviderDown {
		w.provider.Kill()
	}
	w.Edit(func(n *ledgertest.Network) {
		launch := n.NewSuccessor("heir", n.Consumer("quill"))
		n.Step()
		n.Consumer("quill").Stopped = true
		n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
		n.RunUntil(chain.Day, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
		n.LaunchAs(launch)
		n.Step()
	})
	return await()
}

func TestASeriesStopsAtWhatATakeoverHasUndone(t *testing.T) {
	receipts, stop := seriesAcrossATakeover(t, false)
	require.ErrorAs(t, stop, new(*client.Undone))
	require.Equal(t, []int{64, 64}, []int{len(receipts), stop.Index})
}

func TestASeriesThatATakeoverMayHaveUndoneHandsBackItsLastSuccess(t *testing.T) {
	receipts, stop := seriesAcrossATakeover(t, true)
	require.ErrorIs(t, stop, client.ErrUnchecked)
	require.ErrorAs(t, stop, new(*client.Undecided))
	require.Equal(t, []int{64, 64, 1}, []int{len(receipts), stop.Index, len(stop.Signed)})
}

func TestASeriesThatIsCancelledInAStallKeepsItsReceipts(t *testing.T) {
	t.Parallel()
	w := serveWorld(t, servertest.NewUnder(t, 0, ledgertest.Settings()))
	w.Step()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	await := w.start65(ctx, t)
	cancel()
	receipts, stop := await()
	require.NotErrorIs(t, stop, client.ErrUnchecked)
	require.ErrorIs(t, stop, context.Canceled)
	require.Equal(t, []int{stop.Index, 65 - stop.Index}, []int{len(receipts), len(stop.Signed)})
}

func TestASeriesThatStopsAtAnAlreadyDoneDraftWarnsAgainstSigningAfresh(t *testing.T) {
	require.ErrorContains(t, &client.SeriesError{Receipt: &client.Receipt{Failure: "already_done"}}, "sign neither afresh")
}
