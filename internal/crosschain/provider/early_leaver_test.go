package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

func (w *world) absentOn(scene string) *[]string {
	if scene == "provider" {
		return &w.Provider.Absent
	}
	return &w.Consumer(scene).Absent
}

func TestAHolderWhoLeavesEarlyInAnOutagePaysForIt(t *testing.T) {
	// For so many seconds v1 is down and up in turn, before and after Alice leaves. Then it stays down.
	for name, c := range map[string]struct{ before, after []chain.Duration }{
		"it never returns":                       {before: []chain.Duration{7}},
		"a restart came first":                   {before: []chain.Duration{2, 3, 4}},
		"it signs a block after the first tenth": {before: []chain.Duration{7}, after: []chain.Duration{20, 1}},
	} {
		for _, scene := range []string{"provider", "quill"} {
			t.Run(name+" on "+scene, func(t *testing.T) {
				t.Parallel()
				w := foundWorld(t, setting("downtime_window", "200"), setting("downtime_slash", "1%"), setting("unbonding_period", "10m"),
					delegation("alice", "v1", 2000), stakes(1000, 1000, 9000, 9000, 9000))
				alternate := func(seconds ...chain.Duration) {
					for i, s := range seconds {
						*w.absentOn(scene) = []string{"v1"}[i%2:]
						w.Run(s * chain.Second)
					}
				}
				w.Run(10 * chain.Second)
				alternate(c.before...)
				w.Do("alice", undelegate("v1", 2000))
				alternate(append(c.after, 230)...)
				require.Equal(t, []uint64{10, 20}, w.lost("v1", "alice"))
			})
		}
	}
}

func TestAHolderWhoseLeavingUnseatsAValidatorPaysNothingForItsLastBlock(t *testing.T) {
	w := foundWorld(t, setting("downtime_window", "40"), setting("downtime_slash", "1%"), setting("unbonding_period", "1h"),
		setting("max_validators", "5"), delegation("alice", "v1", 2000), stakes(9000, 1000, 9000, 9000, 9000, 2000))
	w.Run(10 * chain.Second)
	w.Provider.Absent = []string{"v1"}
	w.Do("alice", undelegate("v1", 2000))
	w.Run(10 * chain.Second)
	w.Do("bob", delegate("v1", 3000))
	w.Run(50 * chain.Second)
	require.Equal(t, []uint64{10, 0, 30}, w.lost("v1", "alice", "bob"))
}

func TestAProviderOnOlderRulesTakesAReportWithoutItsOnset(t *testing.T) {
	for rules, lost := range map[uint32][]uint64{chain.FairRules: {10, 0, 0}, chain.StrictRules: {10, 20, 0}} {
		w := foundWorld(t, underRules(rules), setting("downtime_slash", "1%"), delegation("alice", "v1", 2000))
		w.follow()
		began := w.height()
		w.Do("alice", undelegate("v1", 2000))
		quill, report := w.forge("quill"), w.outage("v1", 1)
		onset := &chain.Onset{Window: *report.Downtime, ProviderHeight: began}
		quill.add(report)
		quill.add(chain.Report{Onset: onset})
		// An older release cannot decode these, so neither may count.
		quill.add(chain.Report{Downtime: w.outage("v2", 1).Downtime, Onset: onset})
		quill.add(chain.Report{DoubleSign: w.Provider.DoubleSign("v2", began).Evidence, Onset: onset})
		w.Step()
		w.punish(quill.packet(0))
		require.Equal(t, lost, w.lost("v1", "alice", "v2"), "under rules %d", rules)
		require.Equal(t, provider.StatusActive, w.validator("v2").Status)
	}
}
