package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/client"
	"harbor/internal/node/server/servertest"
)

// endOfFollower returns the error that ends a follower.
func endOfFollower(ctx context.Context, l *client.Ledger, filter client.EventFilter) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, 90*time.Second)
	defer cancel()
	filter.Follow = true
	for _, err := range l.Events(ctx, filter) {
		failure = err
	}
	return failure
}

func TestAFollowerIsToldThatItsNodeIsCutOff(t *testing.T) {
	w := runningWorld(t)
	w.mustPay(w.quill(), 1)
	w.bad.Behave(servertest.Conduct{Lagging: true, NoQuorum: true})
	ctx, stop := context.WithCancelCause(t.Context())
	defer stop(nil)
	errTold := errors.New("it was told")
	waiting := func(cause error) {
		if errors.Is(cause, client.ErrUnknownStanding) {
			stop(errTold)
		}
	}
	quill := w.connect(w.profile(), client.Options{Patience: 3 * time.Second}).Open("quill", 1, 1).At(w.bad.URL)
	require.ErrorIs(t, endOfFollower(ctx, quill, client.EventFilter{Waiting: waiting}), errTold)
}

func TestAFollowerRefusesACursorThatTheLedgerHasNotReached(t *testing.T) {
	w := runningWorld(t)
	filter := client.EventFilter{After: client.Cursor{Height: 1_000_000, Index: 1, Ledger: 1}}
	require.ErrorContains(t, endOfFollower(t.Context(), w.quill(), filter), "past the newest block")
}

func TestANodeThatGivesOneBlockAtATimeLosesItsTurn(t *testing.T) {
	w, _ := newSparseHistory(t)
	quill := w.quill()
	_, err := quill.Header(t.Context(), 110)
	require.NoError(t, err)
	lieIn(func(r *harborv1.GetBlocksResponse) { r.Blocks = r.Blocks[:min(len(r.Blocks), 1)] })(w.bad)
	quill.Prefer(0)
	pages := 0
	for from := uint64(1); from <= 110; pages++ {
		blocks, err := quill.Blocks(t.Context(), client.BlockRange{From: from, Results: true})
		require.NoError(t, err)
		from += uint64(len(blocks))
	}
	require.Less(t, pages, 50, "for 110 blocks")
}

func TestANodeThatGivesOneBlockAtATimeHoldsBackNoDeposit(t *testing.T) {
	w, _ := newSparseHistory(t)
	quill := w.quill()
	_, err := quill.Header(t.Context(), 110)
	require.NoError(t, err)
	var pages atomic.Int64
	lieIn(func(r *harborv1.GetBlocksResponse) { r.Blocks = r.Blocks[:min(len(r.Blocks), 1)]; pages.Add(1) })(w.bad)
	quill.Prefer(0)
	_, amounts := depositsOf(t, quill, client.Cursor{})
	require.Equal(t, []uint64{20, 40, 60, 80, 100}, amounts)
	require.Less(t, pages.Load(), int64(50), "of 110 blocks")
}
