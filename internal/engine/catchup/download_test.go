package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

const chunkBytes = 256 << 10

// withChunks has the newest block commit to a state of so many chunks. Its peers hold that block alone.
func (h *history) withChunks(t testing.TB, chunks int) *history {
	tree := state.New()
	draft := tree.Draft()
	for i := range chunks {
		draft.Set([]byte{byte(i)}, make([]byte, chunkBytes), nil)
	}
	draft.Commit()
	old, err := h.config.Blocks.Record(h.top())
	require.NoError(t, err)
	record, head := *old, *h.heads[h.top()]
	record.Header.State = tree.Root()
	record.CertifiedHeader = ledgertest.Certify(&record.Header, record.Signers)
	head.Header = &record.Header
	h.heads[h.top()], h.config = &head, emptyConfig(t, h.config.Domain)
	require.NoError(t, h.config.Blocks.Append(&record))
	require.NoError(t, h.config.Snapshots.Write(&record.CertifiedHeader, tree.Pin(), idle))
	require.NoError(t, h.config.Snapshots.Keep(h.top()))
	return h
}

func TestASnapshotIsFetchedThoughItsChunksCannotAllBeKept(t *testing.T) {
	l, folder := newLaggard(t, steadyHistory(t, 6).withChunks(t, 20), 4, honest), memdisk.New()
	folder.SetCapacity(5 * chunkBytes)
	l.config.Disk = folder
	require.True(t, l.runUntil(time.Minute, idle, l.isLevel))
	require.Zero(t, folder.Used())
}

// On a slowDisk, reading a chunk takes the node a quarter of a second.
type slowDisk struct {
	disk.FS
	now *time.Duration
}

type slowFile struct {
	disk.File
	now *time.Duration
}

func (d slowDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return slowFile{file, d.now}, err
}

func (f slowFile) ReadAt(data []byte, offset int64) (int, error) {
	*f.now += (time.Duration(len(data)) * time.Second / 4 / chunkBytes).Truncate(tick)
	return f.File.ReadAt(data, offset)
}

// counting is an honest peer that counts the chunks that it gives.
func counting(chunks *int) conduct {
	return func(m *wire.Message) *wire.Message {
		if m.Chunk != nil && m.Chunk.Piece > 0 {
			*chunks++
		}
		return m
	}
}

func (l *laggard) offerSnapshot() {
	l.OnStatus(peer.ID{}, &wire.Status{First: l.history.top(), Final: l.history.top(), Snapshots: []uint64{l.history.top()}}, 1000)
}

func TestARestoreThatIsRestartedLateFetchesOnlyTheRest(t *testing.T) {
	h, given := steadyHistory(t, 6).withChunks(t, 60), 0
	first := newLaggard(t, h, 4, counting(&given))
	require.True(t, first.runUntil(time.Minute, idle, func() bool { return given >= 50 }))
	require.NoError(t, first.Close())

	given = 0
	second := newLaggard(t, h, 4, counting(&given))
	second.config.Disk = slowDisk{first.config.Disk, &second.now}
	require.True(t, second.runUntil(2*time.Minute, second.offerSnapshot, second.isLevel))
	require.LessOrEqual(t, given, 10)
}

func TestChunksOutlastAnOutageWithoutBeingReadAgain(t *testing.T) {
	var l *laggard
	given, outageAt := 0, time.Duration(0)
	l = newLaggard(t, steadyHistory(t, 6).withChunks(t, 60), 4, func(m *wire.Message) *wire.Message {
		if given == 50 && outageAt == 0 {
			outageAt = l.now
		}
		if outageAt > 0 && l.now < outageAt+20*time.Second {
			return nil
		}
		return counting(&given)(m)
	})
	folder := memdisk.New()
	folder.SetCapacity(1)
	l.config.Disk = folder
	require.True(t, l.runUntil(2*time.Minute, l.offerSnapshot, l.isLevel))
	require.Equal(t, 60, given)
}

// halfwayThroughPages has fetched half of a large state, and is now offered a newer one as well.
func halfwayThroughPages(t *testing.T) (l *laggard, offerBoth func()) {
	h := steadyHistory(t, 6).withChunks(t, 60)
	l = newLaggard(t, h, 4, honest, honest, honest)
	l.config.Snapshots.Large = largestate.Folder{FS: l.config.Disk, Limits: largestate.Usual.Limits}
	require.True(t, l.runUntil(time.Minute, idle, func() bool { return l.download != nil && l.download.chunks.Left() <= 30 }))
	offerBoth = func() {
		for i := range l.peers {
			l.OnStatus(peer.ID{byte(i)}, &wire.Status{Snapshots: []uint64{h.top() + 300, h.top()}}, 1000)
		}
	}
	offerBoth()
	return l, offerBoth
}

