package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/client"
)

func TestFrozenProviderNodesDoNotMakeAnUndonePaymentASuccess(t *testing.T) {
	w := newRenamed(t)
	nodes := append(w.frozen("provider", 8), w.provider)
	found, err := w.user(nodes...).Open("quill", 1, 1).Transaction(t.Context(), w.undone.ID, 0)
	require.NoError(t, err)
	require.Equal(t, client.StatusUndone, found.Status)
	require.ErrorAs(t, w.user(nodes...).VerifyReceiptAnew(t.Context(), found.Receipt), new(*client.Undone))
}

func TestWithoutTheProviderASuccessOnAStoppedLedgerIsUnchecked(t *testing.T) {
	w := newRenamed(t)
	w.provider.Kill()
	c := w.connect(w.user(w.provider).Profile(), client.Options{})
	quill := c.Open("quill", 1, 1).At(w.good.URL)
	found, err := quill.Transaction(t.Context(), w.undone.ID, 0)
	require.NoError(t, err)
	require.Equal(t, client.StatusUnchecked, found.Status)
	require.ErrorIs(t, c.VerifyReceiptAnew(t.Context(), found.Receipt), client.ErrUnchecked)

	_, err = quill.Send(t.Context(), w.undone)
	require.ErrorIs(t, err, client.ErrUnchecked)
	require.ErrorAs(t, err, new(*client.Undecided))
}

func TestWithoutTheProviderASuccessOnARunningLedgerStands(t *testing.T) {
	w := runningWorld(t)
	w.provider.Kill()
	receipt := w.mustPay(w.connect(w.profile(), client.Options{}).Open("quill", 1, 1), 5)
	found, err := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).Transaction(t.Context(), receipt.ID, 0)
	require.NoError(t, err)
	require.Equal(t, api.StatusSucceeded, found.Status)
}

func TestAWrongClockNeedsNoProviderOnARunningLedger(t *testing.T) {
	for _, lead := range []time.Duration{6 * time.Second, -30 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			w := runningWorld(t)
			w.provider.Kill()
			c := w.connect(w.profile(), client.Options{})
			c.SetClock(func() time.Time { return time.Now().Add(lead) })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			quill := c.Open("quill", 1, 1)
			_, err := quill.Send(ctx, w.payment(quill, 5, 0))
			require.NoError(t, err)
		})
	}
}

// userAt returns a client whose clock stands so far after the old ledger's last block.
func (w *renamed) userAt(lead time.Duration) *client.Client {
	c := w.connect(w.user(w.provider).Profile(), client.Options{})
	last, err := w.user(w.provider).Open("quill", 1, 1).At(w.good.URL).Header(w.t.Context(), 0)
	require.NoError(w.t, err)
	c.SetClock(func() time.Time { return last.Header.Time.Std().Add(lead) })
	return c
}

// undoneAt looks up the undone payment with such a client.
func (w *renamed) undoneAt(lead time.Duration) string {
	c := w.userAt(lead)
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	found, err := c.Open("quill", 1, 1).At(w.good.URL).Transaction(ctx, w.undone.ID, 0)
	require.NoError(w.t, err)
	require.NoError(w.t, ctx.Err(), "it ends by itself")
	return found.Status
}

func TestASlowClockDoesNotMakeAnUndonePaymentASuccess(t *testing.T) {
	w := newRenamed(t)
	require.Equal(t, client.StatusUndone, w.undoneAt(-5*time.Minute))
	w.provider.Kill()
	require.Equal(t, client.StatusUnchecked, w.undoneAt(-5*time.Minute))
}

func TestAClockThatShowsTheTimeOfTheLastBlockDoesNotMakeAnUndonePaymentASuccess(t *testing.T) {
	require.Equal(t, client.StatusUndone, newRenamed(t).undoneAt(0))
}

func TestAClockThatShowsTheTimeOfTheLastBlockGivesNoUndoneEvent(t *testing.T) {
	w := newRenamed(t)
	deposits, _, err := readEvents(t, w.userAt(0).Open("quill", 1, 1), client.EventFilter{Account: bob})
	require.NoError(t, err)
	var sum uint64
	for _, deposit := range deposits {
		sum += deposit.Amount
	}
	require.EqualValues(t, 1+3, sum)
}

// hurried always has a second left, so that no test races its deadline.
type hurried struct{ context.Context }

func (hurried) Deadline() (time.Time, bool) { return time.Now().Add(time.Second), true }

// seemingToRun returns the old ledger of a client that has seen its last block, and takes that as recent.
func (w *renamed) seemingToRun() (quill *client.Ledger, last uint64) {
	quill = w.userAt(0).Open("quill", 1, 1).At(w.good.URL)
	newest, err := quill.Header(w.t.Context(), 0)
	require.NoError(w.t, err)
	return quill, newest.Header.Height
}

func TestAShortDeadlineIsNotSpentOnTheProvider(t *testing.T) {
	w, _ := worldWithADeposit(t)
	w.withProviderFrozen(t, time.Hour, func(t *testing.T, c *client.Client) {
		require.NoError(t, c.Open("quill", 1, 1).CheckKept(withinASecond(t), 1))
	})
}

func TestInAHurryAClockThatShowsTheTimeOfTheLastBlockDoesNotKeepAnUndoneBlock(t *testing.T) {
	quill, last := newRenamed(t).seemingToRun()
	require.ErrorAs(t, quill.CheckKept(hurried{t.Context()}, last), new(*client.Undone))
}

func TestWithoutTheProviderAClockThatShowsTheTimeOfTheLastBlockLeavesASuccessUnchecked(t *testing.T) {
	w := newRenamed(t)
	w.provider.Kill()
	status := w.undoneAt(0)
	require.Equal(t, client.StatusUnchecked, status)
}

func TestNeitherASenderNorVerifyReceiptCallsAnUndonePaymentASuccess(t *testing.T) {
	w := newRenamed(t)
	c := w.user(w.provider)
	found, err := c.Open("quill", 1, 1).Transaction(t.Context(), w.undone.ID, 0)
	require.NoError(t, err)
	assert.ErrorAs(t, c.VerifyReceipt(t.Context(), found.Receipt), new(*client.Undone))
	// A new client gives the provider only a moment.
	assert.Eventually(t, func() bool {
		return errors.As(w.user(w.provider).VerifyReceipt(t.Context(), found.Receipt), new(*client.Undone))
	}, time.Minute, 100*time.Millisecond)

	sender, outcome := w.user(w.provider).Open("quill", 1, 1).NewSender(client.SenderOptions{}), make(chan error, 1)
	defer sender.Close()
	require.NoError(t, sender.Send(w.undone, client.AnyNode, func(_ *client.Receipt, err error) { outcome <- err }))
	assert.ErrorAs(t, <-outcome, new(*client.Undone))
}
