package blockstore_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// A shape says what a made-up ledger looks like. Its signatures are noise, which the store never checks.
type shape struct {
	blocks, validators, txs, txBytes int
	// setEvery is how many blocks a validator set lasts.
	setEvery int
	interval chain.Duration
	// Up to the height plainUntil, transactions are txBytes of noise, which cannot be packed. Then they are payments.
	plainUntil int
}

// small has spans of expiry that cover four or five blocks, so that they cross tiny segments.
func small(blocks int) shape {
	return shape{blocks: blocks, validators: 2, txs: 2, txBytes: 4, setEvery: 3, interval: 30 * chain.Second}
}

// mixed is small, but starts with the blocks that testdata/version-1 holds.
func mixed(blocks int) shape {
	s := small(blocks)
	s.plainUntil = 6
	return s
}

const (
	tinySegment = 4
	startTime   = chain.Time(1_800_000_000_000)
)

// A ledger is records by height, with nil at 0.
type ledger []*blockstore.Record

func (s shape) ledger(t require.TestingT) ledger {
	noise := rand.NewChaCha8([32]byte{})
	fill := func(into []byte) { _, _ = noise.Read(into) }
	accounts := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, 1_000_000)
	records := ledger{nil}
	var set *chain.Set
	for height := 1; height <= s.blocks; height++ {
		if (height-1)%s.setEvery == 0 {
			members := make([]chain.Validator, s.validators)
			for i := range members {
				members[i] = chain.Validator{Name: fmt.Sprint("v", i), Power: uint64(height), Key: chain.PublicKey{byte(i)}}
			}
			var err error
			set, err = chain.NewSet(members)
			require.NoError(t, err)
		}
		r, body := &blockstore.Record{Signers: set}, chain.Body{}
		r.Header = chain.Header{Height: uint64(height), Time: startTime.Add(chain.Duration(height) * s.interval), Signers: set.Hash()}
		r.Certificate.Signatures = make([]chain.Signature, s.validators*2/3+1)
		for i := range r.Certificate.Signatures {
			fill(r.Certificate.Signatures[i][:])
		}
		if parent := records[height-1]; parent != nil {
			r.Header.Parent, body.Attendance = parent.Header.Hash(), attendance(parent, fill)
		}
		for i := range s.txs {
			expiry := r.Header.Time.Add(chain.MaxTxLifetime * chain.Duration((i+height)%5) / 4)
			tx, result := make([]byte, s.txBytes), chain.Result{Tx: idExpiring(expiry)}
			if height <= s.plainUntil {
				fill(result.Tx[6:])
				fill(tx)
			} else {
				tx, result = payment(expiry, accounts, fill)
			}
			body.Txs, r.Results = append(body.Txs, tx), append(r.Results, codec.Encode(&result))
		}
		r.Header.TxCount, r.Body = uint32(s.txs), body.Encode()
		r.Results = append(r.Results, codec.Encode(&chain.Result{}))
		records = append(records, r)
	}
	return records
}

func keyOf(account uint64) (key chain.PublicKey) {
	binary.BigEndian.PutUint64(key[:], account)
	return key
}

func payment(expiry chain.Time, accounts *rand.Zipf, fill func([]byte)) ([]byte, chain.Result) {
	from, to := keyOf(accounts.Uint64()), keyOf(accounts.Uint64()).Address()
	var noise [4 + len(chain.Signature{})]byte
	fill(noise[:])
	signed := codec.Encode(&chain.TxBody{
		Version:    chain.FormatVersion,
		Signer:     chain.Signer{Scheme: chain.SchemeEd25519, Key: from},
		Guard:      chain.Guard{Scheme: chain.SchemeExpiry, Expiry: expiry, Salt: binary.BigEndian.Uint32(noise[:])},
		Operations: []chain.Operation{{Kind: "pay", Body: append(to[:], 25)}},
	})
	return append(signed, noise[4:]...), chain.Result{
		Tx:     chain.TxIDOf(chain.Hash{}, signed, expiry),
		Events: []chain.Event{{Kind: chain.EventTransfer, From: from.Address(), To: to, Amount: 25}},
	}
}

