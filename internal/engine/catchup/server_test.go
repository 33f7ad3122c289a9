package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// A sink counts the answers that a server sends, each of which has taken it 8 ms.
type sink struct {
	*laggard
	answers int
}

func (s *sink) Send(peer.ID, []byte)            { s.answers, s.now = s.answers+1, s.now+8*time.Millisecond }
func (s *sink) SendBulk(id peer.ID, raw []byte) { s.Send(id, raw) }

func answersInTenSeconds(t *testing.T, h *history, request *wire.Message) int {
	s := &sink{laggard: newLaggard(t, h, 0)}
	server := Server{
		Blocks: h.config.Blocks, Snapshots: h.config.Snapshots, Network: s, Out: outbox.New(s, nil), Chore: func(work, done func()) { work(); done() },
		Uptime: func() time.Duration { return s.now }, Share: func() float64 { return 0.25 },
	}
	for ; s.now < 10*time.Second; s.now += time.Millisecond {
		server.Take(peer.ID{}, true, request)
		server.Advance(&pace.Alarm{Now: s.now})
	}
	return s.answers
}

func TestAServerRestsAfterItsWorkButNotAfterAChunksWaitForTheDisk(t *testing.T) {
	h := newHistory(t)
	require.InDelta(t, 320, answersInTenSeconds(t, h, &wire.Message{WantBlock: &wire.WantBlock{Height: 1, Part: wire.PartBody}}), 10)
	require.InDelta(t, 1110, answersInTenSeconds(t, h, &wire.Message{WantChunk: &wire.WantChunk{Height: h.top(), Piece: 1}}), 10)
}
