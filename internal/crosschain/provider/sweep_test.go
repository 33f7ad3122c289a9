package provider_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/ledger/ledgertest"
)

func TestEvidenceForHeightAfterHeightDelaysNoWithdrawalByMoreThanTwoSweeps(t *testing.T) {
	// A sweep waits SlashDelay blocks, and goes through these holders in three.
	const sweep = provider.SlashDelay + 3
	accounts, holders := crowd(2*penalty.HoldingsPerBlock+500, 40)
	w := newWorld(t, holders, consumers(), setting("unbonding_period", "60s"), setting("maturity_period", "30s"))
	for range 60 {
		w.Provider.Send("v2", undelegate("v2", 1))
		w.Step()
	}
	var longest uint64
	for i := 0; len(w.stake("v2").Withdrawals) > 0; i++ {
		// As each sweep begins, the key confesses to the oldest height that it may. Its holders can leave all the while.
		isDue := len(w.events(provider.EventSweep)) == len(w.events(provider.EventProven))
		for height := w.overview().Horizon + 1; isDue && height <= 60; height++ {
			if evidence := w.Provider.DoubleSign("v1", height); w.Provider.Try(evidence) == nil {
				w.Provider.Offer(evidence)
				break
			}
		}
		w.Do(accounts[i], undelegate("v1", 10))
		if waiting := w.stake("v2").Withdrawals; len(waiting) > 0 && w.height()+1 > waiting[0].Height+60 {
			longest = max(longest, w.height()+1-waiting[0].Height-60)
		}
		require.LessOrEqual(t, longest, uint64(2*sweep))
	}
	t.Logf("%d heights in %d sweeps delayed a withdrawal by at most %d blocks", w.onlyPenalty("v1").ProvenHeights, len(w.events(provider.EventSweep)), longest)
	require.Greater(t, len(w.events(provider.EventSweep)), 5)
	require.Empty(t, w.events(provider.EventRaise))
	require.EqualValues(t, 50+2*len(accounts), w.onlyPenalty("v1").Burned)

	w.Run(20 * chain.Second)
	marks, _ := w.Provider.StateSize(app.Namespace + "proven")
	require.Zero(t, marks, "a proven height is kept only until the horizon passes it")
}

func TestOneBlockTakesABoundedNumberOfOneKeysHeightsExceptFromAnOutbox(t *testing.T) {
	w := newWorld(t)
	w.Run(40 * chain.Second)
	for height := range uint64(20) {
		w.Provider.Offer(w.Provider.DoubleSign("v1", height+2))
	}
	quill := w.forge("quill")
	quill.add(chain.Report{DoubleSign: w.Provider.DoubleSign("v1", 30).Evidence})
	w.Provider.Offer(w.Provider.DoubleSign("v2", 2), quill.packet(0))
	w.Step()
	require.EqualValues(t, 16+1, w.onlyPenalty("v1").ProvenHeights)
	require.Equal(t, provider.StatusBanned, w.validator("v2").Status)
	require.NoError(t, w.Provider.Try(w.Provider.DoubleSign("v1", 21)), "the rest can go in the next block")
}

func TestAHolderOfManyLotsPaysInInstalmentsThatItCannotDodge(t *testing.T) {
	const refuges, blocks = 100, 300
	w := newWorld(t, consumers(), setting("double_sign_slash", "95%"), setting("unbonding_period", "1h"))
	name := func(i int) string { return fmt.Sprint("refuge", i) }
	each := func(operation func(i int) chain.Operation) {
		for first := 0; first < refuges; first += 10 {
			var operations []chain.Operation
			for i := range 10 {
				operations = append(operations, operation(first+i))
			}
			w.Provider.Send("carol", operations...)
		}
		w.Step()
	}
	each(func(i int) chain.Operation { return w.register("carol", name(i), 1) })
	w.Do("carol", delegate("v1", refuges*blocks*2+1000))
	w.Step()
	evidence := w.Provider.DoubleSign("v1", w.height())
	for range blocks {
		each(func(i int) chain.Operation { return redelegate("v1", name(refuges-1-i), 2) })
	}
	before := w.wealth("carol")
	w.punish(evidence)
	sweeping := 1
	for ; !w.onlyPenalty("v1").Settled; sweeping++ {
		each(func(i int) chain.Operation { return undelegate(name(i), 3) })
	}
	require.Greater(t, sweeping, 1)
	for _, block := range w.Provider.Blocks {
		require.Less(t, len(block.Events()), 5*penalty.HoldingsPerBlock)
	}
	const share = (refuges*blocks*2 + 1000) * 95 / 100
	require.Equal(t, []uint64{share, share}, []uint64{before - w.wealth("carol"), w.losses("carol")[0].Amount})
}

// A move to the newest rules finds a slash of each earlier version waiting, part way through its holders, or done.
func TestAPenaltyThatIsUnderWayAtTheMoveFinishesUnderTheNewRule(t *testing.T) {
	for _, rules := range []uint32{chain.FirstRules, chain.AssetRules} {
		for _, blocks := range []chain.Duration{2, 5, 6, 7, 9} {
			t.Run(fmt.Sprintf("from version %d after %d blocks", rules, blocks), func(t *testing.T) {
				accounts, holders := crowd(2*penalty.HoldingsPerBlock+500, 33)
				w := newWorld(t, holders, consumers("quill"), func(c *ledgertest.Config) { c.Rules = rules })
				first := w.offend()
				w.Do("v1", undelegate("v1", 1000))
				w.Do("alice", delegate("v1", 600))
				second := w.offend()
				w.Provider.Offer(first)
				w.Run(blocks * chain.Second)
				w.Provider.MoveTo = chain.NewestRules
				w.Step()
				stake := uint64(1000 + 33*len(accounts))
				require.Equal(t, stake/20, w.awaitSettled().Burned)
				paid := w.lost(accounts...)
				require.Equal(t, []uint64{1, 2}, []uint64{slices.Min(paid), slices.Max(paid)})

				w.punish(second)
				got := w.awaitSettled()
				require.Equal(t, []uint64{stake + 600, stake/20 + 30}, []uint64{got.Stake, got.Burned})
				require.Equal(t, append(paid, 50, 30), w.lost(append(accounts, "v1", "alice")...))
				require.EqualValues(t, 50, w.losses("v1")[0].Amount)
			})
		}
	}
}

func TestARaiseThatWaitsAtTheMoveChargesEveryBackerInFull(t *testing.T) {
	w := newWorld(t, secondRules, delegation("alice", "v1", 2000))
	w.punishLesserThenGraver(func() { w.Provider.MoveTo = chain.NewestRules })
	require.Equal(t, []uint64{50, 100, 300, 100}, w.lost("v1", "alice", "bob", "carol"))
	got := w.onlyPenalty("v1")
	require.Equal(t, []uint64{11_000, 550, 150}, []uint64{got.Stake, got.Burned, got.Unlisted})
	require.Len(t, got.RaisedFrom, 1)
	require.Equal(t, []chain.Event{{Kind: provider.EventRaise, Amount: 400, Subject: "v1"}}, w.events(provider.EventRaise))
}
