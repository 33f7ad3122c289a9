package flow

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

const mega = 1_000_000

// A rig is the window of the first of ten equal validators, whose blocks take a second.
type rig struct {
	Window
	now time.Duration
	// spent is the processor time of its jobs, each of which also waits stretch times as long for a core.
	spent   time.Duration
	stretch float64
	machine Machine
	free    int64
	network network
}

// A network has its peers ever farther away.
type network struct {
	peerset.Network
	nearest time.Duration
}

func (n *network) RoundTrip(id peer.ID) time.Duration {
	return n.nearest + time.Duration(id[0])*20*time.Millisecond
}

func newRig(t require.TestingT) *rig {
	var members []chain.Validator
	for i := range 10 {
		name := ledgertest.Validator(i)
		members = append(members, chain.Validator{Name: name, Power: 1, Key: ledgertest.SigningKey(name).Public()})
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	r := &rig{machine: Machine{Cores: 1, Ledgers: 1}, spent: time.Second}
	r.Window = Window{
		Gauge: Gauge{Uptime: func() time.Duration { return r.now }}, Peers: peerset.New(&r.network, 0), Pace: pace.New(),
		Machine: func(float64) Machine { return r.machine }, ProcessorTime: func() time.Duration { return r.spent },
		FreeBytes: func() int64 { return r.free },
	}
	r.Start()
	r.Pace.SetInterval(time.Second)
	for range 7 {
		r.Pace.Observe(0)
	}
	r.Peers.Seat(set, 0)
	for i, member := range set.Members()[1:] {
		r.Peers.Add(peer.ID{byte(i)}, []chain.PublicKey{member.Key}, 0)
	}
	return r
}

// work plays blocks of a size, which the node gets through at a speed.
func (r *rig) work(blocks, bytes int, speed float64) {
	for range blocks {
		r.Running(func(_, done func()) {
			spent := float64(bytes+fixedBytes) / speed * float64(time.Second)
			r.now, r.spent = r.now+time.Duration(spent*(1+r.stretch)), r.spent+time.Duration(spent)
			done()
		})(nil, func() {})
		r.Count(bytes)
		r.OnFinal(Outcome{Bytes: bytes})
	}
}

func (r *rig) hear(offers ...Rate) {
	for i, offer := range offers {
		r.Hear(r.Peers.All()[i], offer, r.now)
	}
}

func TestAMinorityCanMoveABlockOnlyAmongHonestOffers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		r.work(5, mega, 100*mega)
		honest := rapid.SliceOfN(rapid.Uint32Range(2*mega, 10*mega), 6, 6).Draw(t, "honest")
		r.hear(append(rapid.SliceOfN(rapid.Uint32(), 3, 3).Draw(t, "faulty"), honest...)...)
		require.GreaterOrEqual(t, r.BlockBytes(0, r.now), 2*mega)
		require.LessOrEqual(t, r.BlockBytes(0, r.now), 10*mega)
	})
}

func TestABlockTakesWhatExactlyAQuorumOffers(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 100*mega)
	require.Equal(t, r.OwnBytes(), r.BlockBytes(0, r.now), "nobody has offered anything")
	r.hear(1*mega, 2*mega, 3*mega, 5*mega, 6*mega, 7*mega, 8*mega, 9*mega, 10*mega)
	require.Equal(t, 5*mega, r.BlockBytes(0, r.now))
	require.Equal(t, 5*mega/2, r.BlockBytes(1, r.now))
	require.Equal(t, 5*mega/4, r.BlockBytes(100, r.now))
	r.now += time.Minute
	r.work(1, mega, 100*mega)
	require.Equal(t, r.OwnBytes(), r.BlockBytes(0, r.now), "old offers are forgotten")
}

func TestWhateverIsOfferedABlockFitsTheLargestTransactionAndTheProtocolsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		r.Pace.SetInterval(time.Duration(rapid.IntRange(10, 10_000).Draw(t, "interval")) * time.Millisecond)
		r.work(5, mega, rapid.Float64Range(1000, 1000*mega).Draw(t, "speed"))
		r.hear(slices.Repeat([]Rate{rapid.Uint32Min(noRoom+1).Draw(t, "offer")}, 9)...)
		bytes := r.BlockBytes(rapid.IntRange(0, 100).Draw(t, "failed"), r.now)
		require.GreaterOrEqual(t, bytes, chain.MaxTxBytes)
		require.LessOrEqual(t, bytes, chain.MaxBlockTxBytes)
	})
}

func TestSlowMachinesGetSmallBlocks(t *testing.T) {
	r := newRig(t)
	r.work(5, 200_000, 300_000)
	r.hear(slices.Repeat([]Rate{r.Offered()}, 9)...)
	require.InEpsilon(t, 240_000, r.BlockBytes(0, r.now), 0.1)
}

func TestLatenessDoesNotMakeBlocksLarger(t *testing.T) {
	for _, took := range []time.Duration{time.Second, 1500 * time.Millisecond, time.Minute} {
		r := newRig(t)
		r.work(5, mega, mega)
		onTime := r.BlockBytes(0, r.now)
		for range 7 {
			r.Pace.Observe(took)
		}
		require.LessOrEqual(t, r.BlockBytes(0, r.now), onTime)
	}
}

