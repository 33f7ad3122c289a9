package provider_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
)

func (w *world) votes() provider.Votes {
	return ledgertest.Ask(w.Provider, provider.VotesQuery, struct{}{})
}

func (w *world) vote(motion provider.Motion, validators ...string) {
	for _, validator := range validators {
		w.Do(validator, provider.Vote.With(provider.Ballot{Validator: validator, Motion: motion}))
	}
}

func (w *world) approve(name string, validators ...string) {
	for _, validator := range validators {
		w.Do(validator, provider.Approve.With(provider.Approval{Validator: validator, Ledger: w.ledger(name).ID}))
	}
}

func (w *world) bid(name string, deposit uint64) chain.Operation {
	launch := w.NewLedger(name)
	launch.Deposit = deposit
	return provider.Launch.With(launch)
}

func TestTheBlockInWhichAQuorumHasApprovedIsTheLaunchHeight(t *testing.T) {
	w := newWorld(t)
	w.Do("alice", w.bid("new", 70))
	require.EqualValues(t, ledgertest.Funds-70, w.Provider.Balance("alice"))
	w.approve("new", "v0", "v1", "v2", "v3", "v3")
	w.requireFails(provider.ErrNotSeated, "v7", provider.Approve.With(provider.Approval{Validator: "v7", Ledger: 4}))
	waiting := w.ledger("new")
	require.Equal(t, provider.StateLaunching, waiting.State)
	require.EqualValues(t, 4000, waiting.ApprovedPower)

	w.Provider.Send("bob", delegate("v7", 5000))
	w.approve("new", "v4")
	head, launched := w.Provider.Head(), w.ledger("new")
	require.Equal(t, provider.StateRunning, launched.State)
	require.Equal(t, head.Height, launched.MaturedThrough)
	require.EqualValues(t, ledgertest.Funds, w.Provider.Balance("alice"))
	require.Equal(t, &chain.Genesis{
		Domain: chain.Domain{Network: w.Provider.Genesis.Network, Ledger: 4}, Name: "new", Slot: 4, Time: head.Time, ProviderHeight: head.Height,
		Updates: head.Log, Validators: head.NextSigners.Members(), Settings: head.Settings, Terms: waiting.Terms, Rules: chain.NewestRules, FirstState: waiting.FirstState,
	}, w.Consumer("new").Genesis)
	w.approve("new", "v5")
}

func TestALaunchWithANameInUseOrReservedIsRefused(t *testing.T) {
	w := newWorld(t)
	w.Do("alice", w.bid("new", 0))
	w.requireFails(provider.ErrNameInUse, "bob", w.bid("new", 0))
	w.requireFails(provider.ErrNameInUse, "bob", w.bid("quill", 1000))
	for _, name := range []string{"provider", "", "Quill", "../up"} {
		require.Error(t, w.NewLedger(name).Check())
	}
}

func TestALaunchThatNobodyApprovesHoldsNothingAndLapses(t *testing.T) {
	w := newWorld(t)
	launch := w.NewLedger("new")
	launch.Terms.Application, launch.Deposit = "unknown", 70
	w.Do("alice", provider.Launch.With(launch))
	w.Do("v1", undelegate("v1", 100))
	w.Run(100 * chain.Second)
	require.EqualValues(t, 100, w.paid("v1"))

	w.Now = w.ledger("new").Deadline.Time
	w.Step()
	require.Len(t, w.events(provider.EventLapsed), 1)
	require.EqualValues(t, ledgertest.Funds, w.Provider.Balance("alice"))
	require.EqualValues(t, 5, w.Launch("new").ID(), "ids are never reused")
}

func TestWaitingLaunchesCannotSquatOnANameOrCrowdOutOthers(t *testing.T) {
	w := newWorld(t)
	for i := range ledgers.MaxPending {
		w.Provider.Send("carol", w.bid(fmt.Sprintf("squat-%d", i), 10))
	}
	w.Step()
	w.requireFails(provider.ErrNoRoom, "alice", w.bid("new", 20))
	w.Do("alice", w.bid("new", 21))
	w.Do("alice", w.bid("squat-9", 21))
	require.Equal(t, ledgertest.Address("alice"), w.ledger("squat-9").Launcher)
	require.EqualValues(t, ledgertest.Funds-10*(ledgers.MaxPending-2), w.Provider.Balance("carol"))

	w.approve("new", "v0", "v1", "v2")
	w.requireFails(provider.ErrNameInUse, "carol", w.bid("new", 1_000_000))
}

func TestSlotsAreBoundedAndARetiredLedgersSlotIsReusedLast(t *testing.T) {
	w := newWorld(t, stakes(1000), setting("maturity_period", "1s"), setting("trust_period", "3s"))
	w.Pass(retire(w.Consumer("tessel")))
	w.RunUntil(chain.Minute, func() bool { return w.ledger("tessel").State == provider.StateRetired })
	w.Close("tessel")
	for slot := 4; slot < chain.MaxLedgers; slot++ {
		require.EqualValues(t, slot, w.Launch(fmt.Sprintf("ledger-%d", slot)).Genesis.Slot)
	}
	w.Do("alice", w.bid("one-too-many", 0))
	require.EqualValues(t, 2, w.Launch("tessel").Genesis.Slot)
	w.approve("one-too-many", "v0")
	require.Equal(t, provider.StateLaunching, w.ledger("one-too-many").State)
	w.requireFails(provider.ErrNoRoom, "alice", w.bid("another", 0))

	first := ledgertest.Ask(w.Provider, provider.GenesisQuery, provider.LedgerRequest{ID: 2})
	require.Equal(t, w.Consumers[1].Genesis, first, "a retired ledger's genesis stays")
	require.Len(t, ledgertest.Ask(w.Provider, provider.LedgersQuery, provider.LedgersRequest{}).Ledgers, chain.MaxLedgers+2)
}

