package provider_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/ledger/ledgertest"
)

func TestASlashFollowsStakeThatWasRedelegatedAndThenUndelegated(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 1000), delegation("bob", "v2", 1000))
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Do("alice", redelegate("v1", "v2", 1000))
	exit := w.Do("alice", undelegate("v2", 1000))
	w.punish(evidence)
	require.Equal(t, []chain.Event{{Kind: provider.EventChargedExit, From: ledgertest.Address("alice"), Amount: 50, Subject: "v2/4"}},
		w.events(provider.EventChargedExit))
	require.EqualValues(t, 4, exit)
	w.runUntilPaid("alice")
	require.EqualValues(t, 950, w.paid("alice"))
	require.EqualValues(t, 2000, w.validator("v2").Stake)
}

func TestASlashOnRedelegatedStakeLowersItsNewValidatorsPowerAndSparesTheHoldersOtherStake(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 1000), delegation("alice", "v2", 700))
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Do("alice", redelegate("v1", "v2", 400), redelegate("v1", "v3", 200), undelegate("v1", 100))
	w.Do("alice", undelegate("v2", 700))
	w.punish(evidence)
	require.Equal(t, []provider.Delegation{{Validator: "v1", Amount: 285}, {Validator: "v2", Amount: 380, Moving: 380}, {Validator: "v3", Amount: 190, Moving: 190}},
		w.stake("alice").Delegations)
	withdrawals := w.stake("alice").Withdrawals
	require.Equal(t, []uint64{95, 700}, []uint64{withdrawals[0].Amount, withdrawals[1].Amount})
	index, _ := w.Provider.Head().NextSigners.ByName("v2")
	require.EqualValues(t, 1380, w.Provider.Head().NextSigners.Members()[index].Power)
}

func TestStakeThatCameAfterTheOffencePaysNothing(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 1000))
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Do("bob", delegate("v1", 1000))
	w.punish(evidence)
	require.EqualValues(t, 950, w.bonded("alice", "v1"))
	require.EqualValues(t, 1000, w.bonded("bob", "v1"))
}

func TestAHoldersLaterStakeIsSparedEvenByATotalSlash(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 1000), setting("double_sign_slash", "100%"))
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Do("alice", undelegate("v1", 1000))
	w.Do("alice", delegate("v1", 500))
	w.punish(evidence)
	require.EqualValues(t, 500, w.bonded("alice", "v1"))
	require.Empty(t, w.stake("alice").Withdrawals)
}

func TestTheSlashIsOnTheStakeThatTheConsumerHadAppliedAtTheOffence(t *testing.T) {
	w := newWorld(t)
	w.Do("v1", undelegate("v1", 400))
	w.follow()
	evidence := w.doubleSign("v1", "tessel")
	w.Do("bob", delegate("v1", 900))
	w.punish(evidence)
	got := w.onlyPenalty("v1")
	require.Equal(t, provider.Penalty{
		Number: 1, Validator: "v1", Offence: provider.OffenceDoubleSign, Ledger: "tessel", LedgerID: 2, Height: 3, ProviderHeight: 2,
		Stake: 600, Fraction: 5 * chain.Percent, Amount: 30, BanHeight: 5, SlashHeight: 10, Burned: 30, Settled: true,
		Votes: []chain.Vote{evidence.Evidence.First, evidence.Evidence.Second}, GraverStake: 1, ProvenHeights: 1,
	}, got)
	require.EqualValues(t, 400, w.stake("v1").Withdrawals[0].Amount)
	require.EqualValues(t, 900, w.bonded("bob", "v1"))
}

func TestStakeThatLeftInBlockPIsNotLiableAndStakeThatLeftInTheNextIs(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 200), delegation("bob", "v1", 200))
	p := w.Do("alice", undelegate("v1", 200))
	w.Do("bob", undelegate("v1", 200))
	w.punish(w.doubleSign("v1", "quill"))
	require.Equal(t, p, w.onlyPenalty("v1").ProviderHeight)
	w.runUntilPaid("bob")
	require.EqualValues(t, 200, w.paid("alice"))
	require.EqualValues(t, 190, w.paid("bob"))
}

func TestSharesTooSmallToRoundStillAddUpToTheSlash(t *testing.T) {
	accounts, holders := crowd(99, 7)
	w := newWorld(t, holders)
	w.follow()
	w.punish(w.doubleSign("v1", "quill"))
	require.EqualValues(t, (1000+99*7)/20, w.onlyPenalty("v1").Burned)

	accounts = append(accounts, "v1")
	slices.SortFunc(accounts, func(a, b string) int {
		first, second := ledgertest.Address(a), ledgertest.Address(b)
		return bytes.Compare(first[:], second[:])
	})
	var running uint64
	for _, account := range accounts {
		held := uint64(7)
		if account == "v1" {
			held = 1000
		}
		require.Equal(t, held-((running+held)/20-running/20), w.bonded(account, "v1"))
		running += held
	}
}

func TestAHolderPaysOnlyWhatItHasLeftAndNobodyCoversTheRest(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 1000), setting("double_sign_slash", "60%"))
	w.follow()
	first := w.doubleSign("v1", "quill")
	w.Do("alice", redelegate("v1", "v2", 1000))
	w.follow()
	w.punish(w.doubleSign("v2", "quill"))
	require.EqualValues(t, 400, w.bonded("alice", "v2"))
	w.punish(first)
	require.Empty(t, w.stake("alice").Delegations)
	require.EqualValues(t, 400, w.bonded("v1", "v1"))
	require.EqualValues(t, 1200, w.onlyPenalty("v1").Amount)
	require.EqualValues(t, 1000, w.onlyPenalty("v1").Burned)
}

