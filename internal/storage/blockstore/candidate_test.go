package blockstore_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// openEager returns a store that writes every transaction ahead and stages every block.
func openEager(t require.TestingT, folder disk.FS) *blockstore.Store {
	store, err := blockstore.Open(folder, blockstore.Options{SegmentBlocks: tinySegment, PieceBytes: 1, StageFrom: 1})
	require.NoError(t, err)
	return store
}

// draft hands a store a block in so many parts, as a node does while they arrive.
func draft(store *blockstore.Store, r *blockstore.Record, parts int) (*blockstore.Draft, error) {
	body, err := chain.DecodeBody(r.Body)
	d := blockstore.NewDraft(r.Header.Domain, r.Header.Time)
	for part := 1; part < parts && err == nil; part++ {
		d.Add(body.Txs[:len(body.Txs)*part/parts], r.Results)
		err = store.WriteAhead(r.Header.Height, d)
	}
	d.Finish(&chain.Block{Header: r.Header, Body: r.Body}, body.Txs, r.Results)
	return d, err
}

func stage(t require.TestingT, store *blockstore.Store, r *blockstore.Record) (d *blockstore.Draft, stored bool) {
	d, err := draft(store, r, 2)
	require.NoError(t, err)
	stored, err = store.Stage(d, noteOf(r))
	require.NoError(t, err)
	return d, stored
}

func noteOf(r *blockstore.Record) []byte { return []byte{'v', byte(r.Header.Height)} }

func (l ledger) voteAndSave(t require.TestingT, store *blockstore.Store, first, last uint64) {
	for _, record := range l[first : last+1] {
		d, stored := stage(t, store, record)
		require.True(t, stored)
		require.NoError(t, store.Save(record, d))
		require.NoError(t, store.Tidy())
	}
}

// stagedHeight fails the test unless the store's candidate is whole, with its own note.
func (l ledger) stagedHeight(t require.TestingT, store *blockstore.Store) uint64 {
	block, note, err := store.Staged()
	if require.NoError(t, err); block == nil {
		return 0
	}
	want := l[block.Header.Height]
	require.True(t, block.Header == want.Header && bytes.Equal(block.Body, want.Body) && bytes.Equal(note, noteOf(want)))
	return block.Header.Height
}

func TestAStagedBlockIsWrittenOnceWithOneFlushForItsVoteAndOneForItsCertificate(t *testing.T) {
	l := shape{blocks: 3, validators: 40, txs: 2000, setEvery: 3, interval: chain.Second}.ledger(t)
	folder := memdisk.New()
	store := openEager(t, folder)
	for _, record := range l[1:] {
		flushes := folder.Flushes()
		d, err := draft(store, record, 10)
		require.NoError(t, err)
		ahead := folder.Used()
		stored, err := store.Stage(d, noteOf(record))
		require.NoError(t, err)
		require.True(t, stored)
		require.Equal(t, flushes+1, folder.Flushes())
		require.Equal(t, record.Header.Height-1, store.Last(), "a candidate is no block")
		voted := folder.Used()
		require.Less(t, voted-ahead, int64(len(record.Body)/3), "most was written ahead")

		require.NoError(t, store.Save(record, d))
		require.Equal(t, flushes+2, folder.Flushes())
		require.Less(t, folder.Used()-voted, int64(5000), "only the certificate and the set are added")
	}
	require.Less(t, folder.Used(), l.stored(t).Used()*101/100)
	require.Equal(t, heights(1, 3), l.held(t, open(t, folder)))
}

func TestEachHeightTakesOneCandidateAndAnotherBlockMayBecomeFinal(t *testing.T) {
	l, folder := small(6).ledger(t), memdisk.New()
	store := openEager(t, folder)
	l.voteAndSave(t, store, 1, 1)
	other := small(2)
	other.txs = 5
	_, stored := stage(t, store, other.ledger(t)[2])
	require.True(t, stored)

	used := folder.Used()
	for _, height := range []int{1, 2, 3} {
		_, stored = stage(t, store, l[height])
		require.False(t, stored, "height %d", height)
	}
	require.Equal(t, used, folder.Used())
	l.appendTo(t, store, 2, 2)
	l.voteAndSave(t, store, 3, 6)
	require.Equal(t, heights(1, 6), l.held(t, open(t, folder)))
}

func TestASmallBlockIsNotStaged(t *testing.T) {
	folder := memdisk.New()
	_, stored := stage(t, open(t, folder), small(1).ledger(t)[1])
	require.False(t, stored)
	require.Zero(t, folder.Used())
}