func TestAMotionNeedsAQuorumOfPowerAndTakesEffectAtItsHeight(t *testing.T) {
	w := newWorld(t, stakes(4000, 1000, 500, 500))
	motion := change("double_sign_slash", "10%")
	motion.AtHeight = 20
	w.vote(motion, "v1", "v2", "v3", "v3")
	require.Equal(t, []provider.Tally{{ID: motion.ID(), Motion: motion, Voters: []string{"v1", "v2", "v3"}, Power: 2000}}, w.votes().Open)
	for _, validator := range []string{"v1", "v2", "v3"} {
		w.Do(validator, provider.Vote.With(provider.Ballot{Validator: validator, Motion: motion, Withdraw: true}))
	}
	w.vote(motion, "v0")
	require.Empty(t, w.votes().Scheduled, "exactly two thirds is no quorum")
	w.vote(motion, "v3", "v2")
	require.Equal(t, provider.Votes{Open: []provider.Tally{}, SetPower: 6000, Scheduled: []provider.Motion{motion}}, w.votes())

	w.RunUntil(chain.Minute, func() bool { return w.overview().Settings.DoubleSignSlash == 10*chain.Percent })
	require.EqualValues(t, 20, w.height())
	require.Equal(t, w.overview().Settings, w.Consumer("quill").Head().Settings)
	w.vote(motion, "v1")
	require.Equal(t, provider.Votes{Open: []provider.Tally{}, SetPower: 6000, Scheduled: []provider.Motion{}}, w.votes())
}

func TestAPassedMotionThatAnotherHasMadeUnsafeIsVoid(t *testing.T) {
	w := newWorld(t)
	later := change("unbonding_period", "70s")
	later.AtHeight = 5
	w.Pass(later)
	w.Pass(change("maturity_period", "80s"))
	w.Run(5 * chain.Second)
	require.Equal(t, []chain.Event{{Kind: provider.EventVoid, Subject: later.ID().String()}}, w.events(provider.EventVoid))
	require.Equal(t, 100*chain.Second, w.overview().Settings.UnbondingPeriod)
}

func TestVotesAreBoundedAndLapseWithTimeOrTheSeat(t *testing.T) {
	w := newWorld(t, consumers())
	for i := range votes.MaxBallots {
		w.vote(change("downtime_window", fmt.Sprint(100+i)), "v1")
	}
	w.requireFails(provider.ErrTooManyVotes, "v1", provider.Vote.With(provider.Ballot{Validator: "v1", Motion: change("downtime_window", "999")}))
	require.Len(t, w.votes().Open, votes.MaxBallots)
	w.Do("v1", undelegate("v1", 1000))
	w.Do("v1", delegate("v1", 1000))
	require.Empty(t, w.votes().Open)

	w.vote(change("downtime_window", "100"), "v1")
	w.Now = w.Now.Add(votes.Lifetime)
	w.Step()
	require.Empty(t, w.votes().Open)
	require.Equal(t, []chain.Event{
		{Kind: provider.EventVotesLapsed, Subject: "v1", Amount: votes.MaxBallots}, {Kind: provider.EventVotesLapsed, Subject: "v1", Amount: 1},
	}, w.events(provider.EventVotesLapsed))
}

func TestAVoteChangesOneLedgersTermsTheProvidersToo(t *testing.T) {
	w := newWorld(t)
	quill := w.Consumer("quill")
	w.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: quill.ID(), Fee: new(uint64(3))}})
	require.EqualValues(t, 3, quill.Head().Terms.Fee)
	require.Zero(t, w.Consumer("tessel").Head().Terms.Fee)

	quill.Stopped = true
	w.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: quill.ID(), Version: 3}})
	require.Equal(t, chain.Terms{Application: "payments", Version: 3, Fee: 3}, w.ledger("quill").Terms)
	back := provider.Motion{Terms: &provider.TermsChange{Ledger: quill.ID(), Version: 2}}
	w.requireFails(app.ErrInvalid, "v0", provider.Vote.With(provider.Ballot{Validator: "v0", Motion: back}))

	w.Pass(provider.Motion{Terms: &provider.TermsChange{Fee: new(uint64(2))}})
	w.Do("alice", delegate("v1", 10))
	require.EqualValues(t, ledgertest.Funds-12, w.Provider.Balance("alice"))
}

func TestAMotionThatNoStateCouldAcceptIsRefusedAtOnce(t *testing.T) {
	for want, motion := range map[string]provider.Motion{
		"exactly one":       {},
		"cannot be retired": {Retire: new(chain.ProviderID)},
		"neither":           {Terms: &provider.TermsChange{Ledger: 1}},
		"no setting":        change("colour", "blue"),
		"trust_period":      change("trust_period", "soon"),
	} {
		require.ErrorContains(t, motion.Check(), want)
	}
}