func TestALargeSlashIsCollectedOverSeveralBlocksWhileItsHoldersCanLeave(t *testing.T) {
	accounts, holders := crowd(penalty.HoldingsPerBlock+500, 40)
	w := newWorld(t, holders)
	w.follow()
	w.punish(w.doubleSign("v1", "quill"))
	begun := w.onlyPenalty("v1")
	require.False(t, begun.Settled)
	require.Less(t, begun.Burned, begun.Amount)
	require.Len(t, w.events(provider.EventSlash), 1)

	w.Provider.Restart()
	unswept := accounts[slices.Index(w.lost(accounts...), 0)]
	w.Do(unswept, undelegate("v1", 40))
	require.Equal(t, begun.Amount, w.onlyPenalty("v1").Burned)
	require.EqualValues(t, 38, w.stake(unswept).Withdrawals[0].Amount)
	require.Len(t, w.events(provider.EventSlash), 1)
}

func TestNobodyCanLengthenTheSweepOfAJailedValidator(t *testing.T) {
	_, holders := crowd(penalty.HoldingsPerBlock+500, 40)
	w := newWorld(t, holders, setting("downtime_outcome", chain.OutcomeJail))
	w.follow()
	report, quill := w.outage("v1", 1), w.forge("quill")
	quill.add(report)
	w.Step()
	w.punish(quill.packet(0))
	w.requireFails(provider.ErrUnsettled, "alice", delegate("v1", 1))
	w.Do("alice", delegate("v1", 1))
}

func TestAPenaltyBeingSettledHoldsThePayoutsThatItCanCharge(t *testing.T) {
	w := newWorld(t, consumers())
	w.follow()
	evidence := w.Provider.DoubleSign("v1", 3)
	w.Do("v1", undelegate("v1", 200))
	w.Run(99 * chain.Second)
	w.Provider.Offer(evidence)
	w.Step()
	// The anchor is block 2, whose signers the horizon passed a block ago.
	require.Empty(t, w.validator("v1").Penalties)

	w.Do("v2", undelegate("v2", 200))
	evidence = w.Provider.DoubleSign("v2", w.height())
	w.Run(99 * chain.Second)
	w.Provider.Offer(evidence)
	w.Step()
	waiting := w.stake("v2").Withdrawals[0]
	require.Equal(t, provider.ReasonPenalty, waiting.Reason)
	w.runUntilPaid("v2")
	require.EqualValues(t, 190, w.paid("v2"))
	require.LessOrEqual(t, w.Now, *waiting.Latest)
}

func TestARestartBetweenTheBanAndTheSlashLosesNothing(t *testing.T) {
	w := newWorld(t)
	w.follow()
	w.Provider.Offer(w.doubleSign("v1", "quill"))
	w.Step()
	require.Equal(t, provider.StatusBanned, w.validator("v1").Status)
	require.NotContains(t, w.seated(), "v1")
	for range provider.SlashDelay {
		require.EqualValues(t, 1000, w.validator("v1").Stake)
		w.Provider.Restart()
		w.Step()
	}
	require.EqualValues(t, 950, w.validator("v1").Stake)
	w.Provider.Replay(func(height uint64) bool { return height%2 == 0 })
}

func TestTheLastValidatorIsSlashedAndBannedButKeepsItsSeatUntilAnotherIsEligible(t *testing.T) {
	w := newWorld(t, stakes(1000))
	w.follow()
	w.requireFails(provider.ErrLastValidator, "v0", undelegate("v0", 1000))
	w.requireFails(provider.ErrLastValidator, "v0", provider.Leave.With(provider.ValidatorName{Validator: "v0"}))
	w.punish(w.doubleSign("v0", "quill"))
	last := w.validator("v0")
	require.Equal(t, provider.StatusBanned, last.Status)
	require.True(t, last.InSet)
	require.EqualValues(t, 950, w.Provider.Head().NextSigners.Power())
	w.requireFails(provider.ErrLastValidator, "v0", undelegate("v0", 950))

	w.Do("alice", w.register("alice", "newcomer", 5))
	require.Equal(t, []string{"newcomer"}, w.seated())
	w.Do("v0", undelegate("v0", 950))
}

func TestWhenAllAreBannedAndSlashedToNothingOneStillKeepsTheNetworkRunning(t *testing.T) {
	w := newWorld(t, stakes(1000, 3000, 2000), setting("double_sign_slash", "100%"))
	w.follow()
	w.punish(w.doubleSign("v1", "quill"), w.doubleSign("v2", "quill"), w.doubleSign("v0", "quill"))
	w.follow()
	require.Equal(t, []string{"v1"}, w.seated())
	require.Zero(t, w.overview().Staked)
	w.requireLogLeadsToEverySet()
}

func TestSlashesThatFallDueTogetherAreAllFixedInTheirBlockAndShareItsWork(t *testing.T) {
	_, holders := crowd(penalty.HoldingsPerBlock, 40)
	w := newWorld(t, holders)
	w.follow()
	w.punish(w.doubleSign("v1", "quill"), w.doubleSign("v2", "quill"))
	require.Len(t, w.events(provider.EventSlash), 2)
	require.Zero(t, w.onlyPenalty("v2").Burned)
	w.Step()
	require.True(t, w.onlyPenalty("v1").Settled)
	require.EqualValues(t, 50, w.onlyPenalty("v2").Burned)
}

func TestStakeThatWasRedelegatedByBlockPIsNotLiable(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 1000))
	w.Do("alice", redelegate("v1", "v2", 600))
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Do("alice", redelegate("v1", "v3", 400))
	w.punish(evidence)
	require.EqualValues(t, 600, w.bonded("alice", "v2"))
	require.EqualValues(t, 380, w.bonded("alice", "v3"))
}
