package client_test

import (
	"testing"
	"time"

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
	c := w.connect(w.user(w.provider).Profile(), client.Options{Patience: 2 * time.Second})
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
