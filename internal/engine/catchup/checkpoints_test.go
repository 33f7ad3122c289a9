package catchup

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// pagedDisk holds a state of about eight chunks in pages.
func pagedDisk(t *testing.T) *memdisk.Disk {
	fs := memdisk.New()
	importer := state.NewImporter(fs)
	for i := range uint32(10_000) {
		require.NoError(t, importer.Add(binary.BigEndian.AppendUint32(nil, i), make([]byte, 200)))
	}
	require.NoError(t, importer.Commit(importer.Root(), nil))
	return fs
}

func openPaged(t *testing.T, fs *memdisk.Disk) *state.Tree {
	tree, _, err := state.Open(fs, state.Limits{DeltaBytes: 1 << 20})
	require.NoError(t, err)
	return tree
}

// checkpointAt changes most pages in a way that depends only on the height, and saves them.
func checkpointAt(t *testing.T, tree *state.Tree, height uint64) *Checkpoint {
	draft, rng := tree.Draft(), rand.New(rand.NewPCG(height, 0))
	for range 1000 {
		draft.Set(binary.BigEndian.AppendUint32(nil, rng.Uint32N(10_000)), binary.BigEndian.AppendUint64(make([]byte, 192), height), nil)
	}
	draft.Commit()
	checkpoint, err := tree.Checkpoint()
	require.NoError(t, err)
	require.NoError(t, checkpoint.Write(nil))
	c := &Checkpoint{Height: height, Saved: checkpoint.Saved()}
	c.Outline, err = snapshot.OutlineOf(c.Saved.Tree().Pin())
	require.NoError(t, err)
	return c
}

func TestACheckpointIsServedByteForByteAsItsSnapshotWouldBe(t *testing.T) {
	tree := openPaged(t, pagedDisk(t))
	files, pages := emptyConfig(t, chain.Domain{}).Snapshots, emptyConfig(t, chain.Domain{}).Snapshots
	pages.Offer(checkpointAt(t, tree, 1))
	require.NoError(t, files.Write(&chain.CertifiedHeader{Header: chain.Header{Height: 1}}, tree.Pin(), idle))
	require.NoError(t, files.Keep(1))
	pages.Offer(checkpointAt(t, tree, 2))

	given := 0
	for piece := range uint32(12) {
		want := wire.WantChunk{Height: 1, Piece: piece}
		answer := pages.reader(want)()
		require.Equal(t, files.reader(want)(), answer)
		given += min(len(answer.Data), 1)
		pages.RestIdle()
		pages.RestIdle()
	}
	require.Equal(t, 10, given)
}

func TestTheCheckpointThatPeersAreFetchingStaysOnOfferButNotForEver(t *testing.T) {
	tree, s := openPaged(t, pagedDisk(t)), emptyConfig(t, chain.Domain{}).Snapshots
	for height := range uint64(3) {
		s.Offer(checkpointAt(t, tree, height+1))()
	}
	require.Equal(t, []uint64{3, 2}, s.Offered())
	for height := uint64(4); height <= 2+mostTurns; height++ {
		require.NotEmpty(t, s.reader(wire.WantChunk{Height: 2, Piece: 1})().Data)
		s.Offer(checkpointAt(t, tree, height))()
		require.Equal(t, []uint64{height, 2}, s.Offered())
	}
	late := s.reader(wire.WantChunk{Height: 2, Piece: 1})
	s.Offer(checkpointAt(t, tree, 3+mostTurns))()
	require.Equal(t, []uint64{3 + mostTurns, 2 + mostTurns}, s.Offered())
	require.NotEmpty(t, late().Data, "an answer that was under way has lost its files")
}

// newDamaged returns a node that has saved two checkpoints since the one that its peers offer, and has then lost some pages.
func newDamaged(t *testing.T, peers ...conduct) (*laggard, *state.Tree) {
	h, fs := steadyHistory(t, 6), pagedDisk(t)
	h.config.Snapshots.Offer(checkpointAt(t, openPaged(t, fs.Clone()), h.top()))
	own := openPaged(t, fs)
	for later := range uint64(3) {
		checkpointAt(t, own, h.top()+later)
	}
	file, err := fs.Open("pages-1")
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{1}, 60_000), 230_000)
	require.NoError(t, err)

	l, tree := newLaggard(t, h, 1000, peers...), openPaged(t, fs)
	require.Error(t, tree.Verify())
	l.config.Snapshots.Damage = tree.Damage()
	return l, tree
}

