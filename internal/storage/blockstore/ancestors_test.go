package blockstore_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
	"harbor/light"
)

func (l ledger) storedOn(t *testing.T, folder *memdisk.Disk) *blockstore.Store {
	store := open(t, folder)
	for _, record := range l[1:] {
		require.NoError(t, store.Append(record))
	}
	return store
}

// traced requires that every header can be reached from the last by its hash.
func (l ledger) traced(t *testing.T, store *blockstore.Store) {
	for link := light.LinkOf(&l[l.last()].Header); link.Height > 0; {
		headers, err := store.Ancestors(link.Height, light.MaxAncestors)
		require.NoError(t, err)
		_, err = link.Descend(light.EncodeAncestors(headers))
		require.NoError(t, err)
		link = light.Parent(&headers[len(headers)-1])
	}
	_, missing := store.MissingAncestor()
	require.False(t, missing)
}

func TestHeadersOutliveTheirBlocksWhereverPowerFails(t *testing.T) {
	l, whole := small(14).ledger(t), memdisk.New()
	require.NoError(t, l.storedOn(t, whole).Close())
	for changes, done := 0, false; !done; changes++ {
		folder := whole.Clone()
		store := open(t, folder)
		folder.FailAfter(changes)
		done = prune(store, 11, 0) == nil
		folder.Crash(rand.New(rand.NewPCG(1, uint64(changes))))
		l.traced(t, open(t, folder))
	}
}

func TestALongHistoryIsSweptInStepsEvenOnAFullDisk(t *testing.T) {
	l, folder := small(200).ledger(t), memdisk.New()
	store := l.storedOn(t, folder)
	full := folder.Used()
	folder.SetCapacity(full)
	require.NoError(t, store.Prune(199))
	swept, err := store.Sweep(1)
	require.NoError(t, err)
	require.True(t, swept)
	l.traced(t, store)
	require.Greater(t, folder.Used(), full/2)
	require.NoError(t, prune(store, 199, 1))
	require.Less(t, folder.Used(), full/4)
	l.traced(t, store)
}

func TestDamagedHeadersAreMissingUntilTheyAreKeptAgain(t *testing.T) {
	l, folder := small(14).ledger(t), memdisk.New()
	store := l.storedOn(t, folder)
	require.NoError(t, prune(store, 13, 1))
	headers, err := store.Ancestors(8, light.MaxAncestors)
	require.NoError(t, err)
	file, err := folder.Open("headers-000000000005-000000000008")
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 9)
	require.NoError(t, err)

	_, err = store.Ancestors(6, 1)
	require.ErrorIs(t, err, blockstore.ErrAbsent)
	link, missing := store.MissingAncestor()
	require.True(t, missing)
	require.Equal(t, light.LinkOf(&l[8].Header), link)
	require.NoError(t, store.KeepAncestors(headers))
	l.traced(t, store)
}
