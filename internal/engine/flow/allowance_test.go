package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/internal/engine/outbox"
	"harbor/internal/p2p/wire"
)

func TestBlocksThatRunOutOfWorkShutTheDoorThoughTheyHaveSpareBytes(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 4*mega)
	for range 3 {
		allowance := r.OnFinal(Outcome{Bytes: 20_000, Saved: 2000, Spare: mega, IsExhausted: true})
		require.Equal(t, 2000, allowance.Sure)
		require.LessOrEqual(t, allowance.Held, 30*2000)
	}
	for range 10 {
		r.OnFinal(Outcome{Spare: mega})
	}
	require.Greater(t, r.OnFinal(Outcome{Spare: mega}).Held, mega, "the door opens again")
}

func TestADoorCountsOnLittleMoreThanBlocksHaveLatelyCarried(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 40*mega)
	var quiet Allowance
	for range 30 {
		quiet = r.OnFinal(Outcome{Spare: 10 * mega})
	}
	require.LessOrEqual(t, 10*quiet.Sure, unprovenRate, "the links may have become slower since")
	require.GreaterOrEqual(t, r.OnFinal(Outcome{Bytes: mega / 2, Saved: mega / 2, Spare: 10 * mega}).Sure, mega/2)
}

func TestTheQuotasOfAFullLedgerAddUpToLittleMoreThanABlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		saved, bytes, quotas, shares := rapid.SliceOfN(rapid.IntRange(mega*9/10, mega), 10, 10).Draw(t, "saved"), 0, 0, 0
		for _, each := range saved {
			bytes += each
		}
		wasCut := rapid.Bool().Draw(t, "cut")
		for _, each := range saved {
			allowance := newRig(t).OnFinal(Outcome{Bytes: bytes, Saved: each, Left: mega, WasCut: wasCut})
			quotas, shares = quotas+allowance.Quota, shares+allowance.Share
		}
		require.InEpsilon(t, map[bool]int{false: bytes * 5 / 4, true: bytes}[wasCut], quotas, 0.04)
		require.LessOrEqual(t, shares, bytes)
	})
}

func TestTheOnlyBusyEntryNodeSoonHasTheWholeWindow(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 20*mega)
	for range 30 {
		r.OnFinal(Outcome{Spare: 20 * mega})
	}
	quota := r.OnFinal(Outcome{Spare: 20 * mega}).Quota
	require.Equal(t, unprovenRate, quota, "its link may have become slower")
	for range 4 {
		quota = r.OnFinal(Outcome{Bytes: quota, Saved: quota, Spare: 20*mega - quota}).Quota
	}
	require.Greater(t, quota, 10*mega)
}

func TestALeaderOutgrowsRecentBlocksOnlyAfterAFreshTrial(t *testing.T) {
	r := newRig(t)
	r.work(5, mega/10, 100*mega)
	require.Equal(t, 4*mega/10, r.ProvenBytes(r.now))
	r.trial(allAfter(10 * time.Millisecond))
	require.InEpsilon(t, 9*mega*linkShare, r.ProvenBytes(r.now), 0.01)
	require.Equal(t, 4*mega/10, r.ProvenBytes(r.now+time.Minute))
}

func TestOneBlockOnASlowLinkOpensTheDoorOnlyALittle(t *testing.T) {
	r := newRig(t)
	r.work(5, 0, 40*mega)
	require.LessOrEqual(t, r.OnFinal(Outcome{Bytes: mega / 3, Saved: mega / 10, Spare: 10 * mega}).Held, 3*mega)
}

func TestALimitThatIsTooLowIsTriedAgainWithSmallBursts(t *testing.T) {
	r := newRig(t)
	r.trial(allAfter(9 * time.Second))
	require.InEpsilon(t, 10_000, r.uplink.limit, 0.01)
	r.work(1, leastBlockBytes, 40*mega)
	r.now += time.Minute
	shard := &wire.Message{Shard: &wire.Shard{Data: make([]byte, 1000)}}
	require.Greater(t, len(r.Time([]outbox.Letter{outbox.Block.Letter(r.Peers.Everyone(), shard)})), 1, "no probe follows")
}
