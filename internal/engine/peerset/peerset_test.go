package peerset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
)

// A network has only what these tests use.
type network struct {
	Network
	paused map[peer.ID]time.Duration
}

func (n network) Pause(id peer.ID, span time.Duration) { n.paused[id] = span }

func keyOf(seat int) []chain.PublicKey {
	return []chain.PublicKey{ledgertest.SigningKey(ledgertest.Validator(seat)).Public()}
}

// newSet returns the peers of seat 0 of four, which has no link yet.
func newSet(t *testing.T) (*Set, network) {
	var members []chain.Validator
	for seat := range 4 {
		members = append(members, chain.Validator{Name: ledgertest.Validator(seat), Power: 1, Key: keyOf(seat)[0]})
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	n := network{paused: map[peer.ID]time.Duration{}}
	s := New(n, 0)
	s.Seat(set, 0)
	return s, n
}

func TestCreditDoesNotPileUpAndTimePaysADebt(t *testing.T) {
	s, n := newSet(t)
	p, now := s.Add(peer.ID{1}, keyOf(1), 0), 24*time.Hour
	s.Charge(p, mostCredit+1, now)
	require.True(t, s.InDebt(p, now))
	require.Empty(t, n.paused)
	s.Charge(p, time.Second, now)
	require.Equal(t, longestPause, n.paused[p.ID])
	require.False(t, s.InDebt(p, now+time.Hour))
}

func TestStrangersTogetherSpendAFewSharesHoweverOftenTheyLinkAfresh(t *testing.T) {
	const span, cost = 2 * time.Minute, 200 * time.Microsecond
	s, _ := newSet(t)
	light, member := s.Add(peer.ID{100}, nil, 0), s.Add(peer.ID{101}, keyOf(1), 0)
	var greedy []*Peer
	for i := range 60 {
		greedy = append(greedy, s.Add(peer.ID{byte(i)}, nil, 0))
	}
	var spent time.Duration
	for now, turn := time.Duration(0), 0; now < span; now, turn = now+50*time.Millisecond, turn+1 {
		// Twenty of them keep linking afresh.
		s.Remove(greedy[turn%20])
		greedy[turn%20] = s.Add(peer.ID{byte(turn % 20)}, nil, now)
		for _, p := range greedy {
			for ; !s.InDebt(p, now); spent += cost {
				s.Charge(p, cost, now)
			}
		}
		s.Charge(light, CostOfMessage, now)
		require.False(t, s.InDebt(light, now) || s.InDebt(member, now))
	}
	require.Less(t, spent, 2*strangerShares*span/timeShare)
}

func TestWasteNeverStopsAMembersVotes(t *testing.T) {
	s, n := newSet(t)
	p := s.Add(peer.ID{1}, keyOf(1), 0)
	for range 1_000_000 {
		s.ChargeWaste(keyOf(1)[0], CostOfCheck, 0)
	}
	s.Charge(p, 100*CostOfMessage, 0)
	require.True(t, s.InDebt(p, 0))
	require.Empty(t, n.paused)
}

func TestEarlyMessagesAreBoundedAndLeaveEveryPeerSomeRoom(t *testing.T) {
	s, _ := newSet(t)
	greedy, modest, stranger := s.Add(peer.ID{1}, keyOf(1), 0), s.Add(peer.ID{2}, keyOf(2), 0), s.Add(peer.ID{9}, nil, 0)
	for range 1000 {
		s.Hold(stranger, Early{Size: earlyPeerBytes})
		s.Hold(greedy, Early{Size: 1 << 20})
	}
	require.LessOrEqual(t, s.earlyBytes, earlySharedBytes+earlyPeerBytes)
	for range 1000 {
		s.Hold(modest, Early{Size: 100})
	}
	require.Len(t, s.TakeEarly(stranger), 1)
	require.Len(t, s.TakeEarly(modest), earlyMessages)
	s.Remove(greedy)
	require.False(t, s.HoldsEarly())
}

func TestOneWhoKeepsSilentThroughASkipIsQuietUntilItSpeaks(t *testing.T) {
	s, _ := newSet(t)
	silent := s.Add(peer.ID{1}, keyOf(1), 0)
	s.Add(peer.ID{2}, keyOf(2), 0).Heard(6)
	leaver := s.Add(peer.ID{3}, keyOf(3), 0)
	leaver.Heard(6)
	for _, p := range s.All() {
		p.Miss(5, 6)
	}
	s.Remove(leaver)
	for seat, want := range []consensus.Presence{consensus.Present, consensus.Quiet, consensus.Present, consensus.Gone} {
		presence, _ := s.Presence(seat)
		require.Equal(t, want, presence, "seat %d", seat)
	}
	silent.Heard(7)
	require.True(t, s.IsPresent(1))
}

func TestSlowSkipsDoNotUseUpASilentLeadersWait(t *testing.T) {
	for certified, want := range map[time.Duration]time.Duration{1300 * time.Millisecond: time.Second, 4 * time.Second: 3600 * time.Millisecond} {
		s, _ := newSet(t)
		s.Add(peer.ID{1}, keyOf(1), 0).Miss(time.Second, certified)
		_, since := s.Presence(1)
		require.Equal(t, want, since)
	}
}

func TestAFloodUnderAValidatorsKeyHoldsBackOnlyItsOwnLink(t *testing.T) {
	s, _ := newSet(t)
	genuine, flooder := s.Add(peer.ID{1}, keyOf(1), 0), s.Add(peer.ID{2}, keyOf(1), 0)
	s.Charge(flooder, time.Second, 0)
	require.False(t, s.InDebt(genuine, 0))
	s.Remove(flooder)
	require.True(t, s.InDebt(s.Add(peer.ID{3}, keyOf(1), 0), 0), "a new link must not buy a new budget")
}
