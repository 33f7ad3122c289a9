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
	now     time.Duration
	machine Machine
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
	r := &rig{machine: Machine{Cores: 1, Ledgers: 1}}
	r.Window = Window{
		Gauge: Gauge{Uptime: func() time.Duration { return r.now }}, Peers: peerset.New(&r.network, 0), Pace: pace.New(),
		Cores: func(used float64) float64 { return r.machine.Grant(used) },
	}
	r.Start()
	r.Pace.SetInterval(time.Second)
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
			r.now += time.Duration(float64(bytes+fixedBytes) / speed * float64(time.Second))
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
		require.GreaterOrEqual(t, r.BlockBytes(0, r.now), 2*mega*4/5)
		require.LessOrEqual(t, r.BlockBytes(0, r.now), 10*mega*4/5)
	})
}

func TestABlockTakesFourFifthsOfWhatExactlyAQuorumOffers(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 100*mega)
	require.Equal(t, r.OwnBytes(), r.BlockBytes(0, r.now), "nobody has offered anything")
	r.hear(1*mega, 2*mega, 3*mega, 5*mega, 6*mega, 7*mega, 8*mega, 9*mega, 10*mega)
	require.Equal(t, 4*mega, r.BlockBytes(0, r.now))
	require.Equal(t, 2*mega, r.BlockBytes(1, r.now))
	require.Equal(t, 1*mega, r.BlockBytes(100, r.now))
	r.now += time.Minute
	r.work(1, mega, 100*mega)
	require.Equal(t, r.OwnBytes(), r.BlockBytes(0, r.now), "old offers are forgotten")
}

func TestWhateverIsOfferedABlockFitsTheLargestTransactionAndTheProtocolsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		r.Pace.SetInterval(time.Duration(rapid.IntRange(10, 10_000).Draw(t, "interval")) * time.Millisecond)
		r.work(5, mega, rapid.Float64Range(1000, 1000*mega).Draw(t, "speed"))
		r.hear(slices.Repeat([]Rate{rapid.Uint32().Draw(t, "offer")}, 9)...)
		bytes := r.BlockBytes(rapid.IntRange(0, 100).Draw(t, "failed"), r.now)
		require.GreaterOrEqual(t, bytes, chain.MaxTxBytes)
		require.LessOrEqual(t, bytes, chain.MaxBlockTxBytes)
	})
}

func TestSlowMachinesGetSmallBlocks(t *testing.T) {
	r := newRig(t)
	r.work(5, 200_000, 300_000)
	r.hear(slices.Repeat([]Rate{r.Offered()}, 9)...)
	require.InEpsilon(t, 240_000*jobsShare, r.BlockBytes(0, r.now), 0.1)
}

func TestLatenessDoesNotMakeBlocksLarger(t *testing.T) {
	for _, took := range []time.Duration{time.Second, 1500 * time.Millisecond, time.Minute} {
		r := newRig(t)
		r.work(5, mega, mega)
		onTime := r.BlockBytes(0, r.now)
		for range 7 {
			r.Pace.Observe(took)
		}
		require.Equal(t, onTime, r.BlockBytes(0, r.now))
	}
}

func TestAnIdleSpellLeavesTheProvenSpeed(t *testing.T) {
	for _, speed := range []float64{mega / 2, 10 * mega} {
		r := newRig(t)
		r.work(5, int(speed), speed)
		busy := r.Offered()
		r.work(100, 0, 100_000)
		require.Equal(t, busy, r.Offered())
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
	require.InEpsilon(t, 100*mega*jobsShare, r.Offered(), 0.01, "so short a delay sets no limit")
	r.trial(allAfter(900 * time.Millisecond))
	require.InEpsilon(t, 9*mega*linkShare, r.Offered(), 0.01)
	r.trial(allAfter(900 * time.Millisecond))
	require.InEpsilon(t, mega/10*linkShare, r.Offered(), 0.01)
	r.trial(allAfter(45 * time.Millisecond))
	require.InEpsilon(t, 2*mega*linkShare, r.OfferAfterBlock(), 0.01)
}

func TestOneOddBlockLowersAnOfferOnceAndNeverRaisesIt(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 10*mega)
	usual := r.Offered()
	require.InEpsilon(t, 10*mega*jobsShare, usual, 0.01)
	r.work(2, 20*mega, 1000*mega)
	require.InEpsilon(t, usual, r.Offered(), 0.01)
	r.work(1, mega, mega)
	require.InEpsilon(t, usual/10, r.Offered(), 0.07)
	r.work(1, mega, 10*mega)
	require.InEpsilon(t, usual, r.Offered(), 0.01)
}

func TestTheFirstLargeBlockOutweighsTheEmptyOnesBeforeIt(t *testing.T) {
	r := newRig(t)
	r.work(5, 0, mega)
	r.work(1, fullWeight, 10*mega)
	require.InEpsilon(t, 10*mega*jobsShare, r.Offered(), 0.01)
}

func TestABurstEarnsALargerOfferWhileItStreams(t *testing.T) {
	r := newRig(t)
	r.machine = Machine{Cores: 4, Ledgers: 13, Others: 0.6}
	r.work(5, 300_000, 7*mega)
	first, due := r.Offered(), r.now+500*time.Millisecond
	require.InEpsilon(t, 7*mega*2*4/13*jobsShare, first, 0.01)
	r.Count(100_000)
	require.Zero(t, r.Raise(due, r.now), "a calm block costs no message")
	r.Count(1_400_000)
	require.InEpsilon(t, 7*mega, r.Raise(due, r.now), 0.01)
	require.Zero(t, r.Raise(due, r.now))
}

func TestLedgersThatBurstTogetherShareTheMachine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		uses := rapid.SliceOfN(rapid.Float64Range(0, 4), 1, chain.MaxLedgers).Draw(t, "uses")
		var all, needed float64
		for _, used := range uses {
			all += used
		}
		equal := 4 / float64(len(uses))
		for _, used := range uses {
			granted := Machine{Cores: 4, Ledgers: len(uses), Others: all - used}.Grant(used)
			require.GreaterOrEqual(t, granted, equal*0.999, "a ledger starves")
			if granted > equal*1.001 {
				needed += granted
			}
		}
		require.LessOrEqual(t, needed, 4.001, "more is lent than there is")
	})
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

func TestAllThatIsSentUnaskedFitsInOneBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		saved, bytes, unasked := rapid.SliceOfN(rapid.IntRange(0, mega), 10, 10).Draw(t, "saved"), 0, 0
		for _, each := range saved {
			bytes += each
		}
		spare := rapid.IntRange(0, 10*mega).Draw(t, "spare")
		for _, each := range saved {
			unasked += newRig(t).OnFinal(Outcome{Bytes: bytes, Saved: each, Spare: spare}).Share
		}
		require.LessOrEqual(t, unasked, max(bytes+spare, leastBlockBytes))
	})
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
	r.Demand = overloadAt * mega
	require.InDelta(t, 0.5, partAfter(0, roomy), 0.01, "a flood shows before its first block")
	r.Demand = 0
	partAfter(1, skipped)
	require.InDelta(t, 1, partAfter(blocksToDrain, full), 0.01)
	require.InDelta(t, 0.5, partAfter(20, full), 0.01)
	require.InDelta(t, 0.5, partAfter(1, skipped), 0.01, "one lost turn has hidden an overload")
	r.trial(allAfter(90 * time.Millisecond))
	require.InDelta(t, 0.5, partAfter(20, roomy), 0.01, "the link cannot send so much at once")
}