func TestAPauseDoesNotCostHalfOfALargeState(t *testing.T) {
	for name, endsLinks := range map[string]bool{"of the disk": false, "of the links": true} {
		t.Run(name, func(t *testing.T) {
			l, offerBoth := halfwayThroughPages(t)
			if l.requests, l.now = nil, l.now+30*time.Second; endsLinks {
				for i := range l.peers {
					l.Unlinked(peer.ID{byte(i)})
				}
				offerBoth()
			}
			l.runUntil(time.Minute, idle, func() bool { return l.isLevel() || l.restore.height != l.history.top() })
			require.True(t, l.isLevel())
		})
	}
}

func TestHalfOfALargeStateIsGivenUpIfTheRestNeverComes(t *testing.T) {
	l, _ := halfwayThroughPages(t)
	for i := range l.peers {
		l.peers[i] = silent
	}
	require.True(t, l.runUntil(time.Minute, idle, func() bool { return l.restore.height > l.history.top() }))
}

func TestADownloadThatIsNoLongerNeededIsDeleted(t *testing.T) {
	h := newHistory(t)
	l := newLaggard(t, h, 100, honest)
	_, err := l.config.Disk.Open(downloadName)
	require.NoError(t, err)
	l.OnStatus(peer.ID{}, &wire.Status{First: 1, Final: h.top(), Current: true}, 1000)
	require.True(t, l.run())
	l.runUntil(time.Second, idle, func() bool { return false })
	files, err := l.config.Disk.List()
	require.NoError(t, err)
	require.NotContains(t, files, downloadName)
}

func TestBlocksGetTheLinkOnceSnapshotsKeepOutrunningIt(t *testing.T) {
	h, downloads := steadyHistory(t, 200), 0
	l := newLaggard(t, h, 4, func(m *wire.Message) *wire.Message {
		if m.Chunk != nil && m.Chunk.Piece > 0 {
			return nil
		}
		if m.Chunk != nil {
			downloads++
		}
		return m
	}, honest)
	// One peer drops its snapshot before a chunk has come, every four seconds. The other has a block a second.
	require.True(t, l.runUntil(4*time.Minute, func() {
		offer := &wire.Status{Snapshots: []uint64{h.top()}}
		if l.now%(4*time.Second) == 3*time.Second {
			offer.Snapshots = nil
		}
		l.OnStatus(peer.ID{0}, offer, 1000)
		l.hearOf(peer.ID{1}, min(uint64(l.now/time.Second), h.top()))
	}, l.isLevel))
	require.Less(t, downloads, 15)
}

func TestADownloadGoesOnWhileItsStateIsServedThoughNoLongerNamed(t *testing.T) {
	for _, isServed := range []bool{true, false} {
		l, _ := halfwayThroughPages(t)
		if !isServed {
			require.NoError(t, l.history.config.Snapshots.Remove(l.history.top()))
		}
		offerNewer := func() {
			for i := range l.peers {
				l.OnStatus(peer.ID{byte(i)}, &wire.Status{Snapshots: []uint64{l.history.top() + 600, l.history.top() + 300}}, 1000)
			}
		}
		// The statuses come while no chunk does.
		waiting := l.requests
		l.requests = nil
		l.runUntil(2*tick, offerNewer, l.isLevel)
		l.requests = append(waiting, l.requests...)
		require.True(t, l.runUntil(time.Minute, offerNewer, func() bool {
			return l.isLevel() || l.restore != nil && l.restore.height > l.history.top()
		}))
		require.Equal(t, isServed, l.isLevel())
	}
}

func TestANodeWithoutRoomForASecondStateRunsBlocks(t *testing.T) {
	for name, knowsRoom := range map[string]bool{"that it can measure": true, "that it finds by writing": false} {
		t.Run(name, func(t *testing.T) {
			given := 0
			l, folder := newLaggard(t, steadyHistory(t, 6), 4, counting(&given)), memdisk.New()
			folder.SetCapacity(1)
			l.config.Snapshots.Large = largestate.Folder{FS: folder, Limits: largestate.Usual.Limits}
			if knowsRoom {
				l.config.Snapshots.Large.Free = func() int64 { return 1 }
			}
			require.True(t, l.runUntil(time.Minute, idle, l.isLevel))
			require.Zero(t, l.jumps)
			require.Zero(t, folder.Used())
			require.Equal(t, knowsRoom, given == 0)
		})
	}
}

