package firststate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/genesis/firststate"
	"harbor/internal/storage/state"
)

func TestARollGivesTheStateThatItsGrantsWouldInMemory(t *testing.T) {
	grant := rapid.Custom(func(t *rapid.T) firststate.Grant {
		return firststate.Grant{Account: chain.Address{rapid.Byte().Draw(t, "account"), 9: 1}, Amount: rapid.Uint64Max(1<<30).Draw(t, "amount")}
	})
	rapid.Check(t, func(t *rapid.T) {
		runs := rapid.SliceOf(rapid.SliceOf(grant)).Draw(t, "runs")
		want, err := firststate.Build(slices.Concat(runs...))
		require.NoError(t, err)

		var roll firststate.Roll
		defer roll.Close()
		for _, run := range runs {
			require.NoError(t, roll.Add(run))
		}
		got := state.NewBuilder()
		require.NoError(t, roll.Entries(func(key, value []byte) { require.NoError(t, got.Add(key, value)) }))
		require.Equal(t, want.Root(), got.Tree().Root())
	})
}

func TestARollRefusesWhatNoStateMayHold(t *testing.T) {
	var roll firststate.Roll
	defer roll.Close()
	require.NoError(t, roll.Add([]firststate.Grant{{alice, chain.MaxAmount}}))
	require.ErrorContains(t, roll.Add([]firststate.Grant{{bob, 1}}), "supply")
	require.ErrorContains(t, roll.Add([]firststate.Grant{{bob, 1 << 63}, {bob, 1 << 63}}), "supply")
	require.ErrorContains(t, roll.Add([]firststate.Grant{{chain.Address{}, 0}}), "no recipient")
	require.ErrorContains(t, roll.Add([]firststate.Grant{{chain.CreditPool, 0}}), "no key controls")
}
