package provider_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func secondRules(c *ledgertest.Config) { c.Rules = chain.AssetRules }

// offend returns evidence against v1 on the stake that it has now.
func (w *world) offend() *chain.Delivery {
	w.follow()
	return w.doubleSign("v1", "quill")
}

// lost returns what all slashes have taken from each of some accounts.
func (w *world) lost(accounts ...string) (each []uint64) {
	sums := map[chain.Address]uint64{}
	for _, charge := range w.events(provider.EventCharge) {
		sums[charge.From] += charge.Amount
	}
	for _, account := range accounts {
		each = append(each, sums[ledgertest.Address(account)])
	}
	return each
}

func (w *world) awaitSettled() provider.Penalty {
	w.RunUntil(chain.Minute, func() bool { return w.onlyPenalty("v1").Settled })
	return w.onlyPenalty("v1")
}

func TestAnOffenderThatReportsItselfOnATinyStakePaysForTheLargeOne(t *testing.T) {
	w := newWorld(t, stakes(2_000_000, 10, 2_000_000, 2_000_000))
	trifle := w.offend()
	w.Do("v1", delegate("v1", 1_000_000))
	grave := w.offend()
	quill := w.Consumer("quill")
	quill.Cut = true
	quill.Offer(grave)
	w.punish(trifle)
	first := w.onlyPenalty("v1")
	require.Zero(t, first.Burned)

	w.Step()
	quill.Cut = false
	w.Step()
	proven := w.height()
	w.Run(provider.SlashDelay * chain.Second)
	require.Equal(t, provider.Penalty{
		Number: 1, Validator: "v1", Offence: provider.OffenceDoubleSign, Ledger: "quill", LedgerID: 1,
		Height: grave.Evidence.First.Height, ProviderHeight: grave.Evidence.Anchor.Header.ProviderHeight,
		Stake: 1_000_010, Fraction: 5 * chain.Percent, Amount: 50_000, Burned: 50_000, Settled: true,
		BanHeight: first.BanHeight, SlashHeight: proven + provider.SlashDelay, GraverStake: 1, ProvenHeights: 2,
		Votes: []chain.Vote{grave.Evidence.First, grave.Evidence.Second}, RaisedFrom: first.Stages(),
	}, w.onlyPenalty("v1"))
	require.Len(t, w.events(provider.EventBan), 1)
	require.Len(t, w.events(provider.EventSlash), 1)
	require.Equal(t, []chain.Event{{Kind: provider.EventRaise, Amount: 50_000, Subject: "v1"}}, w.events(provider.EventRaise))
	require.ErrorIs(t, w.Provider.Try(grave), ledger.ErrRedundant)
}

func TestAnOperatorThatReportsItselfOnItsDelegatorsStakePaysForItsOwn(t *testing.T) {
	w := newWorld(t, stakes(50e6, 1e6, 50e6, 50e6), delegation("alice", "v1", 11e6))
	genuine := w.offend()
	w.Do("v1", undelegate("v1", 1e6))
	w.punish(w.offend())
	require.Equal(t, []uint64{0, 550_000}, w.lost("v1", "alice"))
	w.requireRefused(altered(genuine, func(e *chain.Evidence) { e.First.Signature[0]++ }), "a forgery raises nothing")
	w.punish(genuine)
	require.Equal(t, []uint64{50_000, 550_000}, w.lost("v1", "alice"))

	w.runUntilPaid("v1")
	w.Run(2 * chain.Minute)
	require.EqualValues(t, 950_000, w.paid("v1"))
	require.Equal(t, []provider.Loss{{
		Amount: 50_000, Stake: 1e6, ProviderHeight: genuine.Evidence.Anchor.Header.ProviderHeight, Penalty: w.onlyPenalty("v1"),
	}}, w.losses("v1"), "a loss is told for good")
	require.Empty(t, w.losses("bob"))
}