func TestAFollowerKeepsWhatItWroteAhead(t *testing.T) {
	l, folder := shape{blocks: 2, validators: 2, txs: 500, setEvery: 3, interval: chain.Second}.ledger(t), memdisk.New()
	store := openEager(t, folder)
	for _, record := range l[1:] {
		d, err := draft(store, record, 3)
		require.NoError(t, err)
		require.NoError(t, store.Save(record, d))
	}
	require.Less(t, folder.Used(), l.stored(t).Used()*102/100)
	store = open(t, folder)
	require.Zero(t, l.stagedHeight(t, store))
	require.Equal(t, heights(1, 2), l.held(t, store))
}

func TestWhatWasStagedOrSavedSurvivesAFaultAtAnyOperation(t *testing.T) {
	t.Parallel()
	l := mixed(10).ledger(t)
	for seed := range uint64(1000) {
		rng, folder := rand.New(rand.NewPCG(seed, 0)), memdisk.New()
		var voted, saved uint64
		goOn := func(faultAt uint64) {
			store, err := blockstore.Open(folder, blockstore.Options{SegmentBlocks: tinySegment, PieceBytes: 1, StageFrom: 1})
			if err != nil {
				return
			}
			// What a start finds, a node signs again or builds on.
			voted, saved = max(voted, l.stagedHeight(t, store)), max(saved, store.Last())
			for height := saved + 1; height <= l.last(); height++ {
				if height == faultAt {
					folder.FailFlush(rng)
				}
				d, _ := draft(store, l[height], 2)
				if stored, _ := store.Stage(d, noteOf(l[height])); stored {
					voted = height
				}
				if store.Save(l[height], d) != nil {
					return
				}
				saved = height
			}
		}
		if seed%2 == 0 {
			goOn(1 + rng.Uint64N(l.last()))
		}
		folder.FailAfter(rng.IntN(60))
		goOn(0)
		folder.Crash(rng)

		store := openEager(t, folder)
		require.GreaterOrEqual(t, store.Last(), saved, "seed %d", seed)
		require.GreaterOrEqual(t, max(store.Last(), l.stagedHeight(t, store)), voted, "seed %d", seed)
		require.Equal(t, heights(1, store.Last()), l.held(t, store), "seed %d", seed)
		l.requireMends(t, folder)
	}
}

func TestAStagedLogThatIsCutOrDamagedAtAnyByteIsRepaired(t *testing.T) {
	t.Parallel()
	l, folder := small(6).ledger(t), memdisk.New()
	store := openEager(t, folder)
	l.voteAndSave(t, store, 1, 5)
	stage(t, store, l[6])
	for _, name := range names(t, folder) {
		data := readFile(t, folder, name)
		for at := range data {
			damaged := bytes.Clone(data)
			damaged[at] ^= 1 << (at % 8)
			for _, spoiled := range [][]byte{damaged, data[:at]} {
				clone := withFile(t, folder, name, spoiled)
				l.stagedHeight(t, open(t, clone))
				l.requireMends(t, clone)
			}
		}
	}
}

func BenchmarkPacking(b *testing.B) {
	const txs = 2000
	l := shape{blocks: 6, validators: 40, txs: txs, setEvery: 6, interval: chain.Second}.ledger(b)
	perTx := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*txs), "ns/tx") }
	body, err := chain.DecodeBody(l[1].Body)
	require.NoError(b, err)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			blockstore.NewDraft(l[1].Header.Domain, l[1].Header.Time).Finish(&chain.Block{Header: l[1].Header, Body: l[1].Body}, body.Txs, l[1].Results)
		}
		perTx(b)
	})
	store := open(b, l.stored(b))
	b.Run("unpack", func(b *testing.B) {
		// These two share a place in the cache.
		for turn := uint64(0); b.Loop(); turn++ {
			_, err := store.Record(1 + turn%2*4)
			require.NoError(b, err)
		}
		perTx(b)
	})
}

func TestTheBytesOfStagedBlocksAndOfCertificatesNeverChange(t *testing.T) {
	l, folder := small(tinySegment+1).ledger(t), memdisk.New()
	store := openEager(t, folder)
	l.voteAndSave(t, store, 1, l.last())
	staged := readFile(t, folder, "blocks-000000000001-000000000004.sealed")
	require.NoError(t, prune(store, l.last(), 0))
	digest := sha256.Sum256(append(staged, readFile(t, folder, "certificates-000000000001-000000000004")...))
	require.Equal(t, "6b2b44aaf1126c2b4d6ca19c0c223ab199522447219c198398e6abe60e351ab4", hex.EncodeToString(digest[:]))
}
