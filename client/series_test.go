package client_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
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
	_, err := quill.SendSeries(ctx, alice, payments300()[:3])
	require.ErrorAs(t, err, new(*client.Undecided))
	stop, _ := errors.AsType[*client.SeriesError](err)

	for _, tx := range stop.Signed {
		_, err := quill.Send(t.Context(), tx)
		require.NoError(t, err)
	}
	require.EqualValues(t, 3, w.paid(quill))
}
