package blockstore_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

func TestASecondSearchOfAQuickLedgerOpensNoFile(t *testing.T) {
	l := shape{blocks: 1800, txs: 1, validators: 1, setEvery: 1800, interval: 70}.ledger(t)
	folder := &spy{FS: memdisk.New()}
	store, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(t, err)
	l.appendTo(t, store, 1, l.last())
	for range 2 {
		folder.opened = nil
		_, _, err = store.Find(idExpiring(l[l.last()].Header.Time))
		require.ErrorIs(t, err, blockstore.ErrAbsent)
	}
	require.Empty(t, folder.opened)
}

func TestASequelSharesOneFlushAndOutlastsACrash(t *testing.T) {
	l, folder := shape{blocks: 20, txs: 2, validators: 4, setEvery: 100, interval: chain.Second}.ledger(t), memdisk.New()
	options := blockstore.Options{SegmentBlocks: 16}
	store, err := blockstore.Open(folder, options)
	require.NoError(t, err)
	l.appendTo(t, store, 1, 2)

	before := folder.Flushes()
	require.NoError(t, store.Save(l[3], nil, l[4:11]...))
	for _, record := range l[4:11] {
		require.NoError(t, store.Save(record, nil))
	}
	require.Equal(t, before+1, folder.Flushes())

	require.NoError(t, store.Save(l[11], nil, l[12:]...))
	require.EqualValues(t, 16, store.Last(), "a sequel ends with its segment")
	folder.Crash(rand.New(rand.NewPCG(1, 1)))
	store, err = blockstore.Open(folder, options)
	require.NoError(t, err)
	require.Equal(t, heights(1, 16), l.held(t, store))
}
