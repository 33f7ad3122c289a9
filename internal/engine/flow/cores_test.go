package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
)

// fill plays blocks that take all that is offered.
func (r *rig) fill(blocks int, speed float64) {
	for range blocks {
		r.work(1, r.OwnBytes(), speed)
	}
}

func TestAnOfferDoesNotShrinkAsJobsWaitForCores(t *testing.T) {
	offerAt := func(stretch float64) Rate {
		r := newRig(t)
		r.machine, r.stretch = Machine{Cores: 4, Ledgers: 13, Others: 3.6}, stretch
		r.fill(30, 4*mega)
		return r.Offered()
	}
	require.InEpsilon(t, 4*mega*4/13*busyShare, offerAt(0), 0.02)
	require.InEpsilon(t, offerAt(0), offerAt(2), 0.001)
}

func TestRoomThatBlocksLeftOrLostIsOfferedOnceMore(t *testing.T) {
	r := newRig(t)
	r.machine = Machine{Cores: 4, Ledgers: 13, Others: 3.6}
	r.fill(30, 4*mega)
	steady := float64(r.Offered())
	r.work(10, int(steady/2), 4*mega)
	require.InEpsilon(t, 2*steady, r.Offered(), 0.01)
	r.fill(1, 4*mega)
	require.Less(t, float64(r.Offered()), 1.9*steady)
	r.fill(30, 4*mega)
	r.OnFinal(Outcome{WasSkipped: true})
	require.InEpsilon(t, 2*steady, r.OfferAfterBlock(), 0.05)
}

func TestOtherWorkThatLeavesNothingIdleDoesNotStarveALedger(t *testing.T) {
	r := newRig(t)
	r.machine, r.stretch = Machine{Cores: 4, Ledgers: 1, Foreign: 4}, 6
	r.fill(100, 7*mega)
	require.GreaterOrEqual(t, float64(r.Offered()), 0.99*mega*3*leastShare)
	require.LessOrEqual(t, float64(r.Offered()), 1.01*mega, "its jobs would take longer than a period")
}

func TestAQuietLedgerOffersItsMachineAfterOneBlock(t *testing.T) {
	r := newRig(t)
	r.machine = Machine{Cores: 8, Ledgers: 1}
	r.work(30, 0, mega)
	r.work(1, 4*mega, 30*mega)
	require.InEpsilon(t, 30*mega*mostWorking, r.Offered(), 0.01)
}

func TestOneOddBlockLowersAnOfferOnceAndNeverRaisesIt(t *testing.T) {
	r := newRig(t)
	r.machine.Cores = 4
	r.work(5, mega, 10*mega)
	usual := r.Offered()
	require.InEpsilon(t, 10*mega*mostWorking, usual, 0.01)
	r.work(2, 20*mega, 1000*mega)
	require.InEpsilon(t, usual, r.Offered(), 0.01)
	r.work(1, mega, mega)
	require.InEpsilon(t, usual/10, r.Offered(), 0.07)
	r.work(1, mega, 10*mega)
	require.InEpsilon(t, usual, r.Offered(), 0.01)
}

func TestABurstEarnsALargerOfferWhileItStreams(t *testing.T) {
	r := newRig(t)
	r.machine = Machine{Cores: 4, Ledgers: 13, Others: 0.6}
	r.work(20, 300_000, 7*mega)
	first, due := r.Offered(), r.now+500*time.Millisecond
	require.InEpsilon(t, 7*mega*2*4/13*busyShare, first, 0.02)
	r.Count(100_000)
	require.Zero(t, r.Raise(due, r.now), "a calm block costs no message")
	r.Count(1_400_000)
	require.InEpsilon(t, 7*mega*mostWorking, r.Raise(due, r.now), 0.01)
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
			granted, _ := Machine{Cores: 4, Ledgers: len(uses), Others: all - used}.Grant(used)
			require.GreaterOrEqual(t, granted, equal*0.999, "a ledger starves")
			if granted > equal*1.001 {
				needed += granted
			}
		}
		require.LessOrEqual(t, needed, 4.001, "more is lent than there is")
	})
}

func TestValidatorsOnOneHostDoNotEachCountOnItsIdleCores(t *testing.T) {
	_, all := Machine{Cores: 12, Ledgers: 1, Foreign: 3}.Grant(1)
	require.InDelta(t, 3, all, 1e-9)
	_, all = Machine{Cores: 12, Limit: 0.5, Ledgers: 1}.Grant(0.1)
	require.InDelta(t, 0.5, all, 1e-9)
}

func TestRefusalsDoNotShrinkTheBlocksOfALedgerWithSeveralCores(t *testing.T) {
	r := newRig(t)
	r.machine.Cores = 2
	for range 30 {
		r.spent += time.Second
		r.fill(1, 20*mega)
	}
	require.InEpsilon(t, 20*mega*mostWorking, r.Offered(), 0.01)
}
