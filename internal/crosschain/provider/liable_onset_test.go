package provider_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
)

func TestAnOutageWhosePauseOutlastsTheUnbondingPeriodIsChargedFromItsNextSeat(t *testing.T) {
	for _, scene := range []string{"provider", "quill"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			w := foundWorld(t, consumers("quill"), setting("downtime_window", "30"), setting("downtime_slash", "1%"), setting("max_validators", "5"),
				setting("unbonding_period", "40s"), setting("maturity_period", "5s"), setting("trust_period", "10s"),
				delegation("alice", "v1", 2000), stakes(9000, 5000, 9000, 9000, 9000, 1000))
			pause := func(period chain.Duration) {
				w.Do("bob", delegate("v5", 7000))
				w.Run(period)
				w.Do("bob", undelegate("v5", 7000))
			}
			w.Run(10 * chain.Second)
			*w.absentOn(scene) = []string{"v1"}
			w.Run(10 * chain.Second)
			pause(50 * chain.Second)
			w.Run(5 * chain.Second)
			w.Do("alice", undelegate("v1", 2000))
			// She has left before the newest seat.
			pause(2 * chain.Second)
			w.Run(25 * chain.Second)
			require.Equal(t, []uint64{50, 20}, w.lost("v1", "alice"))
		})
	}
}

func TestAnOnsetThatOutweighsABanBringsTheWindowsEndWithIt(t *testing.T) {
	w := foundWorld(t, stakes(2_000_000, 1000, 2_000_000, 2_000_000), setting("downtime_slash", "1%"))
	trifle := w.offend()
	began := w.Do("alice", delegate("v1", 100_000))
	w.Do("alice", undelegate("v1", 100_000))
	w.Do("bob", delegate("v1", 2000))
	w.follow()
	report := w.outage("v1", 1)
	w.punish(trifle)
	quill := w.forge("quill")
	quill.add(report)
	quill.add(chain.Report{Onset: &chain.Onset{Window: *report.Downtime, ProviderHeight: began}})
	w.punish(quill.packet(0))
	require.Equal(t, []uint64{1000, 20}, w.lost("alice", "bob"))
}

func TestAVoteThatShortensTheWindowLeavesAnOpenOneItsFirstTenth(t *testing.T) {
	for _, scene := range []string{"provider", "quill"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			w := foundWorld(t, consumers("quill"), setting("downtime_window", "200"), setting("downtime_slash", "1%"), setting("unbonding_period", "1h"),
				delegation("alice", "v1", 2000), stakes(9000, 1000, 9000, 9000, 9000))
			w.Run(10 * chain.Second)
			*w.absentOn(scene) = []string{"v1"}
			w.Run(3 * chain.Second)
			w.Pass(change("downtime_window", "100"))
			w.Run(8 * chain.Second)
			*w.absentOn(scene) = nil
			w.Do("alice", undelegate("v1", 2000))
			w.Run(2 * chain.Second)
			*w.absentOn(scene) = []string{"v1"}
			w.Run(200 * chain.Second)
			require.Equal(t, []uint64{10, 0}, w.lost("v1", "alice"))
		})
	}
}

func TestAWindowFromEarlierRulesFindsItsOnsetUnderTheNew(t *testing.T) {
	for _, scene := range []string{"provider", "quill"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			w := foundWorld(t, consumers("quill"), underRules(chain.FairRules), setting("downtime_window", "60"), setting("downtime_slash", "1%"),
				setting("unbonding_period", "1h"), setting("max_validators", "5"), delegation("alice", "v1", 2000), stakes(9000, 5000, 9000, 9000, 9000, 1000))
			w.Run(10 * chain.Second)
			*w.absentOn(scene) = []string{"v1"}
			w.Do("bob", delegate("v5", 7000))
			w.Run(5 * chain.Second)
			w.Provider.MoveTo, w.Consumer("quill").MoveTo = chain.StrictRules, chain.StrictRules
			w.Run(5 * chain.Second)
			w.Do("bob", undelegate("v5", 7000))
			w.Run(20 * chain.Second)
			w.Do("alice", undelegate("v1", 2000))
			w.Run(55 * chain.Second)
			require.Equal(t, []uint64{50, 20}, w.lost("v1", "alice"))
		})
	}
}

func TestAfterABanTheOrderOfReportsDoesNotChangeWhoPays(t *testing.T) {
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		w := foundWorld(t, consumers("quill", "tessel"), stakes(2_000_000, 1000, 2_000_000, 2_000_000), setting("downtime_slash", "1%"))
		trifle := w.offend()
		w.Do("bob", delegate("v1", 2000))
		w.follow()
		excused := w.outage("v1", 1)
		w.Do("bob", undelegate("v1", 2000))
		w.Do("alice", delegate("v1", 100_000))
		w.follow()
		reports := []chain.Report{excused, w.outage("v1", 1)}
		w.punish(trifle)
		for _, i := range order {
			scene := w.forge([]string{"quill", "tessel"}[i])
			scene.add(reports[i])
			w.punish(scene.packet(0))
		}
		require.Equal(t, []uint64{1000, 20}, w.lost("alice", "bob"), "in the order %v", order)
	}
}

