package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func underRules(rules uint32) option {
	return func(c *ledgertest.Config) { c.Rules = rules }
}

func TestHoldersWhoLeaveDuringAnOutagePayForIt(t *testing.T) {
	for rules, lost := range map[uint32][]uint64{chain.FairRules: {10, 0, 0, 30}, chain.StrictRules: {10, 20, 10, 30}} {
		for _, scene := range []string{"provider", "quill"} {
			w := foundWorld(t, underRules(rules), setting("downtime_window", "20"), setting("downtime_slash", "1%"),
				delegation("alice", "v1", 2000), delegation("bob", "v1", 1000), stakes(1000, 1000, 9000, 9000, 9000))
			if scene == "provider" {
				w.Provider.Absent = []string{"v1"}
			} else {
				w.Consumer(scene).Absent = []string{"v1"}
			}
			w.Run(10 * chain.Second)
			w.Do("alice", undelegate("v1", 2000))
			w.Do("bob", redelegate("v1", "v2", 1000))
			w.Do("carol", delegate("v1", 3000))
			w.Run(20 * chain.Second)
			require.Equal(t, lost, w.lost("v1", "alice", "bob", "carol"), "on %s under rules %d", scene, rules)
		}
	}
}

func TestAWindowThatBeganBelowTheHorizonChargesAllWhoAreStillLiable(t *testing.T) {
	w := foundWorld(t, consumers("quill"), setting("downtime_window", "60"), setting("downtime_slash", "1%"),
		setting("unbonding_period", "20s"), setting("maturity_period", "5s"), setting("trust_period", "10s"),
		delegation("alice", "v1", 2000), delegation("bob", "v1", 1000), stakes(1000, 1000, 9000, 9000, 9000))
	w.Provider.Absent = []string{"v1"}
	w.Run(10 * chain.Second)
	w.Do("alice", undelegate("v1", 2000))
	w.Run(40 * chain.Second)
	w.Do("bob", undelegate("v1", 1000))
	w.Run(20 * chain.Second)
	require.Equal(t, []uint64{10, 0, 10}, w.lost("v1", "alice", "bob"))
}

// jailThenFree has v1 serve a jailing for an outage on quill, and returns tessel's report of the same outage on
// alice's stake too.
func jailThenFree(t *testing.T, options ...option) (w *world, late chain.Report) {
	w = foundWorld(t, append(options, setting("downtime_outcome", "jail"), setting("downtime_slash", "1%"))...)
	w.follow()
	quill := w.forge("quill")
	quill.add(w.outage("v1", 1))
	w.Do("alice", delegate("v1", 2000))
	late = w.outage("v1", 1)
	w.Step()
	w.punish(quill.packet(0))
	w.Do("v1", unjail("v1"))
	return w, late
}

func TestAReportThatComesAfterTheUnjailingRaisesThePenaltyAndJailsNobody(t *testing.T) {
	for rules, lost := range map[uint32][]uint64{chain.FairRules: {10, 0}, chain.StrictRules: {10, 20}} {
		w, late := jailThenFree(t, underRules(rules))
		tessel := w.forge("tessel")
		tessel.add(late)
		tessel.add(late)
		w.punish(tessel.packet(0))
		require.Equal(t, lost, w.lost("v1", "alice"), "under rules %d", rules)
		require.True(t, w.onlyPenalty("v1").Settled)
		require.Equal(t, provider.StatusActive, w.validator("v1").Status)
		require.Len(t, w.events(provider.EventJail), 1)
	}
}

func TestALateReportRaisesThePenaltyOfItsOwnOutageAndNotThatOfALaterOne(t *testing.T) {
	for _, freedAgain := range []bool{false, true} {
		w, late := jailThenFree(t)
		w.Do("alice", undelegate("v1", 1000))
		tessel := w.forge("tessel")
		tessel.add(w.outage("v1", w.height()))
		if w.punish(tessel.packet(0)); freedAgain {
			w.Do("v1", unjail("v1"))
		}
		require.Equal(t, []uint64{10}, w.lost("alice"))
		tessel.add(late)
		w.punish(tessel.packet(1))
		require.Equal(t, []uint64{30}, w.lost("alice"))
		require.Len(t, w.validator("v1").Penalties, 2)
	}
}