// trial sends every peer a shard of 10,000 bytes. Each answers its probe after its round trip and a delay.
func (r *rig) trial(delay func(p *peerset.Peer) time.Duration) {
	r.now += time.Hour
	r.Count(mega)
	shard := &wire.Message{Shard: &wire.Shard{Data: make([]byte, 10_000)}}
	probes, sentAt := r.Time([]outbox.Letter{outbox.Block.Letter(r.Peers.Everyone(), shard)})[1:], r.now
	comesAt := func(l outbox.Letter) time.Duration {
		return sentAt + r.network.RoundTrip(l.To[0]) + delay(r.Peers.ByID(l.To[0]))
	}
	slices.SortFunc(probes, func(a, b outbox.Letter) int { return cmp.Compare(comesAt(a), comesAt(b)) })
	for _, l := range probes {
		r.now = comesAt(l)
		r.OnProbed(r.Peers.ByID(l.To[0]), l.Message.Probe.Number)
	}
	r.restart()
}

func allAfter(delay time.Duration) func(*peerset.Peer) time.Duration {
	return func(*peerset.Peer) time.Duration { return delay }
}

func TestAMinorityCanNeitherFeignNorHideASlowUplink(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		r.work(5, mega, 100*mega)
		lies := rapid.MapOfN(rapid.IntRange(1, 9), rapid.Int64Range(0, int64(time.Second)), 3, 3).Draw(t, "lies")
		r.trial(func(p *peerset.Peer) time.Duration {
			if delay, isFaulty := lies[p.Seat]; isFaulty {
				return time.Duration(delay)
			}
			return 90 * time.Millisecond
		})
		require.InEpsilon(t, mega*linkShare, r.Offered(), 0.01)
	})
}

func TestOnlyTwoSlowTrialsInARowLowerAProvenRate(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 100*mega)
	r.trial(allAfter(10 * time.Millisecond))
	require.InEpsilon(t, 100*mega*mostWorking, r.Offered(), 0.01, "so short a delay sets no limit")
	r.trial(allAfter(900 * time.Millisecond))
	require.InEpsilon(t, 9*mega*linkShare, r.Offered(), 0.01)
	r.trial(allAfter(900 * time.Millisecond))
	require.InEpsilon(t, mega/10*linkShare, r.Offered(), 0.01)
	r.trial(allAfter(45 * time.Millisecond))
	require.InEpsilon(t, 2*mega*linkShare, r.OfferAfterBlock(), 0.01)
}

func TestAnEntryNodeHoldsLittleMoreThanFullBlocksTakeFromIt(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 1.25*mega)
	for range 7 {
		r.Pace.Observe(200 * time.Millisecond)
	}
	require.Equal(t, 215_000, r.OnFinal(Outcome{Bytes: mega}).Held, "a node that had nothing gets an equal share")
	require.Less(t, r.OnFinal(Outcome{Bytes: mega, Saved: 300_000}).Held, 300_000, "one lucky block has opened the door")
	for range 30 {
		r.OnFinal(Outcome{Bytes: mega, Saved: 300_000})
	}
	require.InEpsilon(t, 645_000, r.OnFinal(Outcome{Bytes: mega, Saved: 300_000}).Held, 0.001)
	require.Greater(t, r.OnFinal(Outcome{Bytes: mega}).Held, 300_000, "one leader that leaves it out has shut the door")
	require.Greater(t, r.OnFinal(Outcome{}).Held, 645_000, "a leader that takes nothing has shut the door")
}

func TestSpareRoomOpensNoDoorBehindWhichTransactionsWereLeft(t *testing.T) {
	held := func(left int) int {
		r := newRig(t)
		r.work(5, mega, 4*mega)
		return r.OnFinal(Outcome{Bytes: mega, Spare: mega, Left: left}).Held
	}
	require.InEpsilon(t, held(0), held(200), 0.01)
	require.InEpsilon(t, held(0)/6, held(mega), 0.01)
}

func TestLostPacketsDoNotLowerARateThatWasReachedTwice(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 100*mega)
	for _, ms := range []int{90, 90, 200, 180, 220} {
		r.trial(allAfter(time.Duration(ms) * time.Millisecond))
	}
	require.InEpsilon(t, mega*linkShare, r.OfferAfterBlock(), 0.01)
	r.trial(allAfter(900 * time.Millisecond))
	r.trial(allAfter(900 * time.Millisecond))
	require.InEpsilon(t, mega/10*linkShare, r.Offered(), 0.01, "a link that has become slow is not believed")
}

func TestALateLeaderTakesAWholeWindowOnlyWhileTheLoadFits(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 4*mega)
	partAfter := func(blocks int, each Outcome) float64 {
		for range blocks {
			r.OnFinal(each)
		}
		return float64(r.AtOnce(mega)) / mega
	}
	roomy, full, skipped := Outcome{Bytes: mega, Spare: mega}, Outcome{Bytes: mega}, Outcome{Bytes: mega, WasSkipped: true}
	require.InDelta(t, 1, partAfter(20, roomy), 0.01)
	partAfter(1, skipped)
	require.InDelta(t, 1, partAfter(blocksToDrain, full), 0.01)
	require.InDelta(t, 0.5, partAfter(20, full), 0.01)
	require.InDelta(t, 0.5, partAfter(1, skipped), 0.01, "one lost turn has hidden an overload")
	r.trial(allAfter(90 * time.Millisecond))
	require.InDelta(t, 0.5, partAfter(20, roomy), 0.01, "the link cannot send so much at once")
}
