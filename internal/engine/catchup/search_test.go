package catchup

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// hold gives the node some of the history's blocks.
func (l *laggard) hold(first, last uint64) {
	for height := first; height <= last; height++ {
		record, err := l.history.config.Blocks.Record(height)
		require.NoError(l.t, err)
		require.NoError(l.t, l.config.Blocks.Append(record))
	}
}

func (l *laggard) holdsAll() bool { return l.config.Blocks.First() == 1 }

func lacking(m *wire.Message) *wire.Message {
	if m.Block == nil {
		return &wire.Message{Chunk: &wire.Chunk{WantChunk: m.Chunk.WantChunk}}
	}
	return &wire.Message{Block: &wire.Block{WantBlock: m.Block.WantBlock}}
}

func TestABlockBelowEveryPeersHoleIsStillFetched(t *testing.T) {
	h := newHistory(t)
	l := newLaggard(t, h, 100, lacking, honest, lacking)
	for i := range l.peers {
		l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: 10, Final: h.top()}, 1000)
	}
	require.True(t, l.runUntil(5*time.Second, idle, l.isLevel))
}

func TestAHoleAboveAStoppedReplayIsMended(t *testing.T) {
	h := newHistory(t)
	l := newLaggard(t, h, 100, func(m *wire.Message) *wire.Message {
		if m.Block == nil || m.Block.Height == 1 {
			return lacking(m)
		}
		return m
	})
	l.hold(2, 7)
	l.hold(9, h.top())
	require.True(t, l.runUntil(time.Minute, idle, func() bool { return l.config.Blocks.First() == 2 }))
}

func TestADamagedBlockIsFetchedFromPeersThatHaveNotSaidThatTheyHaveIt(t *testing.T) {
	h := newHistory(t)
	l := newLaggard(t, h, 100, honest)
	l.hearOf(peer.ID{}, 2)
	l.hold(1, 7)
	l.hold(9, h.top())
	l.head = h.heads[h.top()]
	require.True(t, l.runUntil(time.Minute, idle, l.holdsAll))
}

func TestHeadersAreFetchedOncePeersTurnOutToHavePrunedWhatTheyClaim(t *testing.T) {
	h := newHistory(t)
	l := newLaggard(t, h, 100, honest)
	l.hold(h.top(), h.top())
	l.head = h.heads[h.top()]
	require.NoError(t, h.config.Blocks.Prune(9))
	h.sweep(t)
	require.True(t, l.runUntil(time.Minute, idle, func() bool {
		_, missing := l.config.Blocks.MissingAncestor()
		return !missing
	}))
}

func TestAPruningNodeFetchesTheCertificatesOfBlocksThatItNeverHeld(t *testing.T) {
	h := steadyHistory(t, 30)
	forger := func(m *wire.Message) *wire.Message {
		if m.Block.Header != nil {
			m.Block.Header.Certificate.Signatures[0][0]++
		}
		return m
	}
	l := newLaggard(t, h, 100, lacking, forger, honest)
	l.hold(27, h.top())
	l.head = h.heads[h.top()]
	require.NoError(t, l.config.Blocks.Prune(27))
	require.NoError(t, h.config.Blocks.Prune(27))
	for more := true; more; {
		var err error
		more, err = h.config.Blocks.Sweep(0)
		require.NoError(t, err)
	}
	require.True(t, l.runUntil(time.Minute, idle, func() bool {
		_, err := l.config.Blocks.Header(1)
		return err == nil
	}))
	for height := uint64(1); height <= h.top(); height++ {
		header, err := l.config.Blocks.Header(height)
		require.NoError(t, err)
		set, err := l.config.Blocks.Signers(height)
		require.NoError(t, err)
		require.Equal(t, *h.heads[height].Header, header.Header)
		require.NoError(t, header.Verify(h.config.Domain, set))
	}
	require.Equal(t, []int{1}, l.dropped)
}

func TestACertificateThatNobodyHasDoesNotHideOlderOnes(t *testing.T) {
	h := steadyHistory(t, 30)
	l := newLaggard(t, h, 100, func(m *wire.Message) *wire.Message {
		if m.Block.Part == wire.PartSigners && m.Block.Height == 19 {
			return lacking(m)
		}
		return m
	})
	l.hold(27, h.top())
	l.head = h.heads[h.top()]
	require.NoError(t, l.config.Blocks.Prune(27))
	require.True(t, l.runUntil(2*time.Minute, idle, func() bool {
		_, err := l.config.Blocks.Header(1)
		return err == nil
	}))
	var absent []uint64
	for top := uint64(math.MaxUint64); top > 0; {
		missing, next := l.config.Blocks.MissingCertificates(top)
		for _, link := range missing {
			absent = append(absent, link.Height)
		}
		top = next
	}
	require.Equal(t, []uint64{19}, absent)
}

func TestANodeSaysThatItHoldsItsHistoryOnlyOnceEveryCertificateHasCome(t *testing.T) {
	h, isWithheld := steadyHistory(t, 30), true
	l := newLaggard(t, h, 100, func(m *wire.Message) *wire.Message {
		if isWithheld && m.Block.Part == wire.PartSigners && m.Block.Height == 19 {
			return lacking(m)
		}
		return m
	})
	l.hold(27, h.top())
	l.head = h.heads[h.top()]
	// A running ledger's blocks and messages keep the passes going.
	stir := func() { l.Holds(peer.ID{}, h.top()) }
	require.NoError(t, l.config.Blocks.Prune(27))
	require.False(t, l.runUntil(2*time.Minute, stir, l.HoldsHistory))
	isWithheld = false
	require.True(t, l.runUntil(2*time.Minute, stir, l.HoldsHistory))
	for height := uint64(1); height <= h.top(); height++ {
		_, err := l.config.Blocks.Header(height)
		require.NoError(t, err)
	}
}
