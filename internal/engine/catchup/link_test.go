package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

const tick = 10 * time.Millisecond

// runUntil is run with another goal and limit. each is called at every tick.
func (l *laggard) runUntil(limit time.Duration, each func(), done func() bool) (finished bool) {
	for limit += l.now; l.now < limit; l.now += tick {
		requests := l.requests
		l.requests = nil
		for _, answer := range requests {
			answer()
		}
		each()
		found, _, err := l.Advance(l.head, Hold{}, l.now)
		require.NoError(l.t, err)
		if found.Header != nil {
			l.take(found)
		}
		if done() {
			return true
		}
	}
	return false
}

func (l *laggard) isLevel() bool { return l.head.Height == l.history.top() }

func idle() {}

func steadyHistory(t testing.TB, blocks int) *history {
	return historyOf(t, "provider", blocks, func(int) string { return ledgertest.Validator(0) })
}

// A downlink is shared equally by the peers that have something to send. Each sends its answers in order, and
// ignores requests while it has a backlog.
type downlink struct {
	l              *laggard
	bytesPerSecond int
	// blockBytes is what each block is padded to.
	blockBytes int
	queues     [][]*parcel
	carried    int
}

type parcel struct {
	message *wire.Message
	left    int
}

func behindDownlink(t testing.TB, h *history, snapshotGap uint64, peers int, d *downlink) *laggard {
	var conducts []conduct
	d.queues = make([][]*parcel, peers)
	for i := range peers {
		conducts = append(conducts, func(m *wire.Message) *wire.Message {
			if m.Block != nil && m.Block.Part == wire.PartBody {
				m.Block.Results = [][]byte{make([]byte, d.blockBytes)}
			}
			backlog := 0
			for _, p := range d.queues[i] {
				backlog += p.left
			}
			if backlog <= MaxBacklog {
				d.queues[i] = append(d.queues[i], &parcel{m, payloadBytes(m)})
			}
			return nil
		})
	}
	d.l = newLaggard(t, h, snapshotGap, conducts...)
	return d.l
}

func (d *downlink) carry() {
	sending := 0
	for _, queue := range d.queues {
		sending += min(len(queue), 1)
	}
	for i, queue := range d.queues {
		if len(queue) == 0 {
			continue
		}
		share := min(d.bytesPerSecond/int(time.Second/tick)/sending, queue[0].left)
		d.carried += share
		if queue[0].left -= share; queue[0].left == 0 {
			d.queues[i] = queue[1:]
			d.l.Receive(peer.ID{byte(i)}, queue[0].message, d.l.now)
		}
	}
}

func TestANodeFetchesBlocksAtNearlyTheSpeedOfAThinLink(t *testing.T) {
	const blocks = 150
	h := steadyHistory(t, blocks)
	for _, c := range []struct{ peers, blockBytes, bytesPerSecond int }{
		{9, 200_000, 1_000_000}, {30, 200_000, 300_000}, {1, 200_000, 300_000}, {9, 20_000, 30_000}, {9, 4_000_000, 6_000_000}, {9, 200_000, 20_000},
	} {
		link := &downlink{bytesPerSecond: c.bytesPerSecond, blockBytes: c.blockBytes}
		l := behindDownlink(t, h, 1000, c.peers, link)
		for i := range c.peers {
			l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: 1, Final: h.top()}, 1000)
		}
		least := time.Duration(blocks*c.blockBytes) * time.Second / time.Duration(c.bytesPerSecond)
		require.True(t, l.runUntil(least*13/10, link.carry, l.isLevel), "%+v reached %d", c, l.head.Height)
		t.Logf("%+v: %.2f of the least time, %.2f of the bytes", c, float64(l.now)/float64(least), float64(link.carried)/float64(blocks*c.blockBytes))
	}
}

func TestANodeFetchesASnapshotOverAThinLink(t *testing.T) {
	const chunks = 50
	h := steadyHistory(t, 6).withChunks(t, chunks)
	for _, bytesPerSecond := range []int{500_000, 100_000, 20_000} {
		link := &downlink{bytesPerSecond: bytesPerSecond}
		l := behindDownlink(t, h, 4, 6, link)
		offer := func() {
			// The peers have pruned, and the ledger is idle, so they repeat where they stand.
			for i := range l.peers {
				if l.now%time.Second == 0 {
					l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: h.top(), Final: h.top(), Snapshots: []uint64{h.top()}}, 1000)
				}
			}
			link.carry()
		}
		least := chunks * chunkBytes * time.Second / time.Duration(bytesPerSecond)
		require.True(t, l.runUntil(least*3/2, offer, l.isLevel), "at %d bytes a second", bytesPerSecond)
		require.Equal(t, 1, l.jumps)
		t.Logf("%d: %.2f of the least time", bytesPerSecond, float64(l.now)/float64(least))
	}
}
