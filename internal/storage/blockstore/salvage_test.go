package blockstore_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func TestAnOpenSegmentWithABadSectorIsKeptUntilAllItsBlocksAreBack(t *testing.T) {
	const segment, held = 32, 24
	const name = "blocks-000000000001-000000000032.open"
	s := small(segment)
	s.txs = 6
	l, whole := s.ledger(t), memdisk.New()
	tryOpen := func(folder disk.FS) (*blockstore.Store, error) {
		return blockstore.Open(folder, blockstore.Options{SegmentBlocks: segment, Salvage: disk.NewSalvage(folder)})
	}
	reopen := func(folder disk.FS) *blockstore.Store {
		store, err := tryOpen(folder)
		require.NoError(t, err)
		return store
	}
	l.appendTo(t, reopen(whole), 1, held)
	content, rng := readFile(t, whole, name), rand.New(rand.NewPCG(1, 1))
	for offset := int64(0); offset < int64(len(content)); offset += sectorBytes {
		for changes := range 8 {
			folder := whole.Clone()
			openAfterAPowerCut := func() *blockstore.Store {
				folder.FailAfter(changes)
				_, _ = tryOpen(folder)
				folder.Crash(rng)
				return reopen(folder)
			}
			folder.Wear(name, offset, offset+sectorBytes)
			store := openAfterAPowerCut()
			require.Less(t, len(l.held(t, store)), held)
			require.True(t, offset == 0 || l.holds(t, store, 1), "what lies before the sector is taken back at once")

			// The error passes only once the log has gone on.
			l.appendTo(t, store, held+1, held+1)
			folder.Heal()
			store = openAfterAPowerCut()
			require.Equal(t, heights(1, held+1), l.held(t, store))
			require.Equal(t, content, readFile(t, folder, name+".unreadable-1"))

			l.appendTo(t, store, held+2, segment)
			require.Equal(t, heights(1, segment), l.held(t, reopen(folder)))
			require.NotContains(t, names(t, folder), name+".unreadable-1")
		}
	}
}
