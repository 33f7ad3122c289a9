package blockstore_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

// signed returns a loaded ledger whose P is its height. The smallest of seven validators truly sign each
// certificate, and all of them each attendance.
func signed(t *testing.T, blocks int) ledger { return signedBySetsOf(t, blocks, 3) }

// signedBySetsOf changes the powers every so many blocks.
func signedBySetsOf(t *testing.T, blocks int, setEvery uint64) ledger {
	l := shape{blocks: blocks, validators: 2, txs: 200, setEvery: 1, interval: chain.Second}.ledger(t)
	keys, members := map[chain.PublicKey]chain.PrivateKey{}, make([]chain.Validator, 7)
	var attendance *chain.Certificate
	for _, r := range l[1:] {
		for i := range members {
			key := chain.KeyFromSeed([32]byte{byte(i)})
			keys[key.Public()], members[i] = key, chain.Validator{Name: fmt.Sprint("v", i), Power: 100*uint64(i+3) + r.Header.Height/setEvery, Key: key.Public()}
		}
		body, err := chain.DecodeBody(r.Body)
		require.NoError(t, err)
		body.Attendance = attendance
		r.Signers, err = chain.NewSet(members)
		require.NoError(t, err)
		h := &r.Header
		if r.Body, h.Version, h.Signers, h.NextProviderHeight = body.Encode(), chain.FormatVersion, r.Signers.Hash(), h.Height; h.Height > 1 {
			h.Parent = l[h.Height-1].Header.Hash()
		}
		h.Body, h.Results = chain.HashBody(r.Body), chain.NewResultTree(r.Results).Root()
		var all, small []chain.Vote
		for seat, member := range r.Signers.Members() {
			statement := chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: h.Height}, Block: h.Hash()}
			if all = append(all, chain.SignVote(h.Domain, keys[member.Key], seat, statement)); member.Name != "v6" {
				small = append(small, all[seat])
			}
		}
		r.Certificate, attendance = chain.NewCertificate(r.Signers, small), new(chain.NewCertificate(r.Signers, all))
	}
	return l
}

// certified returns the heights whose header and set can be read, and fails the test unless they verify.
func (l ledger) certified(t *testing.T, store *blockstore.Store) (found []uint64) {
	for _, want := range l[1:] {
		header, err := store.Header(want.Header.Height)
		var set *chain.Set
		if err == nil {
			set, err = store.Signers(want.Header.Height)
		}
		if err != nil {
			require.ErrorIs(t, err, blockstore.ErrAbsent)
			continue
		}
		require.True(t, header.Header == want.Header && set.Hash() == want.Header.Signers)
		require.NoError(t, header.Verify(want.Header.Domain, set))
		found = append(found, want.Header.Height)
	}
	return found
}

func TestPrunedBlocksLeaveTheirSmallestCertificatesUntilTheHorizonPasses(t *testing.T) {
	l, folder := signed(t, 21), memdisk.New()
	store := openEager(t, folder)
	l.voteAndSave(t, store, 1, 21)
	full := folder.Used()
	folder.SetCapacity(full)
	require.NoError(t, prune(store, 21, 6))
	require.Less(t, folder.Used(), full/10)
	for _, store := range []*blockstore.Store{store, open(t, folder)} {
		require.Equal(t, heights(21, 21), l.held(t, store))
		require.Equal(t, heights(5, 21), l.certified(t, store))
		l.traced(t, store)
	}
	for height := uint64(5); height < 21; height++ {
		header, err := open(t, folder).Header(height)
		require.NoError(t, err)
		require.Len(t, header.Certificate.Signatures, 4, "block %d had six", height)
	}

	require.NoError(t, prune(store, 21, 13))
	require.Equal(t, heights(13, 21), l.certified(t, open(t, folder)))
	l.traced(t, store)
}

func TestCertificatesOutliveTheirBlocksWhereverPowerFails(t *testing.T) {
	l := signed(t, 10)
	whole := l.stored(t)
	for changes, done := 0, false; !done; changes++ {
		folder := whole.Clone()
		store := open(t, folder)
		folder.FailAfter(changes)
		done = prune(store, 9, 0) == nil
		folder.Crash(rand.New(rand.NewPCG(1, uint64(changes))))
		store = open(t, folder)
		require.Equal(t, heights(1, 10), l.certified(t, store))
		require.NoError(t, prune(store, 9, 0))
		require.Equal(t, heights(1, 10), l.certified(t, store))
	}
}

func TestADamagedCertificateIsNeverServed(t *testing.T) {
	t.Parallel()
	const name = "certificates-000000000001-000000000004"
	l := signed(t, 5)
	folder := l.stored(t)
	require.NoError(t, prune(open(t, folder), 5, 0))
	data := readFile(t, folder, name)
	for at := 0; at < len(data); at += 7 {
		damaged := bytes.Clone(data)
		damaged[at] ^= 1 << (at % 8)
		found := l.certified(t, open(t, withFile(t, folder, name, damaged)))
		if at > len(data)-50 {
			require.Len(t, found, 5, "a scan stands in for the index")
		}
	}
}

func TestAWholeSegmentThatCannotBeSealedStillOpens(t *testing.T) {
	l, folder := small(tinySegment).ledger(t), memdisk.New()
	store := open(t, folder)
	for _, record := range l[1:] {
		require.NoError(t, store.Save(record, nil))
	}
	folder.SetCapacity(folder.Used())
	require.Equal(t, heights(1, tinySegment), l.held(t, open(t, folder)))
}