func TestAStateIsFetchedOnceThereIsRoomForItsPagesAlone(t *testing.T) {
	const chunks = 20
	l, free := newLaggard(t, steadyHistory(t, 6).withChunks(t, chunks), 4, honest), int64(chunks*chunkBytes/2)
	l.config.Snapshots.Large = largestate.Folder{FS: l.config.Disk, Limits: largestate.Usual.Limits, Free: func() int64 { return free }}
	require.False(t, l.runUntil(time.Minute, l.offerSnapshot, l.isLevel))
	free = pagesBytes((chunks + 2) * chunkBytes)
	require.True(t, l.runUntil(2*time.Minute, func() {
		files, err := l.config.Disk.List()
		require.NoError(t, err)
		require.NotContains(t, files, downloadName)
	}, l.isLevel))
}

func TestAJumpMustBeLongerThanTheLagThatTheLastOneLeft(t *testing.T) {
	h := steadyHistory(t, 6)
	l := newLaggard(t, h, 4, honest)
	l.OnStatus(peer.ID{}, &wire.Status{First: 1, Final: h.top() + 500, Snapshots: []uint64{h.top()}}, 1000)
	require.True(t, l.runUntil(time.Minute, idle, l.isLevel))
	for ahead, isWorthIt := range map[uint64]bool{480: false, 520: true} {
		l.OnStatus(peer.ID{}, &wire.Status{Snapshots: []uint64{h.top() + ahead}}, 1000)
		require.Equal(t, isWorthIt, l.chooseSnapshot(l.head, l.now) != nil)
	}
}

func TestTheGapThatIsWorthAJumpCountsTurns(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(4, 1000)})
	launch := n.NewLedger("quick")
	launch.BlockGap = 100
	quick := n.LaunchAs(launch)
	for range 40 {
		n.Step()
		for range 4 {
			require.NoError(t, quick.MakeQuickBlock())
		}
	}
	l, head := newLaggard(t, steadyHistory(t, 1), 120, honest), quick.Head()
	for ahead, isWorthIt := range map[uint64]bool{3 * 120: false, 6 * 120: true} {
		l.OnStatus(peer.ID{}, &wire.Status{Snapshots: []uint64{head.Height + ahead}}, 1000)
		require.Equal(t, isWorthIt, l.chooseSnapshot(head, l.now) != nil)
	}
}

func TestALargeStateIsStoredBesideTheEngineHoweverLongTheDiskTakes(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		given := 0
		l, folder := newLaggard(t, steadyHistory(t, 6).withChunks(t, 40), 4, counting(&given)), memdisk.New()
		l.config.Snapshots.Large = largestate.Folder{FS: folder, Limits: largestate.Usual.Limits}
		var chore func()
		l.config.Snapshots.Chore = func(work, done func()) {
			require.Nil(t, chore)
			chore = func() { work(); done() }
		}
		for !l.isLevel() {
			used := folder.Used()
			l.runUntil(28*time.Second, idle, l.isLevel)
			require.Equal(t, used, folder.Used(), "the engine has waited for a write")
			if run := chore; !l.isLevel() {
				chore = nil
				run()
				if isOvertaken && l.download.batch.tree != nil {
					l.head = l.history.heads[l.history.top()]
				}
			}
		}
		l.runUntil(time.Second, idle, func() bool { return false })
		require.Equal(t, 40, given)
		require.Equal(t, isOvertaken, l.jumps == 0)
		require.Equal(t, isOvertaken, folder.Used() == 0)
	}
}

// Each turn of the engine may run a long block, so the turns decide how fast a download goes beside blocks.
func TestStoringBesideTheEngineCostsADownloadNoMoreTurns(t *testing.T) {
	turns := func(isBeside bool) (count int) {
		l := newLaggard(t, steadyHistory(t, 6).withChunks(t, 10*chunkWindow), 4, counting(new(int)))
		l.config.Snapshots.Large = largestate.Folder{FS: memdisk.New(), Limits: largestate.Usual.Limits}
		var waiting []func()
		if isBeside {
			l.config.Snapshots.Chore = func(work, done func()) { waiting = append(waiting, work, done) }
		}
		require.True(t, l.runUntil(time.Minute, func() {
			for count++; len(waiting) > 0; waiting = waiting[1:] {
				waiting[0]()
			}
		}, l.isLevel))
		return count
	}
	require.LessOrEqual(t, turns(true), turns(false)+1)
}

// Blocks would otherwise take the source's places, and leave the download one chunk at a time.
func TestADownloadAsksOnWhileItsDiskIsAtWork(t *testing.T) {
	given := 0
	l := newLaggard(t, steadyHistory(t, 6).withChunks(t, 2*chunkWindow), 4, counting(&given))
	l.config.Snapshots.Large = largestate.Folder{FS: memdisk.New(), Limits: largestate.Usual.Limits}
	l.config.Snapshots.Chore = func(work, done func()) {
		if l.download.mayReplay() {
			work()
			done()
		}
	}
	l.runUntil(5*time.Second, idle, l.isLevel)
	require.Equal(t, chunkWindow, given)
}
