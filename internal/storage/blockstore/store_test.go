package blockstore_test

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// A model is a store beside the heights that it should hold.
type model struct {
	ledger      ledger
	folder      *memdisk.Disk
	store       *blockstore.Store
	held        map[uint64]bool
	last, floor uint64
}

func (m *model) Append(t *rapid.T) {
	next := m.last + rapid.SampledFrom([]uint64{1, 1, 1, 2, 5, 11}).Draw(t, "gap")
	for height := next; height < min(next+rapid.Uint64Range(1, 12).Draw(t, "count"), m.ledger.last()); height++ {
		require.NoError(t, m.store.Append(m.ledger[height]))
		m.held[height], m.last = true, height
	}
}

func (m *model) Fill(t *rapid.T) {
	height, _, ok := m.store.Missing()
	if !ok || rapid.Bool().Draw(t, "anywhere") {
		height = rapid.Uint64Range(1, m.last+1).Draw(t, "height")
	}
	if err := m.store.Fill(m.ledger[height]); height > m.last {
		require.ErrorContains(t, err, "fills no gap")
	} else {
		require.NoError(t, err)
		m.held[height] = height >= m.floor
	}
}

func (m *model) Prune(t *rapid.T) {
	below := rapid.Uint64Range(0, m.last+2).Draw(t, "below")
	require.NoError(t, prune(m.store, below, below%2))
	for ; m.floor < min(below, m.last); m.floor++ {
		m.held[m.floor] = false
	}
}

func (m *model) Reopen(t *rapid.T) {
	require.NoError(t, m.store.Close())
	m.store = open(t, m.folder)
}

func (m *model) Read(t *rapid.T) {
	height := rapid.Uint64Range(1, m.ledger.last()).Draw(t, "height")
	require.Equal(t, m.held[height], m.ledger.holds(t, m.store, height))
}

// FindUnknown allows ErrIncomplete only for a gap that, as far as its neighbours show, may lie in the span.
func (m *model) FindUnknown(t *rapid.T) {
	latest := startTime.Add(15 * chain.Second * chain.Duration(rapid.Uint64Range(0, 2*m.last+12).Draw(t, "expiry")))
	earliest, want, before := latest-chain.Time(chain.MaxTxLifetime), blockstore.ErrAbsent, chain.Time(0)
	for height := uint64(1); height <= m.last; height++ {
		if time := m.ledger[height].Header.Time; m.held[height] {
			if height > 1 && !m.held[height-1] && before < latest && time > earliest {
				want = blockstore.ErrIncomplete
			}
			before = time
		}
	}
	_, _, err := m.store.Find(idExpiring(latest))
	require.ErrorIs(t, err, want)
}

func (m *model) Check(t *rapid.T) {
	first := m.last
	for first > 0 && m.held[first-1] {
		first--
	}
	require.Equal(t, []uint64{first, m.last}, []uint64{m.store.First(), m.store.Last()})
	height, hash, ok := m.store.Missing()
	if require.Equal(t, first > m.floor, ok); ok {
		require.Equal(t, first-1, height)
		require.Equal(t, m.ledger[height].Header.Hash(), hash)
	}
}

func TestAStoreBehavesLikeAMapOfHeights(t *testing.T) {
	l := small(120).ledger(t)
	rapid.Check(t, func(t *rapid.T) {
		folder := memdisk.New()
		t.Repeat(rapid.StateMachineActions(&model{ledger: l, folder: folder, store: open(t, folder), held: map[uint64]bool{}, floor: 1}))
	})
}

func TestBackfillGoesDownFromASnapshotAndSurvivesRestarts(t *testing.T) {
	l, folder := small(90).ledger(t), memdisk.New()
	l.appendTo(t, open(t, folder), 1, 5)
	l.appendTo(t, open(t, folder), 87, 90)
	for want := uint64(86); want > 5; want-- {
		store := open(t, folder)
		height, _, ok := store.Missing()
		require.True(t, ok)
		require.Equal(t, want, height)
		require.NoError(t, store.Fill(l[height]))
	}
	store := open(t, folder)
	require.Equal(t, uint64(1), store.First())
	require.Equal(t, heights(1, 90), l.held(t, store))
}

func TestABlockCostsOneFlush(t *testing.T) {
	l, folder := small(tinySegment-1).ledger(t), memdisk.New()
	l.appendTo(t, open(t, folder), 1, l.last())
	require.Equal(t, tinySegment-1, folder.Flushes())
}

// A spy notes which files are opened.
type spy struct {
	disk.FS
	opened []string
}

func (s *spy) Open(name string) (disk.File, error) {
	s.opened = append(s.opened, name)
	return s.FS.Open(name)
}

func TestOpenReadsOnlyTheNewestSegment(t *testing.T) {
	folder := &spy{FS: small(202).ledger(t).stored(t)}
	store := open(t, folder)
	require.Equal(t, []uint64{1, 202}, []uint64{store.First(), store.Last()})
	require.Equal(t, []string{"blocks-000000000201-000000000204.open"}, slices.Compact(folder.opened))
}

func TestPruningFreesSpaceAndIsRemembered(t *testing.T) {
	l := small(40).ledger(t)
	folder := l.stored(t)
	require.NoError(t, folder.Remove(reserveName))
	before := folder.Used()
	require.NoError(t, prune(open(t, folder), 34, 1))
	require.Less(t, folder.Used(), before/4)
	store := open(t, folder)
	require.Empty(t, l.repair(t, store))
	require.Equal(t, heights(34, 40), l.held(t, store))
}

