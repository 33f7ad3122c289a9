package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func unjail(validator string) chain.Operation {
	return provider.Unjail.With(provider.ValidatorName{Validator: validator})
}

func TestAnOutageOnEveryLedgerGivesOnePenaltyAndTheBan(t *testing.T) {
	w := newWorld(t, setting("downtime_window", "20"), setting("downtime_slash", "1%"))
	w.Provider.Absent = []string{"v1"}
	for _, c := range w.Consumers {
		c.Absent = []string{"v1"}
	}
	w.Run(40 * chain.Second)
	require.Equal(t, provider.StatusBanned, w.validator("v1").Status)
	penalty := w.onlyPenalty("v1")
	require.Equal(t, provider.OffenceDowntime, penalty.Offence)
	require.EqualValues(t, 10, penalty.Burned)
	require.Contains(t, w.seated(), "v7")
	w.requireFails(provider.ErrValidatorGone, "v1", unjail("v1"))
	w.requireFails(provider.ErrValidatorGone, "alice", delegate("v1", 1))
}

func TestTheProviderPunishesAnOutageOnItselfAfterAWholeWindow(t *testing.T) {
	w := newWorld(t, setting("downtime_window", "20"))
	w.Provider.Absent = []string{"v1"}
	w.Run(20 * chain.Second)
	require.Empty(t, w.validator("v1").Penalties)
	w.Step()
	require.Equal(t, chain.ProviderName, w.onlyPenalty("v1").Ledger)
}

func TestAWindowStartsNoSoonerThanTheValidatorsDuty(t *testing.T) {
	w := newWorld(t, setting("downtime_window", "20"))
	quill := w.Consumer("quill")
	quill.Absent = []string{"v7"}
	w.Run(30 * chain.Second)
	duty := w.Do("alice", delegate("v7", 1000)) + 1
	w.Run(30 * chain.Second)
	require.Equal(t, duty+19, w.onlyPenalty("v7").Height)
}

func TestWithJailOneOutageIsOnePenaltyHoweverItIsReportedAndANewOutageIsAnother(t *testing.T) {
	w := newWorld(t, setting("downtime_outcome", "jail"), setting("downtime_slash", "1%"))
	w.follow()
	quill, tessel := w.forge("quill"), w.forge("tessel")
	for range 99 {
		quill.add(w.outage("v1", 1))
	}
	tessel.add(w.outage("v1", 1))
	w.Provider.Offer(quill.packet(0))
	w.Step()
	require.Equal(t, provider.StatusJailed, w.validator("v1").Status)
	require.NotContains(t, w.seated(), "v1")
	w.requireFails(provider.ErrUnsettled, "v1", unjail("v1"))
	w.Run(provider.SlashDelay * chain.Second)
	back := w.Do("v1", unjail("v1"))
	require.Equal(t, provider.StatusActive, w.validator("v1").Status)
	w.requireFails(app.ErrNotAllowed, "v1", unjail("v1"))

	tessel.add(w.outage("v1", back-1))
	w.Provider.Offer(tessel.packet(0))
	w.Step()
	require.EqualValues(t, 2, w.ledger("tessel").Reports)
	require.EqualValues(t, 10, w.onlyPenalty("v1").Burned)

	tessel.add(w.outage("v1", back))
	w.punish(tessel.packet(2))
	require.Len(t, w.validator("v1").Penalties, 2)
	require.EqualValues(t, 990-9, w.validator("v1").Stake)
}

func TestAWindowThatBeganWithinTheLaunchGraceDoesNotCount(t *testing.T) {
	w := newWorld(t, setting("launch_grace", "10s"))
	w.Run(15 * chain.Second)
	quill := w.forge("quill")
	quill.add(w.outage("v1", 9))
	quill.add(w.outage("v2", 10))
	w.punish(quill.packet(0))
	require.Empty(t, w.validator("v1").Penalties)
	require.Len(t, w.validator("v2").Penalties, 1)
}

func TestADowntimeBanShieldsNoDoubleSignerButABannedOneIsNotChargedForDowntime(t *testing.T) {
	w := newWorld(t, setting("downtime_slash", "1%"))
	w.follow()
	first, second := w.doubleSign("v1", "tessel"), w.doubleSign("v2", "tessel")
	quill := w.forge("quill")
	quill.add(w.outage("v1", 1))
	late := w.outage("v2", 1)
	w.punish(quill.packet(0), second)
	quill.add(late)
	w.punish(first, quill.packet(1))

	require.EqualValues(t, 1000-10-50, w.validator("v1").Stake, "both on the stake of their own height")
	require.Equal(t, provider.OffenceDoubleSign, w.onlyPenalty("v2").Offence)
	require.Len(t, w.events(provider.EventBan), 2)
}

func TestAJailedValidatorThatDoubleSignedStaysOut(t *testing.T) {
	w := newWorld(t, setting("downtime_outcome", "jail"))
	w.follow()
	evidence := w.doubleSign("v1", "tessel")
	quill := w.forge("quill")
	quill.add(w.outage("v1", 1))
	w.punish(quill.packet(0))
	w.punish(evidence)
	w.requireFails(provider.ErrValidatorGone, "v1", unjail("v1"))
}

func TestAValidatorThatIsJailedOverAndOverStaysThereUntilTheHorizonCatchesUp(t *testing.T) {
	w := newWorld(t, consumers("quill"), setting("downtime_outcome", "jail"))
	w.follow()
	quill, failure, outages := w.forge("quill"), "", 0
	for ; failure == ""; outages++ {
		quill.add(w.outage("v1", w.height()))
		w.punish(quill.packet(outages))
		failure = w.Attempt("v1", unjail("v1"))
	}
	require.Equal(t, app.FailureCode(app.ErrNotAllowed), failure)
	require.Equal(t, 32, outages)

	quill.header.MaturedThrough = w.height()
	w.Provider.Offer(quill.packet(outages))
	w.Step()
	w.Do("v1", unjail("v1"))
}

func TestADoubleSignOnATrifleBuysOffNoOutage(t *testing.T) {
	for rules, burned := range map[uint32]uint64{1: 0, 2: 10_000} {
		w := foundWorld(t, stakes(2_000_000, 10, 2_000_000, 2_000_000), setting("downtime_slash", "1%"), func(c *ledgertest.Config) { c.Rules = rules })
		trifle := w.offend()
		w.Do("v1", delegate("v1", 1_000_000))
		w.follow()
		outage := w.outage("v1", 1)
		w.punish(trifle)
		quill := w.forge("quill")
		quill.add(outage)
		w.punish(quill.packet(0))
		require.Equal(t, []uint64{burned}, w.lost("v1"))
		require.Len(t, w.events(provider.EventBan), 1)
	}
}
