package provider_test

import (
	"encoding/binary"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/ledger/ledgertest"
)

func TestWithoutConsumersAWithdrawalIsPaidExactlyAfterTheUnbondingPeriod(t *testing.T) {
	w := newWorld(t, consumers())
	w.Do("v1", undelegate("v1", 100))
	withdrawal := w.stake("v1").Withdrawals[0]
	require.Equal(t, provider.ReasonUnbonding, withdrawal.Reason)
	require.Equal(t, w.Now.Add(100*chain.Second), withdrawal.Earliest)
	w.Run(99 * chain.Second)
	require.EqualValues(t, ledgertest.Funds, w.Provider.Balance("v1"))
	w.Step()
	require.EqualValues(t, ledgertest.Funds+100, w.Provider.Balance("v1"))
	require.LessOrEqual(t, w.Now, *withdrawal.Latest)
}

func TestRetiringOneConsumerFreesOnlyWhatWaitedForItAlone(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 100), delegation("bob", "v1", 100))
	w.Consumer("quill").Stopped = true
	w.Do("alice", undelegate("v1", 100))
	w.Run(70 * chain.Second)
	w.Consumer("tessel").Stopped = true
	w.Do("bob", undelegate("v1", 100))
	w.Run(110 * chain.Second)
	require.Equal(t, []string{"quill"}, w.stake("alice").Withdrawals[0].WaitingFor)
	require.Equal(t, []string{"quill", "tessel"}, w.stake("bob").Withdrawals[0].WaitingFor)

	w.Pass(retire(w.Consumer("quill")))
	w.runUntilPaid("alice")
	require.Equal(t, provider.StateRetired, w.ledger("quill").State)
	w.Run(10 * chain.Second)
	require.Len(t, w.events(provider.EventPayout), 1)
	require.EqualValues(t, 100, w.paid("alice"))
	waiting := w.stake("bob").Withdrawals[0]
	require.Equal(t, provider.ReasonConsumers, waiting.Reason)
	require.Equal(t, []string{"tessel"}, waiting.WaitingFor)
}

func TestStakeThatLeavesWithoutChangingTheSetIsLiableUntilAcknowledgedAndThenPaid(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 100))
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Provider.Send("bob", delegate("v1", 100))
	w.Do("alice", undelegate("v1", 100))
	require.Zero(t, w.overview().Updates.Length)

	w.Consumer("quill").Cut = true
	w.Run(120 * chain.Second)
	require.Zero(t, w.paid("alice"))
	w.punish(evidence)
	w.Consumer("quill").Cut = false
	w.runUntilPaid("alice")
	require.EqualValues(t, 95, w.paid("alice"))
	require.EqualValues(t, 100, w.bonded("bob", "v1"))
}

func TestAnIdleNetworkStillPaysStakeWhoseExitMadeNoUpdate(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 100))
	w.Provider.Send("bob", delegate("v1", 100))
	w.Do("alice", undelegate("v1", 100))
	w.Run(100 * chain.Second)
	require.Zero(t, w.overview().Updates.Length)
	require.EqualValues(t, 100, w.paid("alice"))
}

func TestNothingIsPaidUntilALateRelayHasBeenFollowedByAWholeMaturityPeriod(t *testing.T) {
	w := newWorld(t, consumers("quill", "tessel"))
	w.Launch("brightwater").Cut = true
	launch := w.Now
	w.Run(4 * chain.Second)
	w.Do("v1", undelegate("v1", 100))
	w.Run(launch.Add(199 * chain.Second).Since(w.Now))
	w.Consumer("brightwater").Cut = false
	w.runUntilPaid("v1")
	require.GreaterOrEqual(t, w.Now.Since(launch), 260*chain.Second)
	require.Less(t, w.Now.Since(launch), 265*chain.Second)
}

func TestTheAcknowledgementOfAFirstExitFreesNothingOfASecond(t *testing.T) {
	w := newWorld(t)
	first := w.Do("v1", undelegate("v1", 950))
	require.NotContains(t, w.seated(), "v1")
	w.Do("v1", delegate("v1", 950))
	require.Contains(t, w.seated(), "v1")
	w.Run(30 * chain.Second)
	second := w.Do("v1", undelegate("v1", 960))
	require.Equal(t, second, w.validator("v1").LeftSetAt)

	w.RunUntil(chain.Minute, func() bool { return w.ledger("quill").MaturedThrough >= first })
	w.Consumer("quill").Stopped = true
	w.Run(150 * chain.Second)
	require.EqualValues(t, 950, w.paid("v1"))
	require.Equal(t, second, w.stake("v1").Withdrawals[0].Height)
}