func TestAnIdleBlockRepeatsNeitherItsSetNorItsParentsSignatures(t *testing.T) {
	l, folder := shape{blocks: 100, validators: 150, setEvery: 100, interval: chain.Second}.ledger(t), memdisk.New()
	store, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(t, err)
	l.appendTo(t, store, 1, 100)
	require.Less(t, folder.Used()/100, int64(150*64+1000))
	require.Equal(t, heights(1, 100), l.held(t, store))
}

func TestASetThatChangesInPowerAloneIsNotStoredAgain(t *testing.T) {
	l, folder := shape{blocks: 100, validators: 150, setEvery: 1, interval: chain.Second}.ledger(t), memdisk.New()
	for height := range l.last() {
		store, err := blockstore.Open(folder, blockstore.Options{})
		require.NoError(t, err)
		before := folder.Used()
		require.NoError(t, store.Append(l[height+1]))
		// A store that has just been opened has no lender, so it stores 101 signatures twice.
		require.True(t, height == 0 || folder.Used()-before < (150+101)*64+1000)
	}
	store, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(t, err)
	require.Equal(t, heights(1, 100), l.held(t, store))
}

func TestAPaymentWithItsResultTakesLessRoomThanItsOwnBytes(t *testing.T) {
	l := shape{blocks: 2, validators: 4, txs: 2000, setEvery: 2, interval: chain.Second}.ledger(t)
	require.Less(t, l.stored(t).Used()/2, int64(len(l[2].Body))*85/100)
}

func TestResultsNamingPassesOverOnlyBlocksWithoutTheAccount(t *testing.T) {
	l := small(9).ledger(t)
	folder := l.stored(t)
	for height := uint64(1); height <= l.last(); height++ {
		results, err := open(t, folder).ResultsNaming(height, chain.Address{1})
		require.NoError(t, err)
		require.Nil(t, results)
		result, err := codec.Decode[chain.Result](l[height].Results[1])
		require.NoError(t, err)
		for _, account := range []chain.Address{result.Events[0].From, result.Events[0].To, {}} {
			results, err := open(t, folder).ResultsNaming(height, account)
			require.NoError(t, err)
			require.Equal(t, l[height].Results, results)
		}
	}
}

func TestMatchingFingerprintsAloneFindNothing(t *testing.T) {
	l := small(6).ledger(t)
	id := chain.TxID(l[3].Results[1])
	id[10]++
	_, _, err := open(t, l.stored(t)).Find(id)
	require.ErrorIs(t, err, blockstore.ErrAbsent)
}

func TestRecordsThatDoNotFitAreRefusedAndTheStoreGoesOn(t *testing.T) {
	l, store := small(4).ledger(t), open(t, memdisk.New())
	l.appendTo(t, store, 1, 1)
	for problem, spoil := range map[string]func(*blockstore.Record){
		"the height 0":              func(r *blockstore.Record) { r.Header.Height = 0 },
		"another block at height 1": func(r *blockstore.Record) { r.Header.Height = 1 },
		"without the validator set": func(r *blockstore.Record) { r.Signers = l[4].Signers },
		"2 results for 2":           func(r *blockstore.Record) { r.Results = r.Results[1:] },
		"lacks its transaction":     func(r *blockstore.Record) { r.Results = make([][]byte, 3) },
	} {
		record := *l[2]
		spoil(&record)
		require.ErrorContains(t, store.Append(&record), problem)
	}
	l.appendTo(t, store, 1, 4)
	require.NoError(t, store.Close())
	require.ErrorIs(t, store.Append(l[4]), blockstore.ErrClosed)
	_, err := store.Header(1)
	require.ErrorIs(t, err, blockstore.ErrClosed)
}

func TestAnotherSegmentSizeOrVersionIsRefused(t *testing.T) {
	folder := small(1).ledger(t).stored(t)
	_, err := blockstore.Open(folder, blockstore.Options{})
	require.ErrorContains(t, err, "not a segment of 512 blocks")

	name := names(t, folder)[0]
	data := readFile(t, folder, name)
	data[2] = 4
	copy(data[20:], disk.Checksum(data[:20], 0))
	_, err = blockstore.Open(withFile(t, folder, name, data), blockstore.Options{SegmentBlocks: tinySegment})
	require.ErrorContains(t, err, "format version 4")
}

func TestSegmentBytesNeverChange(t *testing.T) {
	folder := small(tinySegment).ledger(t).stored(t)
	digest := sha256.Sum256(readFile(t, folder, "blocks-000000000001-000000000004.sealed"))
	require.Equal(t, "749e500097a2b4b884f351de3fbafad6b3e9566b7c121da4597dbd1cb4ee6f31", hex.EncodeToString(digest[:]))
}

func TestReadersRunBesideTheWriterOnARealDisk(t *testing.T) {
	l := small(160).ledger(t)
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	store := open(t, dir)
	l.appendTo(t, store, 60, 60)
	var readers sync.WaitGroup
	for reader := range uint64(3) {
		readers.Go(func() {
			for turn := reader; store.Last() < l.last() && !t.Failed(); turn += 7 {
				last := store.Last()
				assert.True(t, l.holds(t, store, 60+turn%(last-59)))
				// An old block comes with a Fill and goes with a Prune at any moment.
				if old, err := store.Record(1 + turn%60); !errors.Is(err, blockstore.ErrAbsent) {
					assert.Equal(t, l[1+turn%60], old, err)
				}
				store.Missing()
			}
		})
	}
	for height := uint64(61); height <= l.last(); height++ {
		require.NoError(t, store.Fill(l[60-min(height-60, 59)]))
		require.NoError(t, prune(store, (height-60)/2, 0))
		require.NoError(t, store.Append(l[height]))
	}
	readers.Wait()
	require.Equal(t, heights(50, 160), l.held(t, open(t, dir)))
	require.NoError(t, dir.Close())
}
