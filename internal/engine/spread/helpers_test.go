package spread

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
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

type farNetwork struct{ sink }

func (farNetwork) RoundTrip(peer.ID) time.Duration { return 50 * time.Millisecond }

// A witness is a validator among 150 of uneven power, which sees others' parts and then leads.
type witness struct {
	t     *testing.T
	set   *chain.Set
	peers *peerset.Set
	// ranked has the other seats, the largest first.
	ranked []int
	order  *rand.Rand
	review Review
	height uint64
	now    time.Duration
}

func newWitness(t *testing.T) *witness {
	members, _, _ := seating(t, 150)
	for i := range members {
		members[i].Power = uint64(1e6 / (float64(i) + 1.5))
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	w := &witness{t: t, set: set, order: rand.New(rand.NewPCG(1, 1)), peers: peerset.New(farNetwork{}, 0)}
	self, _ := set.ByName(members[0].Name)
	w.peers.Seat(set, self)
	for _, member := range members[1:] {
		seat, _ := set.ByName(member.Name)
		w.peers.Add(peer.ID{byte(seat)}, []chain.PublicKey{member.Key}, 0)
		w.ranked = append(w.ranked, seat)
	}
	return w
}

// see has a leader deal one part, whose helpers each bring their shard after some delay, if the round has ended or not.
func (w *witness) see(leader int, helpers []int, delay func(seat int) time.Duration) {
	w.height++
	config := Config{Peers: w.peers, Pace: pace.New(), Work: new(trace.Work), Sending: func(int) time.Duration { return 0 }}
	s := New(config, chain.Position{Height: w.height}, leader)
	w.review.Add(s)
	p, err := cut(&wire.BlockPart{Position: s.position}, randomBytes(50_000), shape{len(helpers) * 3 / 4, len(helpers)})
	require.NoError(w.t, err)
	p.assign(helpers)
	p.word.Signature = ledgertest.SigningKey(w.set.Members()[leader].Name).Sign(chain.PartDigest(s.Domain, p.word.Unsigned()))
	require.NoError(w.t, s.OnPart(p.word, w.peers.At(leader)[0], w.now))
	for index, seat := range helpers {
		w.review.OnLateShard(p.shard(index).Shard, w.peers.At(seat)[0], w.now+delay(seat))
	}
	w.now += time.Second
	w.review.Advance(w.now)
}

func never(int) time.Duration { return time.Hour }

// lead returns the helpers of a part of this validator's own, and how many of them it needs.
func (w *witness) lead(bytes int) (seats []int, needed int) {
	s := leading(w.peers)
	s.Deal(handOf(bytes, w.helpers()), func(letters []outbox.Letter) {
		for _, letter := range letters {
			seats, needed = append(seats, int(letter.To[0][0])), int(letter.Message.Shard.Of.Needed)
		}
	})
	return seats, needed
}

// helpers takes the seats in another order each time, as a ledger's schedule does.
func (w *witness) helpers() peerset.Helpers {
	seats := slices.Clone(w.ranked)
	w.order.Shuffle(len(seats), reflect.Swapper(seats))
	return w.peers.Helpers(seats, w.now)
}

func (w *witness) isWary() bool { return w.helpers().Wary }

// starvedOf counts those of 200 parts that the smallest 114 seats could keep from everyone.
func (w *witness) starvedOf(bytes int) (starved int) {
	for range 200 {
		seats, needed := w.lead(bytes)
		if len(slices.DeleteFunc(seats, func(seat int) bool { return slices.Contains(w.ranked[35:], seat) })) < needed {
			starved++
		}
	}
	return starved
}

func TestOneStarvedPartTakesTheShardsFromAMinorityThatHoldsMostSeats(t *testing.T) {
	w := newWitness(t)
	require.Greater(t, w.starvedOf(60_000), 150)
	w.see(w.ranked[0], w.ranked[100:108], never)
	for _, bytes := range []int{10_000, 60_000, 150_000} {
		require.Less(t, w.starvedOf(bytes), 10, "parts of %d bytes", bytes)
	}
	for seats := range slices.Chunk(w.ranked[35:], 19) {
		w.see(w.ranked[0], seats, never)
	}
	require.Zero(t, w.starvedOf(1<<20), "a large part needs more helpers than the power alone would give it")
}

func TestLargeValidatorsAreSparedUnlessSmallOnesThatAreUpHaveJustFailed(t *testing.T) {
	w := newWitness(t)
	sparesTheLarge := func() bool {
		seats, _ := w.lead(1 << 20)
		return !slices.ContainsFunc(seats, w.peers.IsLarge)
	}
	helpers := w.ranked[100:112]
	w.see(w.ranked[0], helpers, func(int) time.Duration { return pace.LongestTrip })
	require.True(t, sparesTheLarge(), "shards that come after the round are not withheld")
	w.see(w.ranked[0], helpers, func(seat int) time.Duration {
		return time.Duration(max(slices.Index(helpers[:3], seat), 0)) * time.Hour
	})
	require.True(t, sparesTheLarge(), "spare shards cover two helpers")

	w.see(w.ranked[0], helpers, never)
	require.False(t, sparesTheLarge())
	var absent []string
	for _, seat := range helpers {
		absent = append(absent, w.set.Members()[seat].Name)
	}
	w.peers.NoteAttendance(slices.Sorted(slices.Values(absent)))
	require.True(t, sparesTheLarge(), "they were down")

	w.see(w.ranked[0], w.ranked[120:132], never)
	require.False(t, sparesTheLarge())
	w.now += 2 * time.Minute
	require.True(t, sparesTheLarge(), "time heals")
}

func TestSmallLeadersCannotFrameThoseWhoWouldStandInForThem(t *testing.T) {
	w := newWitness(t)
	for _, leader := range w.ranked[100:] {
		w.see(leader, w.ranked[:35], never)
	}
	for _, seat := range w.ranked[:20] {
		require.True(t, w.peers.IsTrusted(seat, w.now))
	}
	require.True(t, w.isWary())
	require.Less(t, w.starvedOf(10_000), 10)
}

func TestANewLinkBuysNoNewRecord(t *testing.T) {
	w := newWitness(t)
	w.see(w.ranked[0], w.ranked[100:112], never)
	old := w.peers.At(w.ranked[100])[0]
	w.peers.Remove(old)
	require.False(t, w.peers.IsTrusted(w.peers.Add(peer.ID{200}, old.Keys, w.now).Seat, w.now))
}

func TestADrawFollowsPowerAndNamesNobodyTwice(t *testing.T) {
	const draws, count = 5000, 12
	w := newWitness(t)
	w.see(w.ranked[0], w.ranked[140:], never)
	times := map[int]float64{}
	for range draws {
		drawn := w.helpers().Draw(count)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(drawn))), count)
		for _, seat := range drawn {
			times[seat]++
		}
	}
	powerOf := func(seat int) float64 { return float64(w.set.Members()[seat].Power) }
	for _, seat := range w.ranked[:140] {
		require.InEpsilon(t, math.Min(times[w.ranked[9]]*powerOf(seat)/powerOf(w.ranked[9]), draws), times[seat], 0.4)
	}
}