// attendance is the parent's certificate with the late votes among its signatures.
func attendance(parent *blockstore.Record, fill func([]byte)) *chain.Certificate {
	all, early := make([]chain.Signature, parent.Signers.Len()), parent.Certificate.Signatures
	for i := range all {
		if i%3 == 1 && len(early) < len(all)-i {
			fill(all[i][:])
		} else {
			all[i], early = early[0], early[1:]
		}
	}
	return &chain.Certificate{Signatures: all}
}

func idExpiring(expiry chain.Time) (id chain.TxID) {
	binary.BigEndian.PutUint64(id[:], uint64(expiry)<<16)
	return id
}

func (l ledger) last() uint64 { return uint64(len(l) - 1) }

func open(t require.TestingT, folder disk.FS) *blockstore.Store {
	store, err := blockstore.Open(folder, blockstore.Options{SegmentBlocks: tinySegment})
	require.NoError(t, err)
	return store
}

func (l ledger) appendTo(t require.TestingT, store *blockstore.Store, first, last uint64) {
	for _, record := range l[first : last+1] {
		require.NoError(t, store.Append(record))
	}
}

func (l ledger) stored(t require.TestingT) *memdisk.Disk {
	folder := memdisk.New()
	l.appendTo(t, open(t, folder), 1, l.last())
	return folder
}

// holds reads a block every way, and fails the test if anything that comes back is wrong.
func (l ledger) holds(t require.TestingT, store *blockstore.Store, height uint64) bool {
	want := l[height]
	for index, result := range want.Results[:want.Header.TxCount] {
		foundHeight, foundIndex, err := store.Find(chain.TxID(result))
		switch {
		case err == nil:
			require.True(t, foundHeight == height && int(foundIndex) == index, "a transaction of block %d", height)
		case height <= store.Last():
			require.ErrorIs(t, err, blockstore.ErrIncomplete, "a transaction of block %d", height)
		}
	}
	got, err := store.Record(height)
	if err != nil {
		require.ErrorIs(t, err, blockstore.ErrAbsent)
		return false
	}
	header, err := store.Header(height)
	require.NoError(t, err)
	signers, err := store.Signers(height)
	require.NoError(t, err)
	// Comparing by reflection would take most of the tests' time.
	for _, certified := range []*chain.CertifiedHeader{header, &got.CertifiedHeader} {
		require.True(t, certified.Header == want.Header && slices.Equal(certified.Certificate.Signatures, want.Certificate.Signatures))
	}
	require.True(t, bytes.Equal(got.Body, want.Body) && slices.EqualFunc(got.Results, want.Results, bytes.Equal))
	require.True(t, signers.Hash() == want.Header.Signers && got.Signers.Hash() == want.Header.Signers)
	return true
}

// held returns the heights that can be read.
func (l ledger) held(t require.TestingT, store *blockstore.Store) []uint64 {
	held := []uint64{}
	for height := uint64(1); height <= l.last(); height++ {
		if l.holds(t, store, height) {
			held = append(held, height)
		}
	}
	return held
}

func heights(first, last uint64) []uint64 {
	all := []uint64{}
	for height := first; height <= last; height++ {
		all = append(all, height)
	}
	return all
}

// repair does what a node does with its peers' help, and returns the heights that it had to fill.
func (l ledger) repair(t require.TestingT, store *blockstore.Store) (filled []uint64) {
	for height, hash, ok := store.Missing(); ok; height, hash, ok = store.Missing() {
		require.Equal(t, l[height].Header.Hash(), hash)
		require.NoError(t, store.Fill(l[height]))
		filled = append(filled, height)
		require.LessOrEqual(t, len(filled), 2*len(l), "the repair does not end")
	}
	l.appendTo(t, store, store.Last()+1, l.last())
	return filled
}

func names(t require.TestingT, folder disk.FS) []string {
	all, err := folder.List()
	require.NoError(t, err)
	return all
}

func readFile(t testing.TB, folder disk.FS, name string) []byte {
	file, err := folder.Open(name)
	require.NoError(t, err)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return data
}

// withFile returns a copy of a disk in which one file has other bytes.
func withFile(t testing.TB, folder *memdisk.Disk, name string, data []byte) *memdisk.Disk {
	clone := folder.Clone()
	file, err := clone.Open(name)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(0))
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	return clone
}

// prune also sweeps all that it can, under a horizon.
func prune(store *blockstore.Store, below, horizon uint64) error {
	err := store.Prune(below)
	for more := true; more && err == nil; {
		more, err = store.Sweep(horizon)
	}
	return err
}
