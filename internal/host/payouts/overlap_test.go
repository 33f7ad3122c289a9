package payouts

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