func TestUnacknowledgedStakeIsStillChargedAfterItsUnbondingPeriod(t *testing.T) {
	w := newWorld(t)
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Consumer("quill").Cut = true
	w.Do("v1", undelegate("v1", 200))
	w.Run(150 * chain.Second)
	w.punish(evidence)
	w.Consumer("quill").Cut = false
	w.runUntilPaid("v1")
	require.EqualValues(t, 190, w.paid("v1"))
	require.EqualValues(t, 760, w.bonded("v1", "v1"))
}

func TestEvidenceAroundTheBlockOfAPayoutChargesItOrLeavesItWholeButNeverBoth(t *testing.T) {
	t.Parallel()
	for arrival, want := range map[chain.Duration]uint64{99 * chain.Second: 190, 100 * chain.Second: 190, 101 * chain.Second: 200} {
		t.Run(arrival.String(), func(t *testing.T) {
			w := newWorld(t, delegation("alice", "v1", 200))
			w.follow()
			quill := w.Consumer("quill")
			exit := w.Do("alice", undelegate("v1", 200))
			w.Step()
			// This block is the last that the 200 signed, and the next one anchors it.
			require.Equal(t, exit-1, quill.Blocks[exit-1].Header.ProviderHeight)
			evidence := quill.DoubleSign("v1", exit)
			w.Run(arrival - 2*chain.Second)
			w.Provider.Offer(evidence)
			w.Run(10 * chain.Second)
			require.Equal(t, want, w.paid("alice"))
			require.Equal(t, want == 190, len(w.validator("v1").Penalties) == 1)
		})
	}
}

func TestADeadConsumerDelaysWithdrawalsOnlyUntilThePublishedBound(t *testing.T) {
	w := newWorld(t, setting("retire_after", "40s"))
	w.Run(70 * chain.Second)
	w.Consumer("tessel").Stopped = true
	w.Do("v1", undelegate("v1", 100))
	latest := *w.stake("v1").Withdrawals[0].Latest

	w.RunUntil(2*chain.Minute, func() bool { return w.ledger("tessel").State == provider.StateRetiring })
	notice := w.Now
	require.Equal(t, []string{"tessel"}, w.overview().HeldBy.WaitingFor)
	w.runUntilPaid("v1")
	require.Equal(t, provider.StateRetired, w.ledger("tessel").State)
	require.Equal(t, (30+2+60)*chain.Second, w.Now.Since(notice))
	require.LessOrEqual(t, w.Now, latest)
	require.Equal(t, w.height(), w.Consumer("quill").Head().Height, "the others kept their pace")
}

func TestThePublishedBoundHoldsForAConsumerThatStallsAtTheLastMoment(t *testing.T) {
	w := newWorld(t, setting("retire_after", "40s"))
	w.follow()
	exit := w.Do("v1", undelegate("v1", 100))
	latest := *w.stake("v1").Withdrawals[0].Latest
	w.RunUntil(2*chain.Minute, func() bool { return w.Consumer("tessel").Head().MaturedThrough == exit-1 })
	w.Consumer("tessel").Stopped = true
	w.runUntilPaid("v1")
	require.LessOrEqual(t, w.Now, latest)
	require.Less(t, latest.Since(w.Now), 30*chain.Second)
}

func TestAConsumerThatReturnsBeforeItIsOverdueIsNotRetired(t *testing.T) {
	w := newWorld(t, setting("retire_after", "2m"))
	w.Consumer("tessel").Stopped = true
	w.Do("v1", undelegate("v1", 100))
	w.Run(110 * chain.Second)
	w.Consumer("tessel").Stopped = false
	w.runUntilPaid("v1")
	w.Run(30 * chain.Second)
	require.Equal(t, provider.StateRunning, w.ledger("tessel").State)
}

func TestAnOutageOfTheProviderRetiresNobody(t *testing.T) {
	w := newWorld(t, setting("retire_after", "40s"))
	w.Run(10 * chain.Second)
	w.Pass(retire(w.Consumer("tessel")))
	w.Now = w.Now.Add(chain.Day)
	w.Run(85 * chain.Second)
	require.Equal(t, provider.StateRunning, w.ledger("quill").State)
	require.Equal(t, provider.StateRetiring, w.ledger("tessel").State)
}

func TestWithRetireAfterNeverOnlyAVoteEndsTheWait(t *testing.T) {
	w := newWorld(t, setting("retire_after", "never"))
	w.Consumer("quill").Stopped = true
	w.Do("v1", undelegate("v1", 100))
	w.Run(300 * chain.Second)
	require.Equal(t, provider.StateRunning, w.ledger("quill").State)
	require.Nil(t, w.ledger("quill").Deadline)
	require.Nil(t, w.stake("v1").Withdrawals[0].Latest)

	w.Pass(retire(w.Consumer("quill")))
	latest := *w.stake("v1").Withdrawals[0].Latest
	w.runUntilPaid("v1")
	require.LessOrEqual(t, w.Now, latest)
}

