package blockstore_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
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

const secondSegment = "blocks-000000000009-000000000016.open"

func openSalvaging(t *testing.T, folder disk.FS) *blockstore.Store {
	store, err := blockstore.Open(folder, blockstore.Options{SegmentBlocks: 8, Salvage: disk.NewSalvage(folder)})
	require.NoError(t, err)
	return store
}

func TestABadSectorHidesNoLaterBlock(t *testing.T) {
	l, whole := signedBySetsOf(t, 15, 100), memdisk.New()
	store := openSalvaging(t, whole)
	l.appendTo(t, store, 1, 12)
	size := int64(len(readFile(t, whole, secondSegment)))
	l.appendTo(t, store, 13, 15)
	for offset := int64(0); offset < size; offset += sectorBytes {
		folder := whole.Clone()
		folder.Wear(secondSegment, offset, offset+sectorBytes)
		store := openSalvaging(t, folder)
		require.NoError(t, store.ResumeFrom(14))
		held := l.held(t, store)
		require.Subset(t, held, []uint64{15}, "the sector at %d", offset)
		require.GreaterOrEqual(t, len(held), 15-3, "a sector holds parts of two blocks, and a third borrows from their headers")
	}
}

func TestABlockThatIsFoundPastABadSectorMustProveItself(t *testing.T) {
	for name, forge := range map[string]func(*blockstore.Record){
		"nothing":   nil,
		"signature": func(r *blockstore.Record) { r.Certificate.Signatures[0][0] ^= 1 },
		"body":      func(r *blockstore.Record) { r.Body[len(r.Body)-1] ^= 1 },
		"results":   func(r *blockstore.Record) { r.Results[0][len(r.Results[0])-1] ^= 1 },
		"set": func(r *blockstore.Record) {
			var err error
			r.Signers, err = chain.NewSet([]chain.Validator{{Name: "mallory", Power: 1, Key: ledgertest.SigningKey("mallory").Public()}})
			require.NoError(t, err)
			r.Header.Signers = r.Signers.Hash()
			r.CertifiedHeader = ledgertest.Certify(&r.Header, r.Signers)
		},
	} {
		l, folder := signed(t, 11), memdisk.New()
		store := openSalvaging(t, folder)
		l.appendTo(t, store, 1, 8)
		// The forgery stands for the bytes of a transaction.
		if forge != nil {
			forge(l[11])
		}
		l.appendTo(t, store, 9, 11)
		// This takes the heads of block 9, and spares the set before it.
		content := readFile(t, folder, secondSegment)
		heads := int64(bytes.Index(content, []byte("HB\x02\x01")))
		require.Positive(t, heads)
		folder.Wear(secondSegment, heads, heads+1)
		store = openSalvaging(t, folder)
		require.NoError(t, store.ResumeFrom(10))
		_, err := store.Header(11)
		require.Equal(t, forge == nil, err == nil, name)
	}
}

// With them in the log, operators could no longer give up the lost block.
func TestBlocksAboveALostOneWaitUntilTheNodeCanRunThem(t *testing.T) {
	l, folder := signedBySetsOf(t, 15, 100), memdisk.New()
	l.appendTo(t, openSalvaging(t, folder), 1, 15)
	folder.Wear(secondSegment, 0, sectorBytes)
	store := openSalvaging(t, folder)
	require.NoError(t, store.ResumeFrom(5))
	require.EqualValues(t, 8, store.Last())
	require.False(t, store.Reread())

	l.appendTo(t, store, 9, 12)
	require.True(t, store.Reread())
	store = openSalvaging(t, folder)
	require.Equal(t, heights(1, 15), l.held(t, store))
	require.False(t, store.Reread())
}

func TestAStoreOpensHoweverManyFilesItHasSetAside(t *testing.T) {
	l, folder := signed(t, 10), memdisk.New()
	for range 12 {
		l.appendTo(t, openSalvaging(t, folder), 1, 10)
		folder.Wear(secondSegment, 0, sectorBytes)
	}
	store := openSalvaging(t, folder)
	l.appendTo(t, store, 1, 10)
	require.Equal(t, heights(1, 10), l.held(t, store))
	aside, err := disk.NewSalvage(folder).Files()
	require.NoError(t, err)
	require.Len(t, aside, 12, "each may hold the only copy of a block")
	require.Equal(t, secondSegment+".unreadable-12", aside[11].Name, "the newest comes last")
}
