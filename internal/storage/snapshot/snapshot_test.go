package snapshot_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

func accountKey(account int) []byte {
	address := sha256.Sum256(binary.AppendUvarint(nil, uint64(account)))
	return append([]byte("b//"), address[:20]...)
}

// funded returns a state of so many accounts, which it adds in an order that the seed picks.
func funded(accounts int, seed uint64) *state.Version {
	tree := state.New()
	draft := tree.Draft()
	for _, account := range rand.New(rand.NewPCG(seed, 0)).Perm(accounts) {
		draft.Set(accountKey(account), binary.AppendUvarint(nil, 1e9+uint64(account)), nil)
	}
	draft.Commit()
	return tree.Pin()
}

func encode(t testing.TB, version *state.Version) []byte {
	var out bytes.Buffer
	require.NoError(t, snapshot.Write(&out, version, []byte("note")))
	return out.Bytes()
}

func open(t testing.TB, data []byte) *snapshot.File {
	file, err := snapshot.Open(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	return file
}

// load also makes sure that Verify gives the same verdict.
func load(t testing.TB, data []byte) (*state.Tree, error) {
	file, err := snapshot.Open(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	tree, err := file.Load()
	require.Equal(t, err, file.Verify(func(_, _ []byte) {}))
	return tree, err
}

func chunk(t testing.TB, file *snapshot.File, index int) []byte {
	data, err := file.Chunk(index)
	require.NoError(t, err)
	return data
}

func startRestore(t testing.TB, file *snapshot.File) *snapshot.Restore {
	restore, err := snapshot.NewRestore(file.Root(), file.Manifest())
	require.NoError(t, err)
	return restore
}

func TestAStateComesBackFromItsFileAndFromItsChunksInAnyOrder(t *testing.T) {
	large := state.New()
	draft := large.Draft()
	for i, size := range []int{0, 200_000, app.MaxValueBytes, app.MaxValueBytes, 257, 3} {
		draft.Set(make([]byte, i), bytes.Repeat([]byte{byte(i)}, size), nil)
	}
	draft.Commit()
	for name, version := range map[string]*state.Version{
		"empty": funded(0, 1), "one entry": funded(1, 1), "many accounts": funded(40_000, 1), "large values": large.Pin(),
	} {
		t.Run(name, func(t *testing.T) {
			file := open(t, encode(t, version))
			require.Equal(t, "note", string(file.Note()))
			loaded, err := file.Load()
			require.NoError(t, err)
			require.Equal(t, version.Root(), loaded.Root())
			require.NoError(t, file.Verify(func(key, value []byte) {
				stored, _ := version.Get(key)
				require.True(t, bytes.Equal(stored, value))
			}))

			restore := startRestore(t, file)
			missing := restore.MissingWithin(restore.Chunks())
			for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(file.Chunks()) {
				_, err := restore.Tree()
				require.ErrorContains(t, err, "missing")
				require.NoError(t, restore.Add(index, chunk(t, file, index)))
				require.NoError(t, restore.Add(index, chunk(t, file, index)), "a repeat is harmless")
				missing = slices.DeleteFunc(missing, func(other int) bool { return other == index })
				require.ElementsMatch(t, missing, restore.MissingWithin(restore.Chunks()))
			}
			restored, err := restore.Tree()
			require.NoError(t, err)
			require.Equal(t, version.Root(), restored.Root())
		})
	}
}

func TestEqualStatesGiveEqualFiles(t *testing.T) {
	require.Equal(t, encode(t, funded(30_000, 1)), encode(t, funded(30_000, 2)))
}

func TestSnapshotBytesNeverChange(t *testing.T) {
	digest := sha256.Sum256(encode(t, funded(20_000, 1)))
	require.Equal(t, "517dc8ad657266372e228045b27a136d182144165ac7cead0fc9094af545bb34", hex.EncodeToString(digest[:]))
}

func TestACutOrDamageAtAnyByteIsDetected(t *testing.T) {
	whole := encode(t, funded(20, 1))
	for at := range whole {
		damaged := bytes.Clone(whole)
		damaged[at] ^= 1 << (at % 8)
		for _, data := range [][]byte{damaged, whole[:at], whole[at+1:]} {
			_, err := load(t, data)
			require.ErrorIs(t, err, snapshot.ErrDamaged, "at byte %d", at)
		}
	}
}

func TestAChunkThatIsAlteredWithItsChecksumIsNeitherLoadedNorRestored(t *testing.T) {
	data := encode(t, funded(20, 1))
	honest := chunk(t, open(t, data), 0)
	start := bytes.Index(data, honest)
	end := start + len(honest)
	data[end-1] ^= 1
	copy(data[end:], disk.Checksum(data[start:end], int64(start)))
	file := open(t, data)
	_, err := file.Load()
	require.ErrorContains(t, err, "its entries have the root")
	require.ErrorIs(t, startRestore(t, file).Add(0, chunk(t, file, 0)), state.ErrBadProof)
}

func TestAnotherVersionIsNamed(t *testing.T) {
	data, head := encode(t, funded(1, 1)), []byte("harbor snapshot\n\x02")
	copy(data, append(head, disk.Checksum(head, 0)...))
	_, err := load(t, data)
	require.ErrorContains(t, err, "format version 2")
}

func TestBadChunksAreRefusedAndTheRestoreGoesOn(t *testing.T) {
	version := funded(30_000, 1)
	file, other := open(t, encode(t, version)), open(t, encode(t, funded(30_001, 1)))
	restore := startRestore(t, file)
	// This proof has the right root and both ends of the first chunk, but nothing between them.
	ends := version.Record()
	ends.Seek(nil, nil)
	for span := range version.Spans(256 << 10) {
		ends.Get(span.Next)
	}
	for _, bad := range [][]byte{nil, ends.Proof(), chunk(t, file, 1), chunk(t, other, 0), make([]byte, snapshot.MaxChunkBytes+1)} {
		require.Error(t, restore.Add(0, bad))
	}
	for _, index := range []int{-1, file.Chunks()} {
		require.ErrorContains(t, restore.Add(index, nil), "none numbered")
		_, err := file.Chunk(index)
		require.ErrorContains(t, err, "none numbered")
	}
	require.Len(t, restore.MissingWithin(restore.Chunks()), file.Chunks())
	for _, index := range restore.MissingWithin(restore.Chunks()) {
		require.NoError(t, restore.Add(index, chunk(t, file, index)))
	}
	_, err := restore.Tree()
	require.NoError(t, err)
}

func TestAManifestCannotEndAStateEarly(t *testing.T) {
	file := open(t, encode(t, funded(30_000, 1)))
	restore, err := snapshot.NewRestore(file.Root(), open(t, encode(t, funded(1, 1))).Manifest())
	require.NoError(t, err)
	require.Equal(t, []int{0}, restore.MissingWithin(restore.Chunks()))
	require.ErrorIs(t, restore.Add(0, chunk(t, file, 0)), state.ErrBadProof)
}

func TestAFullDiskFailsTheWrite(t *testing.T) {
	folder := memdisk.New()
	file, err := folder.Open("snapshot")
	require.NoError(t, err)
	version := funded(20, 1)
	for capacity := range len(encode(t, version)) - 1 {
		folder.SetCapacity(int64(capacity + 1))
		require.ErrorIs(t, snapshot.Write(io.NewOffsetWriter(file, 0), version, []byte("note")), syscall.ENOSPC)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(encode(f, funded(0, 1)))
	f.Add(encode(f, funded(5, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if tree, err := load(t, data); err == nil {
			require.Equal(t, open(t, data).Root(), tree.Root())
		}
	})
}

func FuzzRestore(f *testing.F) {
	file := open(f, encode(f, funded(5, 1)))
	f.Add(file.Manifest(), chunk(f, file, 0))
	f.Add(append([]byte{1, 1, 23}, accountKey(2)...), chunk(f, file, 0))
	f.Fuzz(func(t *testing.T, manifest, chunk []byte) {
		restore, err := snapshot.NewRestore(file.Root(), manifest)
		if err != nil {
			return
		}
		for _, index := range restore.MissingWithin(restore.Chunks()) {
			if restore.Add(index, chunk) != nil {
				return
			}
		}
		tree, err := restore.Tree()
		require.NoError(t, err, "chunks that verify make the whole state")
		require.Equal(t, file.Root(), tree.Root())
	})
}

// BenchmarkMillionAccounts uses a tree that was filled in no order, as a running ledger's is.
func BenchmarkMillionAccounts(b *testing.B) {
	version := funded(1_000_000, 1)
	data := encode(b, version)
	file := open(b, data)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, snapshot.Write(io.Discard, version, nil))
		}
		b.ReportMetric(float64(len(data))/1e6, "file-MB")
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			_, err := file.Load()
			require.NoError(b, err)
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			restore := startRestore(b, file)
			for _, index := range restore.MissingWithin(restore.Chunks()) {
				require.NoError(b, restore.Add(index, chunk(b, file, index)))
			}
			_, err := restore.Tree()
			require.NoError(b, err)
		}
	})
}
