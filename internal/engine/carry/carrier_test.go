package carry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// newCarrier returns that of seat 0, with a peer in each other seat.
func newCarrier(t *testing.T, seats int) *Carrier {
	members := make([]chain.Validator, seats)
	for i := range members {
		name := fmt.Sprintf("v%02d", i)
		members[i] = chain.Validator{Name: name, Power: 1, Key: ledgertest.SigningKey(name).Public(), Address: name + ":1"}
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	peers := peerset.New(nil, 0)
	peers.Seat(set, 0)
	for seat := 1; seat < seats; seat++ {
		peers.Add(peer.ID{byte(seat)}, []chain.PublicKey{set.Members()[seat].Key}, 0)
	}
	return &Carrier{Peers: peers, Pace: pace.New()}
}

func (c *Carrier) board(seat int, hears ...byte) bool {
	isNew, _ := c.OnRide(c.Peers.At(seat)[0], &wire.Ride{Hears: hears}, 0)
	return isNew
}

func TestRidersAreCappedAndCannotShutOutThoseWhoComeFirst(t *testing.T) {
	const seats = 3 * MostRiders
	c := newCarrier(t, seats)
	for seat := MostRiders; seat < seats; seat++ {
		require.Equal(t, seat < 2*MostRiders, c.board(seat))
	}
	require.True(t, c.board(1))
	riders := c.For(Nobody, 0, 0)
	require.Len(t, riders, MostRiders)
	require.Contains(t, riders, peer.ID{1})
}

func TestARiderGetsOnlyWhatItDoesNotHearAndWhatItCanPayFor(t *testing.T) {
	c := newCarrier(t, 8)
	c.board(1, 1<<2)
	require.Empty(t, c.For(2, 1, 0))
	require.Len(t, c.For(3, 1, 0), 1)
	require.Len(t, c.For(3, 100<<20, 0), 1)
	require.Empty(t, c.For(3, 1, 0))
}