func TestAConsumerYieldsPenaltiesWhileRetiringAndRetiredUntilTheHorizonPassesThem(t *testing.T) {
	w := newWorld(t, setting("unbonding_period", "200s"))
	w.follow()
	early, late, tooLate := w.doubleSign("v1", "quill"), w.doubleSign("v2", "quill"), w.doubleSign("v3", "quill")
	w.Pass(retire(w.Consumer("quill")))
	w.Run(80 * chain.Second)
	w.punish(early)
	require.EqualValues(t, 50, w.onlyPenalty("v1").Burned)
	w.Run(10 * chain.Second)
	_, reads := w.Provider.Inbox(w.Consumer("quill").ID())
	require.False(t, reads)
	w.RunUntil(2*chain.Minute, func() bool { return w.overview().Horizon == late.Evidence.Anchor.Header.ProviderHeight })
	w.punish(late)
	require.EqualValues(t, 50, w.onlyPenalty("v2").Burned)
	require.ErrorIs(t, w.Provider.Try(tooLate), provider.ErrTooOld)
}

func TestAPeriodLongerThanTheUnbondingPeriodIsRefusedByName(t *testing.T) {
	w := newWorld(t)
	for _, name := range []string{"maturity_period", "trust_period"} {
		founding := founding(4)
		require.NoError(t, founding.Settings.Set(name, "101s"))
		_, err := provider.Found(fundedStore(t, founding), founding)
		require.ErrorContains(t, err, name)
		w.requireFails(app.ErrInvalid, "v0", provider.Vote.With(provider.Ballot{Validator: "v0", Motion: change(name, "101s")}))
	}
}

func TestAVoteThatShortensTheUnbondingPeriodReleasesNothingEarly(t *testing.T) {
	w := newWorld(t, consumers())
	w.Do("v1", undelegate("v1", 100))
	promised := w.stake("v1").Withdrawals[0].Earliest
	w.Pass(change("unbonding_period", "10s", "maturity_period", "5s", "trust_period", "5s"))
	w.runUntilPaid("v1")
	require.Equal(t, promised, w.Now)

	w.Do("v1", undelegate("v1", 100))
	w.Run(10 * chain.Second)
	require.EqualValues(t, 200, w.paid("v1"))
}

func TestAVoteThatLengthensTheUnbondingPeriodHoldsWhatAlreadyWaits(t *testing.T) {
	w := newWorld(t, consumers())
	w.Do("v1", undelegate("v1", 100))
	exit := w.Now
	w.Pass(change("unbonding_period", "150s"))
	w.runUntilPaid("v1")
	require.Equal(t, 150*chain.Second, w.Now.Since(exit))
}

func TestShorterPeriodsDoNotRetireAConsumerWithinALeaseAlreadyGranted(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill := w.Consumer("quill")
	quill.Cut = true
	leaseEnd := quill.Head().LeaseEnd
	w.Pass(change("trust_period", "5s", "maturity_period", "3s"))
	w.Pass(retire(quill))
	w.RunUntil(2*chain.Minute, func() bool { return w.ledger("quill").State == provider.StateRetired })
	require.GreaterOrEqual(t, w.Now, leaseEnd.Add(62*chain.Second))
}

func TestAShorterMaturityPeriodDoesNotMakeALaggingConsumerOverdue(t *testing.T) {
	w := newWorld(t, setting("retire_after", "10s"))
	w.Run(70 * chain.Second)
	w.Consumer("quill").Cut = true
	w.Pass(change("maturity_period", "5s"))
	w.Run(8 * chain.Second)
	w.Consumer("quill").Cut = false
	w.Run(80 * chain.Second)
	require.Empty(t, w.events(provider.EventRetiring))
}

// crowd adds many delegators to v1.
func crowd(count int, amount uint64) (accounts []string, add option) {
	for i := range count {
		accounts = append(accounts, string(binary.AppendUvarint([]byte("holder "), uint64(i))))
	}
	return accounts, func(c *ledgertest.Config) {
		for _, account := range accounts {
			delegation(account, "v1", amount)(c)
		}
	}
}

func TestWithdrawalsThatFallDueTogetherArePaidABoundedNumberABlock(t *testing.T) {
	accounts, holders := crowd(stake.PayoutsPerBlock+10, 3)
	w := newWorld(t, holders, consumers())
	for _, account := range accounts {
		w.Provider.Send(account, undelegate("v1", 3))
	}
	w.Step()
	require.EqualValues(t, 1, w.overview().Updates.Length)
	latest := *w.stake(accounts[0]).Withdrawals[0].Latest
	w.Run(100 * chain.Second)
	require.Len(t, w.events(provider.EventPayout), stake.PayoutsPerBlock)
	w.Step()
	require.Len(t, w.events(provider.EventPayout), len(accounts))
	require.LessOrEqual(t, w.Now, latest)
}

