package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

func TestAPeerThatKeepsWithdrawingItsSnapshotCannotMakeANodeSpin(t *testing.T) {
	h := newHistory(t)
	var l *laggard
	offer := func(heights ...uint64) { l.OnStatus(peer.ID{}, &wire.Status{Snapshots: heights}, 0) }
	// Each manifest has the node read and check again all that it has fetched.
	manifests := 0
	fickle := func(m *wire.Message) *wire.Message {
		switch {
		case m.Chunk == nil:
		case m.Chunk.Piece == 0:
			manifests++
		default:
			offer()
			l.requests = append(l.requests, func() { offer(h.top()) })
			return nil
		}
		return m
	}
	l = newLaggard(t, h, 4, fickle)
	offer(h.top())
	require.False(t, l.run())
	require.LessOrEqual(t, manifests, int(l.now/time.Second))
}

func TestALastChunkCountsThoughItsSourceHasJustDroppedTheSnapshot(t *testing.T) {
	h := newHistory(t)
	var l *laggard
	l = newLaggard(t, h, 4, func(m *wire.Message) *wire.Message {
		if m.Chunk != nil && m.Chunk.Piece > 0 {
			l.OnStatus(peer.ID{}, &wire.Status{First: 1, Final: h.top()}, 1000)
		}
		return m
	})
	l.OnStatus(peer.ID{}, &wire.Status{First: h.top(), Final: h.top(), Snapshots: []uint64{h.top()}}, 1000)
	require.True(t, l.run())
	require.Equal(t, 1, l.jumps)
}

func TestASnapshotThatItsSourceHasDroppedIsGivenUpAtOnce(t *testing.T) {
	h := newHistory(t)
	l := newLaggard(t, h, 4, honest)
	l.OnStatus(peer.ID{}, &wire.Status{Snapshots: []uint64{h.top() - 1}}, 1000)
	_, _, err := l.Advance(l.head, Hold{}, l.now)
	require.NoError(t, err)
	l.OnStatus(peer.ID{}, &wire.Status{First: 1, Final: h.top(), Snapshots: []uint64{h.top()}}, 1000)
	_, _, err = l.Advance(l.head, Hold{}, l.now)
	require.NoError(t, err)
	require.Equal(t, h.top(), l.restore.height)
}

func TestANodeThatWasNotHeardClosesAShortGapByBlocks(t *testing.T) {
	chunks := 0
	l := newLaggard(t, newHistory(t), 100, silent, silent)
	l.runUntil(15*time.Second, idle, l.isLevel)
	for i := range l.peers {
		l.peers[i] = counting(&chunks)
		l.Unlinked(peer.ID{byte(i)})
		l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: 1, Final: l.history.top(), Snapshots: []uint64{l.history.top()}}, 1000)
	}
	require.True(t, l.runUntil(time.Second, idle, l.isLevel))
	require.Zero(t, l.jumps)
	require.Zero(t, chunks)
}

func TestALargerStateHasTheLinkToItselfForLongerButNotForEver(t *testing.T) {
	h := steadyHistory(t, 50).withChunks(t, 60)
	for stateBytes, wait := range map[uint64]time.Duration{0: 10 * time.Second, 640 << 20: 20 * time.Second} {
		link := &downlink{bytesPerSecond: 2 * chunkBytes}
		l := behindDownlink(t, h, 4, 1, link)
		l.head = new(*l.head)
		l.head.Room.Size = stateBytes
		l.OnStatus(peer.ID{}, &wire.Status{Snapshots: []uint64{h.top()}}, 1000)
		require.True(t, l.runUntil(time.Second, link.carry, func() bool { return l.restore != nil && l.restore.gathering }))
		l.Holds(peer.ID{}, h.top())
		require.True(t, l.runUntil(time.Minute, link.carry, func() bool { return l.asker.hasAsked(bodyAt(1)) }))
		require.InDelta(t, wait, l.now, float64(time.Second))
	}
}

func TestBlocksThatHaveOvertakenADownloadKeepTheLinkForAsLongAgain(t *testing.T) {
	h := steadyHistory(t, 6).withChunks(t, 60)
	link := &downlink{bytesPerSecond: chunkBytes}
	l := behindDownlink(t, h, 4, 1, link)
	l.OnStatus(peer.ID{}, &wire.Status{Snapshots: []uint64{h.top()}}, 1000)
	l.runUntil(30*time.Second, link.carry, l.isLevel)
	require.NotNil(t, l.download)

	// On a slow link, each newer snapshot would else starve the blocks until they overtook that one too.
	l.head = h.heads[h.top()]
	l.OnStatus(peer.ID{}, &wire.Status{Snapshots: []uint64{h.top() + 300}}, 1000)
	require.True(t, l.runUntil(time.Minute, idle, func() bool { return l.restore != nil && l.restore.height > h.top() }))
	require.InDelta(t, time.Minute, l.now, float64(time.Second))
}