func TestAnOutageIsChargedFromItsNextSeatOnlyIfThatCameUnderRulesThatKeepOnsets(t *testing.T) {
	lostIfUpgraded := func(beforeTheSeat bool) []uint64 {
		w := foundWorld(t, underRules(chain.FairRules), setting("downtime_window", "60"), setting("downtime_slash", "1%"), setting("max_validators", "5"),
			setting("unbonding_period", "80s"), setting("maturity_period", "5s"), setting("trust_period", "10s"),
			delegation("alice", "v1", 2000), stakes(9000, 5000, 9000, 9000, 9000, 1000))
		w.Run(10 * chain.Second)
		w.Provider.Absent = []string{"v1"}
		w.Run(10 * chain.Second)
		w.Do("bob", delegate("v5", 7000))
		if beforeTheSeat {
			w.Provider.MoveTo = chain.StrictRules
		}
		w.Run(100 * chain.Second)
		w.Do("bob", undelegate("v5", 7000))
		w.Run(15 * chain.Second)
		w.Do("alice", undelegate("v1", 2000))
		w.Run(3 * chain.Second)
		w.Provider.MoveTo = chain.StrictRules
		w.Run(50 * chain.Second)
		return w.lost("v1", "alice")
	}
	require.Equal(t, []uint64{50, 20}, lostIfUpgraded(true))
	require.Equal(t, []uint64{50, 0}, lostIfUpgraded(false), "a holder who left under rules that kept no onset pays what those rules charged")
}

// The largest number takes the provider two blocks.
func TestNoReportThatABanHasExcusedIsForgotten(t *testing.T) {
	for _, earlier := range []int{63, 64, 1010} {
		w := foundWorld(t, consumers("quill"), stakes(2_000_000, 1000, 2_000_000, 2_000_000), setting("downtime_slash", "1%"), setting("unbonding_period", "1h"))
		trifle := w.offend()
		var reports []chain.Report
		note := func() {
			w.Step()
			reports = append(reports, w.outage("v1", 1))
		}
		for range earlier {
			note()
		}
		w.Do("bob", delegate("v1", 2000))
		note()
		w.Do("bob", undelegate("v1", 2000))
		w.Do("alice", delegate("v1", 100_000))
		note()
		w.punish(trifle)
		quill := w.forge("quill")
		for batch := range slices.Chunk(reports, 100) {
			read := len(quill.entries)
			for _, report := range batch {
				quill.add(report)
			}
			w.punish(quill.packet(read))
		}
		require.Equal(t, []uint64{1000, 20}, w.lost("alice", "bob"), "after %d others", earlier)
	}
}

// This is why no rule can find the onset of every outage that began before version 4.
func TestEarlierRulesKeepTheSameRecordsOfOutagesWithDifferentOnsets(t *testing.T) {
	play := func(rules uint32, attends int) (records map[string]string, lost uint64) {
		w := foundWorld(t, underRules(rules), consumers(), setting("downtime_window", "100"), setting("downtime_slash", "1%"), setting("unbonding_period", "1h"),
			delegation("alice", "v1", 2000), stakes(9000, 1000, 9000, 9000, 9000))
		w.Run(10 * chain.Second)
		w.Provider.Absent = []string{"v1"}
		w.Run(3 * chain.Second)
		w.Do("alice", undelegate("v1", 2000))
		for block := range 40 {
			if w.Provider.Absent = []string{"v1"}; block == attends {
				w.Provider.Absent = nil
			}
			w.Step()
		}
		state, records := w.Provider.Machine().Pin(), map[string]string{}
		prefix := []byte(app.Namespace)
		for key, value, found := state.Seek(prefix, prefix); found; key, value, found = state.Seek(prefix, append(slices.Clone(key), 0)) {
			records[string(key)] = string(value)
		}
		state.Release()
		w.Provider.MoveTo = chain.StrictRules
		w.Run(70 * chain.Second)
		return records, w.lost("alice")[0]
	}
	const inFirstTenth, later = 2, 22
	_, innocent := play(chain.StrictRules, inFirstTenth)
	_, liable := play(chain.StrictRules, later)
	require.Equal(t, []uint64{0, 20}, []uint64{innocent, liable})
	one, _ := play(chain.FairRules, inFirstTenth)
	other, _ := play(chain.FairRules, later)
	require.NotEmpty(t, one)
	require.Equal(t, one, other)
}
