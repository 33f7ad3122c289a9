package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

func TestAnOutageAfterJailHasAWindowOfItsOwn(t *testing.T) {
	// v1 is jailed for an outage on one ledger, with so many seconds of a window served on another. After its
	// return it signs for some, and stops.
	for name, c := range map[string]struct {
		first, second string
		served, signs chain.Duration
	}{
		"on one consumer":                   {first: "quill", second: "quill", signs: 3},
		"unjailed while it is down":         {first: "quill", second: "quill"},
		"on the provider":                   {first: "provider", second: "provider"},
		"half a window on another consumer": {first: "quill", second: "tessel", served: 50, signs: 3},
		"half a window on the provider":     {first: "quill", second: "provider", served: 50, signs: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := foundWorld(t, setting("downtime_window", "100"), setting("downtime_slash", "1%"), setting("downtime_outcome", "jail"),
				setting("unbonding_period", "1h"), stakes(9000, 1000, 9000, 9000, 9000))
			w.Run(10 * chain.Second)
			*w.absentOn(c.first) = []string{"v1"}
			w.Run((100 - c.served) * chain.Second)
			*w.absentOn(c.second) = []string{"v1"}
			w.Run((c.served + 15) * chain.Second)
			require.Equal(t, provider.StatusJailed, w.validator("v1").Status)
			*w.absentOn(c.first), *w.absentOn(c.second) = nil, nil
			w.Do("alice", delegate("v1", 2000))
			if c.signs == 0 {
				*w.absentOn(c.second) = []string{"v1"}
			}
			w.Do("v1", unjail("v1"))
			w.Run(c.signs * chain.Second)
			*w.absentOn(c.second) = []string{"v1"}
			w.Run(20 * chain.Second)
			w.Do("alice", undelegate("v1", 2000))
			w.Run(75 * chain.Second)
			require.Len(t, w.validator("v1").Penalties, 1, "the new window is a whole one")
			w.Run(15 * chain.Second)
			require.Len(t, w.validator("v1").Penalties, 2)
			require.Equal(t, []uint64{20}, w.lost("alice"))
		})
	}
}

func TestOnlyTheFirstReturnAfterJailDropsAWindow(t *testing.T) {
	w := foundWorld(t, setting("downtime_window", "40"), setting("downtime_outcome", "jail"), setting("unbonding_period", "1h"),
		setting("max_validators", "5"), stakes(9000, 5000, 9000, 9000, 9000, 1000))
	w.Consumer("quill").Absent = []string{"v1"}
	w.Run(60 * chain.Second)
	w.Do("v1", unjail("v1"))
	for range 3 {
		w.Run(15 * chain.Second)
		w.Do("bob", delegate("v5", 7000))
		w.Run(3 * chain.Second)
		w.Do("bob", undelegate("v5", 7000))
	}
	require.Len(t, w.validator("v1").Penalties, 2)
}

func TestAReturnDropsTheWindowOfAValidatorThatWasUnjailedUnderEarlierRules(t *testing.T) {
	for _, scene := range []string{"provider", "quill"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			w := foundWorld(t, consumers("quill"), underRules(chain.FairRules), setting("downtime_window", "60"), setting("downtime_slash", "1%"),
				setting("downtime_outcome", "jail"), setting("unbonding_period", "1h"), setting("max_validators", "5"), stakes(9000, 5000, 9000, 9000, 9000, 1000))
			w.Run(10 * chain.Second)
			*w.absentOn(scene) = []string{"v1"}
			w.Run(75 * chain.Second)
			w.Do("bob", delegate("v5", 5000))
			w.Do("v1", unjail("v1"))
			w.Provider.MoveTo, w.Consumer("quill").MoveTo = chain.StrictRules, chain.StrictRules
			w.Run(5 * chain.Second)
			w.Do("alice", delegate("v1", 2000))
			w.Do("carol", delegate("v1", 2000))
			w.Run(20 * chain.Second)
			w.Do("alice", undelegate("v1", 2000))
			w.Run(55 * chain.Second)
			require.Len(t, w.validator("v1").Penalties, 2)
			require.Equal(t, []uint64{20, 20}, w.lost("alice", "carol"))
		})
	}
}