func TestUnderTheSecondRulesOnlyAStakeOverATenthLargerIsGraver(t *testing.T) {
	w := newWorld(t, secondRules)
	first := w.offend()
	w.Do("alice", delegate("v1", 100))
	aTenth := w.offend()
	w.Do("alice", delegate("v1", 1))
	over := w.offend()
	w.punish(first)
	require.ErrorIs(t, w.Provider.Try(aTenth), ledger.ErrRedundant)
	w.requireRefused(altered(over, func(e *chain.Evidence) { e.First.Signature[0]++ }), "a forgery raises nothing")
	w.punish(over)
	require.EqualValues(t, 55, w.onlyPenalty("v1").Burned)
}

func TestEveryOrderOfThreeOffencesCostsTheSame(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, pause := range []chain.Duration{1, 3, 6, 7} {
			w := foundWorld(t, consumers("quill"))
			evidence := []*chain.Delivery{w.offend()}
			for _, holder := range []string{"alice", "bob"} {
				w.Do(holder, delegate("v1", 600))
				evidence = append(evidence, w.offend())
			}
			w.Do("alice", redelegate("v1", "v2", 400), undelegate("v2", 100), undelegate("v1", 100))
			for _, i := range order {
				w.Provider.Offer(evidence[i])
				w.Run(pause * chain.Second)
				w.Provider.Restart()
			}
			require.EqualValues(t, 110, w.awaitSettled().Burned, "%v, %d blocks apart", order, pause)
			require.Equal(t, []uint64{50, 30, 30}, w.lost("v1", "alice", "bob"))
		}
	}
}

// punishLesserThenGraver needs alice to hold 2,000. It calls between once the graver offence is proven.
func (w *world) punishLesserThenGraver(between func()) {
	lesser := w.offend()
	w.Do("alice", undelegate("v1", 2000))
	w.Do("bob", delegate("v1", 6000))
	w.Do("carol", delegate("v1", 2000))
	graver := w.offend()
	w.punish(lesser)
	w.Provider.Offer(graver)
	w.Step()
	between()
	w.Run(provider.SlashDelay * chain.Second)
}

func TestWhatAHolderPaidForOneOffenceLightensNobodyElse(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 2000))
	w.punishLesserThenGraver(func() {})
	require.EqualValues(t, 550, w.onlyPenalty("v1").Amount)
	require.Equal(t, []uint64{50, 100, 300, 100}, w.lost("v1", "alice", "bob", "carol"))
}

func TestUnderTheSecondRulesARaiseIsSpreadInProportion(t *testing.T) {
	w := newWorld(t, secondRules, delegation("alice", "v1", 2000))
	w.punishLesserThenGraver(func() {})
	require.EqualValues(t, 450, w.onlyPenalty("v1").Burned)
	require.Equal(t, []uint64{50, 100, 225, 75}, w.lost("v1", "alice", "bob", "carol"))
}

func TestARaiseAfterTheHorizonHasPassedTheFirstOffenceHoldsWhatItCanCharge(t *testing.T) {
	for name, rules := range map[string][2]uint32{"second rules": {2, 2}, "across the move": {2, 3}, "third rules": {3, 3}} {
		t.Run(name, func(t *testing.T) { testALateRaise(t, rules[0], rules[1]) })
	}
}

func testALateRaise(t *testing.T, firstRules, laterRules uint32) {
	w := newWorld(t, func(c *ledgertest.Config) { c.Rules = firstRules })
	lesser := w.offend()
	w.Run(50 * chain.Second)
	w.Do("alice", delegate("v1", 1000))
	graver := w.offend()
	w.Do("alice", undelegate("v1", 1000))
	w.punish(lesser)
	w.Provider.MoveTo = laterRules
	w.RunUntil(2*chain.Minute, func() bool { return w.overview().Horizon == graver.Evidence.Anchor.Header.ProviderHeight })
	w.Provider.Offer(graver)
	w.Run(3 * chain.Second)
	require.Equal(t, provider.ReasonPenalty, w.stake("alice").Withdrawals[0].Reason)
	w.runUntilPaid("alice")
	require.EqualValues(t, 950, w.paid("alice"))
	require.Equal(t, []uint64{50, 50}, w.lost("v1", "alice"))

	w.Run(2 * chain.Minute)
	require.Zero(t, w.onlyPenalty("v1").GraverStake)
	payments, _ := w.Provider.StateSize(app.Namespace + "paid/")
	require.Zero(t, payments, "who paid what is kept only while a raise is possible")
}

