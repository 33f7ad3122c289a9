package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// relink has the peers from first on claim a status without any stake, each under a new id every 450 ms.
func (l *laggard) relink(first int, status func() *wire.Status) func() {
	var generation byte
	return func() {
		for i := first; i < len(l.peers); i++ {
			if l.now%(450*time.Millisecond) == 0 {
				l.Unlinked(peer.ID{byte(i)})
				l.Unlinked(peer.ID{byte(i), generation})
				l.OnStatus(peer.ID{byte(i), generation + 1}, status(), 0)
			} else {
				l.OnStatus(peer.ID{byte(i), generation}, status(), 0)
			}
		}
		if l.now%(450*time.Millisecond) == 0 {
			generation++
		}
	}
}

func (l *laggard) offerNextBlock() *wire.Status {
	return &wire.Status{First: l.head.Height + 1, Final: l.head.Height + 1}
}

func TestStrangersWhoOfferBlocksAndSendNoneDelayNothing(t *testing.T) {
	h := newHistory(t)
	alone := newLaggard(t, h, 100, honest, honest, honest)
	require.True(t, alone.runUntil(time.Minute, idle, alone.isLevel))

	l := newLaggard(t, h, 100, append([]conduct{honest, honest, honest}, slices.Repeat([]conduct{silent}, 8)...)...)
	require.True(t, l.runUntil(time.Minute, l.relink(3, l.offerNextBlock), l.isLevel))
	require.Equal(t, alone.now, l.now)
}

func TestAQuestionToAStrangerDoesNotHoldUpOneToAValidator(t *testing.T) {
	h := newHistory(t)
	l := newLaggard(t, h, 100, honest, silent)
	l.OnStatus(peer.ID{0}, &wire.Status{}, 1000)
	l.OnStatus(peer.ID{1}, &wire.Status{First: 1, Final: h.top()}, 0)
	l.runUntil(tick, idle, l.isLevel)
	l.OnStatus(peer.ID{0}, &wire.Status{First: 1, Final: h.top()}, 1000)
	require.True(t, l.runUntil(leastAnswerWait/2, idle, l.isLevel))
}

func TestFalseClaimsDoNotHideTheOnlyPeerThatHasTheBlocks(t *testing.T) {
	h := newHistory(t)
	// The first is a follower, the next three are validators, and the rest are strangers.
	l := newLaggard(t, h, 100, append([]conduct{honest}, slices.Repeat([]conduct{silent}, 11)...)...)
	for i := range 4 {
		l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: 1, Final: h.top()}, uint64(min(i, 1))*1000)
	}
	require.True(t, l.runUntil(time.Minute, l.relink(4, l.offerNextBlock), l.isLevel))
}

func TestStrangersFalseSnapshotsDoNotHideAnothersTrueOne(t *testing.T) {
	h := steadyHistory(t, 6).withChunks(t, 3)
	l := newLaggard(t, h, 4, silent, silent, honest, silent)
	offer := func() {
		for i := range l.peers {
			heights := []uint64{h.top() + 2000, h.top() + 1000}
			if i == 2 {
				heights = []uint64{h.top()}
			}
			l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: heights[0], Final: heights[0], Snapshots: heights}, 0)
		}
	}
	require.True(t, l.runUntil(time.Minute, offer, l.isLevel))
}

func TestSilentValidatorsNearbyDoNotKeepBlocksFromComing(t *testing.T) {
	h := steadyHistory(t, 100)
	l := newLaggard(t, h, 1000, append(slices.Repeat([]conduct{silent}, 49), slices.Repeat([]conduct{honest}, 100)...)...)
	l.trips = map[peer.ID]time.Duration{}
	for i := range l.peers {
		if i >= 49 {
			l.trips[peer.ID{byte(i)}] = 150 * time.Millisecond
		}
		l.hearOf(peer.ID{byte(i)}, h.top())
	}
	require.True(t, l.runUntil(time.Minute, idle, l.isLevel), "it reached %d", l.head.Height)
}
