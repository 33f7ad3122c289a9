package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine/pace"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

func TestABlockThatAPassingErrorHidIsReadAgainWhetherOrNotTheLedgerRuns(t *testing.T) {
	for name, wait := range map[string]time.Duration{"stalled": pace.StalledAfter, "running": busyPatience} {
		n := ledgertest.New(t, ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(1, 1000)})
		fs := memdisk.New()
		store, err := blockstore.Open(fs, blockstore.Options{})
		require.NoError(t, err)
		for range 10 {
			n.Step()
		}
		for _, block := range n.Provider.Blocks {
			require.NoError(t, store.Append(&blockstore.Record{
				CertifiedHeader: block.CertifiedHeader, Body: block.Body.Encode(), Signers: block.Signers, Results: [][]byte{{0}},
			}))
		}
		names, err := fs.List()
		require.NoError(t, err)
		fs.Wear(names[0], 0, 1000)
		_, err = store.Record(1)
		require.ErrorIs(t, err, blockstore.ErrAbsent)
		fs.Heal()

		w := SectorWatch{Blocks: store, Chore: func(work, done func()) { work(); done() }, Fail: func(err error) { t.Error(err) }}
		var height uint64
		for now := time.Duration(0); now <= wait; now += time.Second {
			if name == "running" {
				height++
			}
			w.Advance(height, new(pace.NewAlarm(now)))
		}
		_, err = store.Record(1)
		require.NoError(t, err, name)
	}
}