func (l *laggard) mend() { require.NoError(l.t, l.Mend(l.head.Height, new(pace.NewAlarm(l.now)))) }

// forging is a peer that alters a value in every page of a chunk.
func forging(m *wire.Message) *wire.Message {
	if m.Chunk != nil && m.Chunk.Piece > 0 {
		m.Chunk.Data = bytes.ReplaceAll(m.Chunk.Data, make([]byte, 150), append(make([]byte, 149), 1))
	}
	return m
}

func TestOnlyTheChunksThatHoldDamagedPagesAreFetched(t *testing.T) {
	given := 0
	l, tree := newDamaged(t, silent, forging, counting(&given))
	require.True(t, l.runUntil(time.Minute, l.mend, l.isLevel))
	require.NoError(t, tree.Verify())
	require.Equal(t, 2, given)
	require.Zero(t, l.jumps)
}

func TestANodeGivesUpOnPagesThatNoPeerHas(t *testing.T) {
	l, _ := newDamaged(t, silent, forging)
	require.False(t, l.runUntil(pace.AbsentAfter, l.mend, l.isLevel))
	require.ErrorIs(t, l.Mend(0, new(pace.NewAlarm(l.now+time.Minute))), errNotMended)
}

func (s *Snapshots) serves(height uint64) bool {
	return len(s.reader(wire.WantChunk{Height: height, Piece: 1})().Data) > 0
}

func TestAFastDownloadDoesNotPushOutASlowOne(t *testing.T) {
	tree, s := openPaged(t, pagedDisk(t)), emptyConfig(t, chain.Domain{}).Snapshots
	s.Offer(checkpointAt(t, tree, 1))()
	for height := uint64(2); height <= mostTurns; height++ {
		s.Offer(checkpointAt(t, tree, height))()
		require.True(t, s.serves(1), "after checkpoint %d", height)
		require.True(t, s.serves(min(height, 3)), "a second slow download")
		for range 5 {
			require.True(t, s.serves(height))
		}
		require.LessOrEqual(t, len(s.checkpoints), 1+mostFetched)
	}
}

func TestStrangersCannotPushOutTheCheckpointThatAValidatorFetches(t *testing.T) {
	tree, s := openPaged(t, pagedDisk(t)), emptyConfig(t, chain.Domain{}).Snapshots
	const wanted = mostFetched + 1
	for height := uint64(1); height <= mostTurns; height++ {
		s.Offer(checkpointAt(t, tree, height))()
		for older := range height {
			s.serves(older + 1)
		}
		s.noteRequest(&wire.Message{WantChunk: &wire.WantChunk{Height: wanted, Piece: 1}}, true)
	}
	require.True(t, s.serves(wanted))
}

func TestASnapshotStaysWhileItAndTheBlocksAfterItAreFetchedButNotForEver(t *testing.T) {
	version := openPaged(t, pagedDisk(t)).Pin()
	for _, turnsInUse := range []uint64{4, mostTurns} {
		config := emptyConfig(t, chain.Domain{})
		s := config.Snapshots
		write := func(height uint64) {
			require.NoError(t, s.Write(&chain.CertifiedHeader{Header: chain.Header{Height: height}}, version, idle))
			require.NoError(t, s.Keep(height))
		}
		write(10)
		for turn := uint64(1); turn <= turnsInUse; turn++ {
			if turn <= 3 {
				require.True(t, s.serves(10))
			} else {
				s.noteRequest(&wire.Message{WantBlock: &wire.WantBlock{Height: 10 + turn}}, false)
			}
			write(10 + 10*turn)
			require.Equal(t, []uint64{10 + 10*turn, 10}, s.Offered())
			require.EqualValues(t, 10, s.Oldest())
		}
		if turnsInUse == mostTurns {
			require.True(t, s.serves(10))
		}
		write(1000)
		files, err := config.Disk.List()
		require.NoError(t, err)
		require.Equal(t, []string{snapshotName(10 + 10*turnsInUse), snapshotName(1000)}, files)
	}
}