func TestARaiseWhileTheSlashIsBeingCollectedChargesNobodyTwice(t *testing.T) {
	for _, move := range [][2]uint32{{1, 2}, {2, 2}, {1, 3}, {2, 3}, {3, 3}} {
		t.Run(fmt.Sprint(move), func(t *testing.T) {
			accounts, holders := crowd(2*penalty.HoldingsPerBlock+500, 40)
			w := newWorld(t, holders, func(c *ledgertest.Config) { c.Rules = move[0] })
			lesser := w.offend()
			w.Do("alice", delegate("v1", 100_000))
			graver := w.offend()
			w.punish(lesser)
			w.Provider.MoveTo = move[1]
			w.Step()
			require.False(t, w.onlyPenalty("v1").Settled)
			w.punish(graver)
			w.Provider.Restart()
			if move[1] < chain.FairRules {
				w.requireFails(provider.ErrUnsettled, "alice", undelegate("v1", 1))
			} else {
				w.Do("alice", redelegate("v1", "v2", 95_000))
			}
			got := w.awaitSettled()
			require.Equal(t, got.Amount, got.Burned)
			require.Equal(t, []uint64{50, 5000}, w.lost("v1", "alice"))
			for _, lost := range w.lost(accounts...) {
				require.EqualValues(t, 2, lost)
			}
		})
	}
}

func TestAPenaltyOfTheOldRulesIsRaisedAfterTheMove(t *testing.T) {
	t.Parallel()
	// The move comes before the slash is fixed, in its block, or after.
	for blocks := range chain.Duration(8) {
		w := foundWorld(t, oldRules, consumers("quill"))
		lesser := w.offend()
		w.Do("alice", delegate("v1", 1000))
		graver := w.offend()
		w.Provider.Offer(lesser)
		w.Run(blocks * chain.Second)
		if blocks > provider.SlashDelay {
			require.ErrorIs(t, w.Provider.Try(graver), ledger.ErrRedundant)
		}
		w.Provider.MoveTo = chain.NewestRules
		w.Run(10 * chain.Second)
		w.punish(graver)
		require.Equal(t, []uint64{50, 50}, w.lost("v1", "alice"))
		w.Provider.Replay(func(height uint64) bool { return height%3 == 0 })
	}
}

func TestAPenaltyOfTheOldRulesIsFinalOnceNothingTellsWhoPaidIt(t *testing.T) {
	w := newWorld(t, oldRules)
	lesser := w.offend()
	w.Run(50 * chain.Second)
	w.Do("alice", delegate("v1", 1000))
	graver := w.offend()
	w.punish(lesser)
	w.Provider.MoveTo = chain.NewestRules
	w.RunUntil(2*chain.Minute, func() bool { return w.overview().Horizon == w.onlyPenalty("v1").ProviderHeight })
	require.NoError(t, w.Provider.Try(graver))
	w.Step()
	require.ErrorIs(t, w.Provider.Try(graver), ledger.ErrRedundant)
	require.Zero(t, w.onlyPenalty("v1").GraverStake)
}

func TestDowntimeOnAGraverStakeRaisesItsPenaltyToo(t *testing.T) {
	w := newWorld(t, setting("downtime_slash", "1%"))
	w.follow()
	lesser := w.outage("v1", 1)
	w.Do("alice", delegate("v1", 1000))
	graver := w.outage("v1", 1)
	w.Step()
	quill := w.forge("quill")
	for i, report := range []chain.Report{lesser, graver} {
		quill.add(report)
		w.punish(quill.packet(i))
	}
	require.Len(t, w.onlyPenalty("v1").RaisedFrom, 1)
	require.Equal(t, []uint64{10, 10}, w.lost("v1", "alice"))
}
