package standing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/standing"
	"harbor/internal/p2p/peer"
)

type nearNetwork struct{ peerset.Network }

func (nearNetwork) RoundTrip(peer.ID) time.Duration { return time.Millisecond }

func seatFour(t *testing.T) (peers *peerset.Set, members []chain.Validator, seat func([]chain.Validator)) {
	for i := range 4 {
		members = append(members, chain.Validator{Name: fmt.Sprint("v", i), Power: 1, Key: chain.NewPrivateKey().Public()})
	}
	peers = peerset.New(nearNetwork{}, 0)
	seat = func(members []chain.Validator) {
		set, err := chain.NewSet(members)
		require.NoError(t, err)
		peers.Seat(set, 0)
	}
	seat(members)
	return peers, members, seat
}

func TestAPeerThatWasAskedMayUnlinkAndLoseItsSeatBeforeTheVerdict(t *testing.T) {
	peers, members, seat := seatFour(t)
	last := peers.Add(peer.ID{3}, []chain.PublicKey{members[3].Key}, 0)
	touch := standing.Touch{Peers: peers, Pace: pace.New(), WholeSet: true}
	require.Contains(t, touch.Watch(1, new(pace.NewAlarm(time.Second))), last)

	peers.Remove(last)
	seat(members[:3])
	touch.Watch(2, new(pace.NewAlarm(2*time.Second)))
	require.Zero(t, touch.Until())
}

func TestACollectorOfASkipMayLoseItsSeatBeforeItsPathIsChecked(t *testing.T) {
	peers, members, seat := seatFour(t)
	touch := standing.Touch{Peers: peers, Pace: pace.New(), WholeSet: true}
	touch.Progress(1, 0, time.Hour, 0)
	touch.Skipped([]int{3}, 0)
	// An old block that shrinks the set is no progress.
	seat(members[:3])
	require.Empty(t, touch.Watch(2, new(pace.NewAlarm(time.Minute))))
}
