package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/stake"
)

func TestHoldersCanLeaveABannedLastValidatorDownToItsLastUnit(t *testing.T) {
	banned := func(w *world) *world {
		w.follow()
		w.punish(w.doubleSign("v0", "quill"))
		return w
	}
	options := []option{stakes(1000), consumers("quill"), delegation("alice", "v0", 1000)}
	w := banned(newWorld(t, options...))
	w.Do("alice", undelegate("v0", 950))
	w.Do("v0", undelegate("v0", 949))
	w.requireFails(provider.ErrLastValidator, "v0", undelegate("v0", 1))
	w.runUntilPaid("alice")
	require.EqualValues(t, 950, w.paid("alice"))
	require.Equal(t, []string{"v0"}, w.seated())

	banned(foundWorld(t, append(options, beforeStrictRules)...)).requireFails(provider.ErrLastValidator, "alice", undelegate("v0", 1))
}

func TestAHolderAtTheLimitCanRedelegateAllToAValidatorThatItBacksAndThenLeave(t *testing.T) {
	full := func(w *world) *world {
		for range stake.MaxEntries - 1 {
			w.Do("alice", delegate("v0", 2), delegate("v1", 2), delegate("v2", 2))
		}
		w.Do("alice", delegate("v0", 2))
		return w
	}
	options := []option{consumers(), stakes(10_000, 10_000, 10_000), setting("unbonding_period", "1h")}
	w := full(newWorld(t, options...))
	w.requireFails(provider.ErrTooManyEntries, "alice", redelegate("v0", "v1", 2*stake.MaxEntries-1))
	w.Do("alice", redelegate("v0", "v1", 2*stake.MaxEntries))
	w.requireFails(provider.ErrTooManyEntries, "alice", redelegate("v2", "v1", 2*stake.MaxEntries-2))

	// Each withdrawal splits a lot, which makes the largest holding that there can be.
	w.Do("alice", undelegate("v1", 1))
	for range stake.MaxEntries - 2 {
		w.Do("alice", undelegate("v1", 2))
	}
	w.Do("alice", undelegate("v1", w.bonded("alice", "v1")))
	require.Zero(t, w.bonded("alice", "v1"))

	full(foundWorld(t, append(options, beforeStrictRules)...)).requireFails(provider.ErrTooManyEntries, "alice", redelegate("v0", "v1", 2*stake.MaxEntries))
}
