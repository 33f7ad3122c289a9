package payouts

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/host/home"
)

func TestADamagedLabelHidesNoPayment(t *testing.T) {
	h, earlier := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2)
	begin(t, h, earlier, 2, 0, true)
	path := h.Path("batches", earlier.name(), groupFile)
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, damaged := range [][]byte{whole[:len(whole)/2], bytes.Replace(whole, []byte("01"), []byte("03"), 1), nil} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.ErrorIs(t, checkOverlap(t, h, toBob(earlier.Network, 2, 3), nil, nil), ErrOverlap)
	}
}

func TestNobodyIsToldToLeaveOutARowThatMayBeUnpaid(t *testing.T) {
	h, earlier := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2)
	begin(t, h, earlier, 2, 0, true)
	err := checkOverlap(t, h, toBob(earlier.Network, 2, 3), nil, nil)
	require.ErrorIs(t, err, ErrOverlap)
	require.ErrorContains(t, err, "run that batch's file again first")
}

func TestALostJournalHidesNoPayment(t *testing.T) {
	h, earlier := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2)
	begin(t, h, earlier, 2, 0, true)
	path := h.Path("batches", earlier.name())
	require.NoError(t, os.Remove(filepath.Join(path, journalFile)))
	// A batch on a ledger that may be a copy only peeks.
	peeked, err := peekRecord(path)
	if assert.NoError(t, err) {
		require.Error(t, peeked.damage)
	}
	require.ErrorIs(t, checkOverlap(t, h, toBob(earlier.Network, 2, 3), nil, nil), ErrOverlap)
}

func TestABatchThatHasOnlyItsLabelLeftPaysNothingAgain(t *testing.T) {
	h, earlier := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2)
	begin(t, h, earlier, 2, 0, true)
	path := h.Path("batches", earlier.name())
	require.NoError(t, errors.Join(os.Remove(filepath.Join(path, journalFile)), os.Remove(filepath.Join(path, sentFile))))
	// The first try leaves an empty journal, and writes the label anew.
	for range 2 {
		peeked, err := peekRecord(path)
		require.NoError(t, err)
		assert.Error(t, peeked.damage)
		assert.ErrorIs(t, checkOverlap(t, h, toBob(earlier.Network, 2, 3), nil, nil), ErrOverlap)
		_, err = Open(t.Context(), h, earlier, nil)
		require.ErrorContains(t, err, "is damaged")
	}
}

func TestTheLabelShowsThatAJournalWasCutShort(t *testing.T) {
	h, earlier := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2)
	path := h.Path("batches", earlier.name())
	begin(t, h, earlier, 1, 0, true)
	first, err := os.ReadFile(filepath.Join(path, journalFile))
	require.NoError(t, err)
	begin(t, h, earlier, 2, 0, true)
	require.NoError(t, os.Remove(filepath.Join(path, sentFile)))
	peeked, err := peekRecord(path)
	require.NoError(t, err)
	require.NoError(t, peeked.damage, "the journal is whole")

	require.NoError(t, os.WriteFile(filepath.Join(path, journalFile), first, 0o600))
	require.ErrorIs(t, checkOverlap(t, h, toBob(earlier.Network, 2, 3), nil, nil), ErrOverlap)
	_, err = Open(t.Context(), h, earlier, nil)
	require.ErrorContains(t, err, "is damaged")
}

func TestWhatAKilledRunNotedCountsAsSentOnceTheNextMaySendIt(t *testing.T) {
	h, order := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2)
	journal := h.Path("batches", order.name(), journalFile)
	begin(t, h, order, 1, 0, true)
	first, err := os.ReadFile(journal)
	require.NoError(t, err)
	b, err := Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	second := b.Payments[1]
	second.open, err = signerOf(order, 0)(second)
	require.NoError(t, err)
	second.Outcome = Outcome{Status: api.StatusUnknown, ID: second.open.ID}
	require.NoError(t, errors.Join(b.record.note(b.Payments[1:]), b.Close()))

	b, err = Open(t.Context(), h, order, nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(b.Close(), os.WriteFile(journal, first, 0o600)))
	_, err = Open(t.Context(), h, order, nil)
	require.ErrorContains(t, err, "is damaged")
}
