package carry

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/trace"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// regions is a network as seat 0 sees it. Seats take turns to be nearby, 100 ms away and 200 ms away.
type regions struct {
	peerset.Network
	stalled []byte
}

func (*regions) RoundTrip(id peer.ID) time.Duration {
	return time.Duration(id[0]%3) * 100 * time.Millisecond
}

func (n *regions) IsStalled(id peer.ID) bool { return slices.Contains(n.stalled, id[0]) }

func newRider(t *testing.T, stalled ...byte) *Rider {
	set := newCarrier(t, 9).Peers.Members()
	r := &Rider{Peers: peerset.New(&regions{stalled: stalled}, 0), Pace: pace.New(), Work: new(trace.Work)}
	r.Pace.SetInterval(time.Second)
	r.Peers.Seat(set, 0)
	for seat := 1; seat < set.Len(); seat++ {
		r.Peers.Add(peer.ID{byte(seat)}, []chain.PublicKey{set.Members()[seat].Key}, 0)
	}
	return r
}

func TestAStalledLinkToAComingLeaderStartsARideThroughTheThirdRegion(t *testing.T) {
	for height := range uint64(6) {
		r, alarm := newRider(t, 2), pace.NewAlarm(time.Second)
		r.Enter(chain.Position{Height: height + 1}, 1, alarm.Now)
		require.Empty(t, r.Foresee(func() []int { return []int{1, 5} }, true, &alarm))
		alarm = pace.NewAlarm(alarm.At)
		require.Len(t, r.Foresee(func() []int { return []int{1, 2} }, true, &alarm), 1)
		require.Equal(t, 1, r.Toward(2).Seat%3)
		require.Nil(t, r.Toward(1))
		require.False(t, r.SeesCut(alarm.Now))
	}
}

func TestTheLastWordOfAFailedRegionProvesNoCut(t *testing.T) {
	// play has a leader of the far region go unheard for a round, which lasts until the next call.
	play := func(r *Rider, height uint64, round uint32, leader int, isBrought bool) {
		alarm := pace.NewAlarm(time.Duration(height) * time.Second)
		r.Enter(chain.Position{Height: height, Round: round}, leader, alarm.Now)
		if r.Seek(Expected{}, &alarm); isBrought {
			r.OnBrought(r.Peers.At(1)[0], &wire.Brought{Part: new(wire.BlockPart)}, alarm.Now)
		}
	}
	for blocksBrought := range uint64(3) {
		r := newRider(t, 2, 5, 8)
		for height := range blocksBrought {
			play(r, height+1, 0, 2, true)
		}
		play(r, 3, 0, 5, blocksBrought == 0)
		require.True(t, r.SeesCut(3*time.Second))
		play(r, 3, 1, 8, false)
		require.Equal(t, blocksBrought == 2, r.SeesCut(3*time.Second), "after %d blocks", blocksBrought)
	}
}
