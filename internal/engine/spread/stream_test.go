package spread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// A sink is a network that is never sent on.
type sink struct{ peerset.Network }

func (sink) Queued(peer.ID) int              { return 0 }
func (sink) RoundTrip(peer.ID) time.Duration { return 0 }

// seating returns so many validators, and what makes the first few of them the set.
func seating(t *testing.T, count int) (members []chain.Validator, _ *peerset.Set, seat func(int)) {
	for i := range count {
		name := ledgertest.Validator(i)
		members = append(members, chain.Validator{Name: name, Power: 1, Key: ledgertest.SigningKey(name).Public()})
	}
	peers := peerset.New(sink{}, 0)
	return members, peers, func(count int) {
		set, err := chain.NewSet(members[:count])
		require.NoError(t, err)
		peers.Seat(set, 0)
	}
}

// leading returns the stream of a leader in seat 0, whose jobs and signatures take no time.
func leading(peers *peerset.Set) *Stream {
	return New(Config{
		Peers: peers, Pace: pace.New(), Work: new(trace.Work), Sending: func(int) time.Duration { return 0 }, Uptime: func() time.Duration { return 0 },
		Sign: func(_ []byte, then func(chain.Signature)) { then(chain.Signature{}) }, Beside: func(work, done func()) { work(); done() },
	}, chain.Position{}, 0)
}

func handOf(bytes int, helpers peerset.Helpers) Hand {
	return Hand{Encode: func() []byte { return randomBytes(bytes) }, TxBytes: bytes, Helpers: helpers}
}

func TestALargePartIsCutByAJobAndKeepsItsNumber(t *testing.T) {
	_, peers, seat := seating(t, 5)
	seat(5)
	s, helpers := leading(peers), peerset.Helpers{Seats: []int{1, 2, 3, 4}}
	var jobs []func()
	var numbers []uint8
	s.Beside = func(work, done func()) { jobs = append(jobs, work, done) }
	send := func(letters []outbox.Letter) {
		if m := letters[0].Message; m.Shard != nil {
			numbers = append(numbers, m.Shard.Of.Number)
		} else {
			numbers = append(numbers, m.Part.Number)
		}
	}
	s.Deal(handOf(1<<20, helpers), send)
	s.Deal(handOf(100, helpers), send)
	s.AfterCuts(func() { numbers = append(numbers, MaxParts) })
	require.Equal(t, []uint8{1}, numbers)
	require.False(t, s.IsWhole(2))
	for _, step := range jobs {
		step()
	}
	require.Equal(t, []uint8{1, 0, MaxParts}, numbers)
	require.True(t, s.IsWhole(2))
}

func TestAPartThatIsSignedAfterItsHelperHasLeftTheSetGoesToTheOthers(t *testing.T) {
	_, peers, seat := seating(t, 5)
	seat(5)
	var signed func(chain.Signature)
	s := leading(peers)
	s.Sign = func(_ []byte, then func(chain.Signature)) { signed = then }
	var sent []outbox.Letter
	s.Deal(handOf(64<<10, peerset.Helpers{Seats: []int{1, 2, 3, 4}}), func(letters []outbox.Letter) { sent = letters })
	seat(4)
	signed(chain.Signature{})
	require.Len(t, sent, 3)
}

func TestAStreamIsStillServedAfterItsLeaderHasLeftTheSet(t *testing.T) {
	members, peers, seat := seating(t, 3)
	seat(3)
	asker, leader := peers.Add(peer.ID{1}, []chain.PublicKey{members[1].Key}, 0), peers.Add(peer.ID{2}, []chain.PublicKey{members[2].Key}, 0)
	s := New(Config{Peers: peers, Pace: pace.New(), Work: new(trace.Work)}, chain.Position{}, leader.Seat)
	word := &wire.BlockPart{Whole: []byte{1}}
	word.Signature = ledgertest.SigningKey(members[2].Name).Sign(chain.PartDigest(s.Domain, word.Unsigned()))
	require.NoError(t, s.OnPart(word, leader, 0))
	seat(2)
	answer, _ := s.Serve(new(wire.WantShards), asker)
	require.Equal(t, []outbox.Letter{outbox.Repair.Letter(peerset.To(asker), &wire.Message{Part: word})}, answer)
}

func TestAHelperPassesOnAShardOfEachQuickBlockButNotAWholeBlocksShare(t *testing.T) {
	const blocks = 28
	_, peers, seat := seating(t, 150)
	seat(150)
	member := peers.Members().Members()[1]
	leader, key := peers.Add(peer.ID{1}, []chain.PublicKey{member.Key}, 0), ledgertest.SigningKey(member.Name)
	passed := func(shardsEach int) (count int) {
		config := Config{Peers: peers, Pace: pace.New(), Work: new(trace.Work), BlockBytes: func() int { return 32 << 10 }, Duty: new(Duty)}
		for height := range uint64(blocks) {
			s := New(config, chain.Position{Height: height}, leader.Seat)
			for number := range uint8(shardsEach) {
				p, err := cut(&wire.BlockPart{Position: s.Position(), Number: number}, make([]byte, 3*largestShard), shape{3, 5})
				require.NoError(t, err)
				p.assign([]int{0, 2, 3, 4, 5})
				p.word.Signature = key.Sign(chain.PartDigest(s.Domain, p.word.Unsigned()))
				shard := p.shard(0).Shard
				shard.PassOn = true
				letters, err := s.OnShard(shard, leader, 0)
				require.NoError(t, err)
				count += len(letters)
			}
		}
		return count
	}
	require.Equal(t, blocks, passed(1))
	require.Less(t, passed(5), blocks+6)
}

func TestAPartThatTheLeaderPassedOnForAnotherIsNotItsOwn(t *testing.T) {
	members, peers, seat := seating(t, 6)
	seat(6)
	leader := peers.Add(peer.ID{1}, []chain.PublicKey{members[1].Key}, 0)
	s := New(Config{Peers: peers, Pace: pace.New(), Work: new(trace.Work)}, chain.Position{}, leader.Seat)
	stale, err := cut(new(wire.BlockPart), make([]byte, largestShard), shape{2, 4})
	require.NoError(t, err)
	stale.assign([]int{leader.Seat, 2, 3, 4})
	stale.word.Signature = ledgertest.SigningKey(members[5].Name).Sign(chain.PartDigest(s.Domain, stale.word.Unsigned()))
	_, err = s.OnShard(stale.shard(0).Shard, leader, 0)
	require.ErrorIs(t, err, ErrUnsigned)
	require.False(t, s.Holds(0))
}
