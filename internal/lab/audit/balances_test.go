package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/genesis/firststate"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

func listOf(t require.TestingT, version *state.Version) *balanceList {
	listed, err := listBalances(largestate.EntriesOf(version), func(entries largestate.Source) error { return entries(func(_, _ []byte) {}) })
	require.NoError(t, err)
	return listed
}

func TestEveryAccountOnWhichTwoStatesDifferIsFound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var held [2]map[byte]uint64
		var both [2]balances
		for i := range both {
			held[i] = rapid.MapOf(rapid.ByteMax(12), rapid.Uint64Max(2)).Draw(t, "balances")
			var grants []firststate.Grant
			for account, amount := range held[i] {
				grants = append(grants, firststate.Grant{Account: chain.Address{account / 4, 2: account, 9: 1}, Amount: amount})
			}
			tree, err := firststate.Build(grants)
			require.NoError(t, err)
			both[i] = balancesIn(tree.Pin(), listOf(t, tree.Pin()))
			for account := range byte(13) {
				require.Equal(t, held[i][account], both[i].of(chain.Address{account / 4, 2: account, 9: 1}))
			}
		}
		found := slices.Collect(mayDiffer(both[0], both[1]))
		for account := range byte(13) {
			require.Equal(t, held[0][account] != held[1][account], slices.Contains(found, chain.Address{account / 4, 2: account, 9: 1}))
		}
	})
}
