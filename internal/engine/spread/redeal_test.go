package spread

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
)

// A cutNetwork is one whose paths to some seats are broken. Each peer's ID is its seat.
type cutNetwork struct {
	sink
	broken []int
}

func (n *cutNetwork) IsStalled(id peer.ID) bool { return slices.Contains(n.broken, int(id[0])) }

func TestALeaderGivesTheShardsOfHelpersThatAreCutOffToOthers(t *testing.T) {
	members, _, _ := seating(t, 30)
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	network := new(cutNetwork)
	peers, helpers := peerset.New(network, 0), peerset.Helpers{}
	peers.Seat(set, 0)
	for seat := 1; seat < set.Len(); seat++ {
		peers.Add(peer.ID{byte(seat)}, []chain.PublicKey{set.Members()[seat].Key}, 0)
		helpers.Seats = append(helpers.Seats, seat)
	}
	s := leading(peers)
	seatsOf := func(letters []outbox.Letter) (seats []int) {
		for _, letter := range letters {
			seats = append(seats, int(letter.To[0][0]))
		}
		return seats
	}
	deal := func() (sent []outbox.Letter) {
		s.Deal(handOf(100<<10, helpers), func(letters []outbox.Letter) { sent = letters })
		return sent
	}
	redealAt := func(now time.Duration) []outbox.Letter { return s.Redeal(new(pace.NewAlarm(now))) }

	first := deal()
	network.broken = seatsOf(first[:1])
	require.Empty(t, redealAt(peer.AckDelay), "the spare shards cover one helper")

	network.broken = append(seatsOf(first[:6]), 13, 14, 20)
	again := redealAt(2 * peer.AckDelay)
	require.Len(t, again, 6)
	for i, seat := range seatsOf(again) {
		require.Equal(t, first[i].Message, again[i].Message)
		require.NotContains(t, slices.Concat(seatsOf(first), network.broken), seat)
	}
	require.Empty(t, redealAt(3*peer.AckDelay), "a part is dealt again only once")
	for _, seat := range seatsOf(deal()) {
		require.NotContains(t, network.broken, seat)
	}
}