func TestStateDoesNotGrowWithTime(t *testing.T) {
	w := newWorld(t, stakes(1000, 1000, 1000, 1000), setting("unbonding_period", "10s"), setting("maturity_period", "5s"), setting("trust_period", "5s"))
	// A multiple of the page and checkpoint sizes, so that each measurement is at the same phase.
	const cycle = 64
	churn := func(cycles int) (entries, size int) {
		for range cycles * cycle / 4 {
			w.Do("alice", delegate("v1", 10))
			w.Do("alice", redelegate("v1", "v2", 10))
			w.Do("alice", undelegate("v2", 10))
			w.Do("bob", delegate("v3", 1))
		}
		return w.Provider.StateSize(app.Namespace)
	}
	entries, size := churn(3)
	laterEntries, laterSize := churn(3)
	require.Equal(t, entries, laterEntries)
	require.InDelta(t, size, laterSize, 64, "only numbers have grown longer")

	w.Run(cycle * chain.Second)
	idleEntries, idleSize := w.Provider.StateSize(app.Namespace)
	w.Run(3 * cycle * chain.Second)
	laterEntries, laterSize = w.Provider.StateSize(app.Namespace)
	require.Equal(t, idleEntries, laterEntries)
	require.InDelta(t, idleSize, laterSize, 64)
	require.Zero(t, w.validator("v2").Holders-1, "alice's holdings are gone")
}

func TestStateDoesNotGrowAsASeatChangesHands(t *testing.T) {
	w := newWorld(t, stakes(9000, 9000, 9000, 1000, 900), setting("max_validators", "4"),
		setting("unbonding_period", "10s"), setting("maturity_period", "5s"), setting("trust_period", "5s"))
	// Twice the blocks of a page or a checkpoint.
	churn := func() int {
		for range 64 {
			w.Do("alice", delegate("v4", 200))
			require.Contains(t, w.seated(), "v4")
			w.Do("alice", undelegate("v4", 200))
		}
		entries, _ := w.Provider.StateSize(app.Namespace)
		return entries
	}
	require.Equal(t, churn(), churn())
}

func TestStakeIsShownWithTheFieldsThatScriptsRelyOn(t *testing.T) {
	w := newWorld(t, setting("retire_after", "never"))
	empty, err := json.Marshal(w.stake("alice"))
	require.NoError(t, err)
	require.JSONEq(t, `{"delegations": [], "withdrawals": []}`, string(empty))

	w.Do("v1", undelegate("v1", 100))
	shown, err := json.Marshal(w.stake("v1"))
	require.NoError(t, err)
	require.JSONEq(t, `{
		"delegations": [{"validator": "v1", "amount": 900, "moving": 0}],
		"withdrawals": [{"validator": "v1", "amount": 100, "height": 1, "reason": "unbonding_period",
			"waiting_for": ["quill", "tessel", "brightwater"], "earliest": "2027-01-15T08:01:41.000Z", "latest": null}]}`, string(shown))
}

func TestALongerTrustPeriodPutsOffARetirementThatIsUnderWay(t *testing.T) {
	w := newWorld(t)
	w.Pass(retire(w.Consumer("quill")))
	notice := w.Now
	w.Pass(retire(w.Consumer("quill")))
	require.Len(t, w.events(provider.EventRetiring), 1)
	w.Pass(change("trust_period", "90s"))
	require.Equal(t, notice.Add((90+2+60)*chain.Second), w.ledger("quill").Deadline.Time)

	old := foundWorld(t, beforeStrictRules)
	old.Pass(retire(old.Consumer("quill")))
	old.Pass(change("trust_period", "90s"))
	require.Equal(t, old.Now.Add((90+2+60)*chain.Second), old.ledger("quill").Deadline.Time)
}

func TestAllWithdrawalsAreListedOnceInTheOrderOfPayment(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 1000), delegation("bob", "v1", 100))
	w.Consumer("quill").Stopped = true
	w.Do("bob", redelegate("v1", "v2", 100))
	for amount := range uint64(30) {
		w.Do("alice", undelegate("v1", amount+1))
		for _, operator := range []string{"v1", "v2", "v3"} {
			w.Do(operator, undelegate(operator, 1))
		}
	}
	var all []provider.OwnedWithdrawal
	pages := 0
	for request := new(provider.WithdrawalsRequest); request != nil; pages++ {
		page := ledgertest.Ask(w.Provider, provider.WithdrawalsQuery, *request)
		all, request = append(all, page.Withdrawals...), page.Next
	}
	require.Equal(t, 2, pages)
	require.Len(t, all, 120)
	for i, withdrawal := range w.stake("alice").Withdrawals {
		require.Equal(t, provider.OwnedWithdrawal{Account: ledgertest.Address("alice"), Withdrawal: withdrawal}, all[4*i])
	}
}
