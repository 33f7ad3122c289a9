package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

var nearPeer, farPeer = peer.ID{0}, peer.ID{1}

// newFollower and both its peers hold the blocks up to a height. answers counts what each peer is asked.
func newFollower(t *testing.T, height uint64) (l *laggard, answers map[peer.ID]int) {
	answers = map[peer.ID]int{}
	counting := func(id peer.ID) conduct {
		return func(m *wire.Message) *wire.Message {
			answers[id]++
			return m
		}
	}
	l = newLaggard(t, newHistory(t), 100, counting(nearPeer), counting(farPeer))
	l.trips = map[peer.ID]time.Duration{nearPeer: time.Millisecond, farPeer: 100 * time.Millisecond}
	for l.head.Height < height {
		record, err := l.history.config.Blocks.Record(l.head.Height + 1)
		require.NoError(t, err)
		require.NoError(t, l.config.Blocks.Append(record))
		l.head = l.history.heads[l.head.Height+1]
	}
	l.hearOf(nearPeer, height)
	l.hearOf(farPeer, height)
	return l, answers
}

func (l *laggard) hearOf(from peer.ID, height uint64) {
	l.OnStatus(from, &wire.Status{First: 1, Final: height}, 1000)
}

func TestTheNewestBlockComesFromANearbyPeerThatGetsItALittleLater(t *testing.T) {
	l, answers := newFollower(t, 11)
	l.hearOf(farPeer, 12)
	_, wake, err := l.Advance(l.head, Hold{}, l.now)
	require.NoError(t, err)
	require.Equal(t, nearWait, wake)
	l.now += nearWait / 2
	l.hearOf(nearPeer, 12)
	require.True(t, l.run())
	require.Equal(t, map[peer.ID]int{nearPeer: 1}, answers)
}

func TestANearbyPeerThatLacksTheNewestBlockCostsOneWait(t *testing.T) {
	l, answers := newFollower(t, 11)
	l.hearOf(farPeer, 12)
	require.True(t, l.run())
	require.Equal(t, map[peer.ID]int{farPeer: 1}, answers)
	require.Equal(t, nearWait+10*time.Millisecond, l.now)
}

func TestABlockThatADistantPeerHasAlreadySentIsKept(t *testing.T) {
	l, answers := newFollower(t, 10)
	l.hearOf(farPeer, 12)
	require.True(t, l.run())
	require.Equal(t, map[peer.ID]int{farPeer: 2}, answers)
	require.Less(t, l.now, nearWait)
}
